# Changing the voters

Seats change one at a time, each on proof that a quorum has left the last seating, and only to devices that answer a census.

## Problem

Two quorums that share no sound voter can each certify a mine-wide time, which breaks the first promise. Yet the voters must change:
a mine that starts with six devices at the portal would otherwise depend on those six for ever.

## Options

| option | outcome |
| --- | --- |
| draw afresh at each enrolment | a part that is cut off keeps the old voters, and both sides can have a quorum |
| replace one seat in each update | consecutive quorums of 21 in 31 share 10 voters, one more than may be faulty. Two updates apart they share 9, so nothing is gained unless updates wait for each other |
| wait a fixed time between changes | a split can last longer than any such time |
| gossip signed acknowledgements | sound, but a second quorum protocol beside the certificates |
| name the seating in each certificate, and let the authority move on only when shown one | chosen: the certificate is already a quorum's signed statement that it has left the older seating |

The first guess was that one replacement is always safe. The arithmetic says it is safe only when voters plus faulty voters is even:
with 4 voters and 1 faulty, the old and new quorums can share just the liar. Adding or removing one voter is always safe, so the
planner removes and then adds where it cannot replace. The file's reader checks the inequality itself, and a property test runs the
planner over random growth and loss.

A mine's first devices are enrolled into a draft, and the voters are drawn once at `seal`. Otherwise enrolling 31 devices one by one
would need 30 certificates from a mine that is not yet running.

## What failed

At first a voter signed only in the newest seating that it knew. On `one-tunnel.toml` as processes at five times real time, 2 of 16
changes of seat then put the mine in holdover for one certificate, with half-widths up to 31 ms: a certificate had been proposed in
the old seating just before the update passed. Safety needs less: only that a voter never go back once it has voted in the new
seating. With that rule, 0 of 20 did.

Both runs ended with part or all of the mine in lasting holdover, which looked like a second fault. The test had revoked three
devices out of four in a row, and so had cut the tunnel.

## Knowing who is alive

The planner drew from every enrolled device. Enrol twenty spares beside a mine of six, follow the manual's loop, and the seats went to
devices in boxes until the quorum was gone; `reseat` then waited for a certificate that could never come, and `revoke` refused too.

| option | outcome |
| --- | --- |
| a mask of the seats lately heard | tells which voters are dead, but not who could replace them, and nothing once the quorum is lost |
| the health table that gateways keep | lists everybody, but most small mines have no gateway, and a mine that has lost its far half may have lost that too |
| the operator types the live devices | kept as `--alive`, for an authority that never comes near a device. Nobody will do it for 4,000 |
| flood the 31 lowest tickets, unsigned | two frames a device, but one liar can list dead devices and have a new era seated with them |
| flood a signed answer from every device | 4,000 frames from each of 4,000 devices |
| flood signed answers, passing on only the voters' and the 31 lowest tickets met so far | chosen |

The draw takes the lowest tickets, so the lowest 31 among the living are all that the authority needs, and any device can drop the rest.
Low tickets answer first, so in a large mine most devices never answer at all. None of the rejected options was built; their costs are arithmetic.

The first version had everybody send each answer once, and twice more unless it had heard three copies. With 10% random loss and no
collisions it found the exact draw, and it looked finished. On real processes with sleeping radios, a second census then moved 13 seats
that the first had just filled. All frames but beacons share short windows there, and a flood crowds them: the copies that a device heard
came from behind it, while those ahead had heard nothing. A census that loses answers is safe, but it reports a lost quorum where there is none.

| 161 devices in 40 hops, 16 of them dead, 802.15.4, asleep | of the 31 drawn, missing | frames a device | takes |
| --- | --- | --- | --- |
| send once, repeat if few copies are heard (4 seeds, 10% loss) | 9 to 14 | not measured | 40 to 50 s |
| hold back after two copies; summaries ask for what is lacking (6 seeds, 10% loss) | 0 | about 160 | about 60 s |
| the same at 30% loss (6 seeds) | 0 | not measured | 60 to 70 s |

`lab/sim/census_test.cpp` is that mine.

A step then either seats a device that has just answered or unseats one that has not, so a live quorum stays one. A property test starts
from exactly a quorum and checks that at every step.
