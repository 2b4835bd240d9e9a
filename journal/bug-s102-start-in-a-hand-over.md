# S102: A device that starts in a hand-over changes over early

Found by an independent tester of the core (a model).

## How it showed

For 25 s a restarted daemon answered in one group, and its five neighbours in another. Its 219 synchronized stamps of those seconds had three copies each, and no witness.

## Cause

A fresh start joins the best group, which is the heir, and never learns the parent. Its neighbours answer in the parent until the change-over, so their receipts have no bounds in its group. A witness counts only if it bears out every bound that the stamp states.
In a slew the device also has the heir's margin meanwhile: up to 20 ms in one simulated tunnel.

## Fix

Open, and no cure was built.

| idea | why not |
| --- | --- |
| Tell a newcomer the parent too | A second charter and its lines, in the frames that a hand-over already crowds |
| Neighbours vouch in the heir as well | They survey it, but keep past answers for one group only |
| Count a witness of the mine-wide interval alone | The count would no longer mean that the whole stamp was borne out, and both verifiers would change |

## Test

Open: `Restart.DISABLED_ADeviceThatStartsInAHandOverAnswersInItsNeighboursGroup`
