# Each restart renewed a stuck neighbour's share

Found by reading [the last fix](a-stuck-neighbours-alarms-were-never-counted.md), and then shown in a unit test.

**How it showed.** A holder whose disk was short of room restarted thirty times beside a neighbour that raised alarms without end. Its own readings were then refused. Six restarts were too few, and the first test passed its check of that without the fix.

**Cause.** What each issuer had squeezed in was counted only in memory.

**Fix.** Each log's row in the index has that count, until the disk is known to have room again. Such a row is of version 7. Nearly all stay of version 5.

**Weighed, and not built.** With no saved count, a start cannot tell who took the room. To blame the largest borrower refuses a sound neighbour's alarms, and a share of what is left only puts the end off.

**Test.** `Room.RestartsDoNotRenewAStuckNeighboursShareButRoomDoes`.
