# Merging two histories of the roster

The authority signs one history that carries the other, which heals a forked roster with no visit.

## Problem

Two copies of an authority can sign across a cut, and [nothing can prevent it](../bugs/verdicts/v8-two-histories.md). The cure was to visit every device of one side, and to keep two archives for good.

## Choices

Only the chosen design was built.

| question | chosen | against it |
| --- | --- | --- |
| Whose file goes on? | one side's, which carries the other's updates inside its own | if each side appended the other's, the files would differ for good |
| Who works out the union? | the authority, which signs it as ordinary updates. The format only checks that no device or revocation is left out | rules for every kind of conflict, in firmware and in both verifiers |
| How is a branch carried? | one whole update in each, so it is read in place | pieces would fit the usual size, but need a copy on the heap |
| When does a device change sides? | only for a roster that includes all of its own | "the longer wins" undoes revocations unseen |
| How does the authority get the branch? | rivals go one hop, and across the mine for an hour after its signed census | a file alone needs a visit when the other copy is lost, which is the usual cause. Always spreading them lets the thief of an old key keep the whole mine in alarm |
| Two devices with one number? | the other side's takes a new one at the era's restart, and its key stays under the old number for its past | a visit |

**Who may merge** took the most thought. If any signer of a branch could, the thief of a replaced key would fork from before the replacement and merge the mine back.
He can also name a spare and a successor of his own. So the other branch must accept the signer: its own, or one that *its* spare named in an update that it has not seen.
The last clause stops a second stolen key, which that same spare once named.

## Finding where they part

Version 0.4 traded updates backwards, and one lost frame began it again. By arithmetic that never ends for branches of 300 updates, which one survey now makes.
A search sends 16 tags at a time, so 200,000 versions take five rounds. The test has such branches, at 20% loss.

Searches are unsigned and share one ration, so a liar beside the border could drown them. But a merged roster holds the other side's head, and needs no search.
Under ten forged messages a second, with both rations used up, a merge of 15 versions crossed in under 4 minutes.

## Figures

From `experiments/roster/roster_costs`: 40 hops, the border 35 hops from the authority, and ten updates on each side. One run each.

| frames lost | the branch is fetched in | the merge reaches all in | one plain update; in 0.4 |
| --- | --- | --- | --- |
| 5% | 45 s | 14 s | 14 s; 15 s |
| 30% | 28 s | 18 s | 19 s |

Idle traffic is unchanged. On ten daemons, all held the merge 11 s after the cut healed, and had time in the new era about a minute later.

## Two devices under one number

The inquiry took a number for a device. The first test made one stamp on each of the two, and passed. With two each, in turn, their starts overlapped, so sound stamps were refuted.
One retry key of both also became one event, and a cover of either took the wrong records. Overlaps, the ends of logs, tries and covers now go by the key that the entry's own roster gives that number.
A selection at first took both. It now stores the numbers that devices have today, and each reader works out their former ones from the roster, so a forger cannot drop one.
Tries are folded across a renumbering, which is a restart and so the very moment at which clients retry.

Flags and findings still name only a number. Sorting flags by the accuser's branch was designed and dropped: an accuser can log a flag after it has heard of the merge, so a true flag could miss its device.
Holding it against both is true in either history. The reverse was not: one device's conviction silenced the other's accusations and receipts. A shared number is now never discredited.

## What it leaves

- A tester (a model) dated one side's era an hour ahead. The merge exited 0, and that side stayed without a time, waiting for its own last. The only other way is for all to leap,
  which cannot be undone, so the operator must now choose. The roster shows such a lead only while that date is still to come. After that there is just a warning.
- The new voters come from the census of the merging side, so a `reseat` is due.
- A renumbered device's old key still verifies under the old number in logs, as a retired key does. It is shut out of evidence, where it would speak for two.
- A device keeps at most 256 updates of a branch that parted under a key which it has replaced. A longer one must be given as a file.

## Test

`src/host/provision/unite_test.cpp`; on daemons, `tests/bugs/host/two_histories_are_cured.py`, `tests/bugs/inquiry/two_devices_with_one_number.py` and `tests/bugs/radio/two_histories.py`.
