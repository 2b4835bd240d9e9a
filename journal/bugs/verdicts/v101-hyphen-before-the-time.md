# V101: A time after a hyphen is read as a zone

Found by an independent tester of the operator's tools (a model).

`2027/01/15-18:03` was that whole day in the zone -18:03, so a span listed nothing and exited 0. A hyphen that touches a bare date can be read in two ways, and is now refused.

Test: `src/common/civil/civil_test.cpp`.
