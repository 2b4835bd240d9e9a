# Changing the voters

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
