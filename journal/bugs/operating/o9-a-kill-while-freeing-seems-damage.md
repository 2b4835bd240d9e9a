# O9: a kill during `collect --free` left a sound device "damaged"

Found by an independent tester of the operator's tools (a model).

What a collector had taken was noted lazily, and erasing carried no lazy rows, so the index was saved only at the end of the job. After a kill in between, entries were gone
that the index still listed, and the device reported lost records.

It went with the rule that nothing is erased before what that rests on is written. `Collector.APowerCutWhileErasingMakesNothingSeemLost`
cuts the power at each quarter of a millisecond of the job. Its cost was not measured by itself.
