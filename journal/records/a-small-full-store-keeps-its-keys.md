# A small store that is full keeps its keys

A full store refuses stamps rather than drop its last 4,096 retry keys.

An independent tester of the core (a model) saw a device refuse stamps for as long as another program kept its disk full, though two gateways had all its records. Its store was small when the disk filled,
and the retry keys that it keeps, which are at least 4,096, took all of it.

That is meant. The refusal names the full disk, logs nothing, and ends as soon as there is room. To drop the keys instead would let recent events stamp twice, with no sign of it, and would buy room for only a few hundred entries
at a time.
