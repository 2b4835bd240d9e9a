# An old pick cost its batch the dense trails, and an old survey raised no alert

Found by a tester that had not written the code (a model).

| fault | cause | fix | test |
| --- | --- | --- | --- |
| After a pick over 20 s old, the rest of the batch got no dense trails | `stamp` stopped asking at the first refusal | It stops only if the daemon cannot be reached | `clients/old_pick_costs_its_batch_the_dense_trails.py` |
| The finding `old_survey` had no alert | Each rule named its kinds | `MeshtimeFinding` takes every kind that has no rule of its own | `tests/client/alerts_test.yml` |
