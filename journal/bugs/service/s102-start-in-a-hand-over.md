# S102: A device that starts in a hand-over changes over early

Found by an independent tester of the core (a model).

## How it showed

For 25 s a restarted daemon answered in one group, and its five neighbours in another. Its 219 synchronized stamps of those seconds had three copies each, and no witness.

## Cause

A fresh start joins the best group, which is the heir, and never learns the parent. Its neighbours answer in the parent until the change-over, so their receipts have no bounds in its group. A witness counts only if it bears out every bound that the stamp states.
In a slew the device also has the heir's margin meanwhile: up to 20 ms in one simulated tunnel.

## Fix

Partly fixed. While a leased parent is being handed over, a device tells it whole to any fixed neighbour that it has heard for under 30 s, and that follows the heir and names no parent.
That one takes its lines from two neighbours, as for any group, surveys it by the heir's claims, and changes over with the rest.

These are the answers, one a second from each synchronized device, that were not in the largest group:

| | before | after |
| --- | --- | --- |
| `_loss_in_a_hand_over.toml`, Linux hosts, 20 seeds | 742 | 37 |
| a sleeping tunnel whose member reboots, the three seeds of 15 in which it came back in the hand-over | 108 | 2 |

Widths were as before: 1,733 and 1,721 seconds over 1 ms in the first. The second was measured before the rule was limited to a parent with a lease.

With this and [S120](s120-heir-takes-a-rivals-rate.md)'s fix, `working-district.toml` on seeds 701 to 703 has a p99 of 148, 148 and 145 µs, where it had 148, 149 and 145, and still no holdover. The median current is the same, but for 0.962 mA in place of 0.953 on seed 702.

A device still answers in the heir for the round or two until it has been told.
A vehicle is not told: it is always new to somebody, and each telling takes the air that a hand-over needs. It changed over early on five seeds of six. Telling vehicles too was not tried.

| other idea | why not |
| --- | --- |
| Neighbours vouch in the heir as well | They survey it, but keep past answers for one group only |
| Count a witness of the mine-wide interval alone | The count would no longer mean that the whole stamp was borne out, and both verifiers would change |

## Test

`Restart.ADeviceThatStartsInAHandOverAnswersInItsNeighboursGroup`, `Restart.AndSoDoesOneOnSmallFrames`, `tests/bugs/time/vehicle_starts_in_a_hand_over.py`

Vehicles are now told too, as only one that has just started lacks the parent. That case passes on its six seeds.
