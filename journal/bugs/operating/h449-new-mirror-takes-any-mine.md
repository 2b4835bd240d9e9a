# H449: A new mirror takes the mine of whoever answers

Found by an independent tester of the manual's admissions (a model).

**How it showed.** Another mine that listed the collector's public key had its alarm streamed.

**Cause.** A bare key says nothing of its mine.

**Fix.** A new mirror is held to the key's pinned authority, a roster beside the key, or that of this host's device. Gateways of different mines are refused.

It stays open for a host with none of those. The two mines then look alike, and the only cure is to refuse the first command of 0.5's manual, which must keep working.

**Test.** `tests/bugs/suspects/new_mirror_takes_any_mine.py`.
