# The dead were not yet called silent

Seen once, by the outside judge of a run of 8,000 processes on a host that fell behind.

**How it showed.** 135 s after the portal's gateway and one more device were destroyed, other gateways did not call them silent. At the end, one sound device was shown as silent.

**The attempt.** A simulated road of 61 sleepers lost the gateway at its end, and that one's neighbour, at the start of a minute of aftershocks. Another gateway's view was judged about every 15 s.

| vehicles; the nearest gateway left | both called silent after | before that |
| --- | --- | --- |
| 30; 1,650 m off | 112 s, and one after 76 | nothing overdue |
| 90; 900 m off | 116 s | up to 21 devices `unseen`, from 67 s |

**Cause, as far as that shows.** A gateway that is silent on the cable may only have lost its cable. Its devices are then `unseen` until a neighbour that has lost them reports by another gateway. In the second run the crowded road held those reports up for 108 s. The large mine's road is longer and far more crowded, so that probably explains it. Its views were not kept.

**Fix.** None. Until such a report comes, a dead gateway and a cut cable look the same, and the mine says so: it is not healthy, and names the gateway as out of touch.

**The sound device.** None was called silent in either run. One was in a recorded storm of 32 processes, seed 32003, on a host so far behind that `mine` took 13 s. The lag had put the gateways out of touch, so its reports did not reach the one that was asked, and one neighbour said that it had lost it. The finding ended "or else moved, and reporting to a gateway that is out of touch", and its own gateway showed it as well throughout. That was left as it is.
