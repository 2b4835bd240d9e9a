# H449: A new mirror takes the mine of whoever answers

Found by an independent tester of the manual's admissions (a model).

**How it showed.** Another mine that listed the collector's public key had its alarm streamed.

**Cause.** A bare key says nothing of its mine.

**Fix.** A new mirror is held to the key's pinned authority, a roster beside the key, or that of this host's device. Gateways of different mines are refused.

With none of those it at first only warned, so that the first command of 0.5's manual went on working. It now refuses. That command still works where the authority's folder is next to the key's and has the same owner, as when both were made on one host.

**Test.** `tests/bugs/suspects/new_mirror_takes_any_mine.py`.
