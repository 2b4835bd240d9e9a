# V8: Recovering the authority forks the roster

Found by a reviewer of the code (a model). This is how version 0.4 left it. [A merge](../../hosts/merging-rosters.md) now heals it, and replaces the wait and the cure by hand.

## How it showed

Half the mine's stamps neither verified nor reached the archive, while it read Healthy and gave GO.

## Cause

Announcements and health reports compared only version numbers.

## Fix

In part: it is prevented where a gateway can be asked, and is otherwise found and named, but does not heal by itself.

Both carry the head. Neighbours that differ trade updates backwards until each holds a signed one that contradicts its own, so a forged announcement proves nothing.
`status` warns, and `mine` names the devices and gives no GO. docs/roster.md has a cure by hand that keeps every stamp.

`recover` also refuses a copy that is known to be old: if the running device holds a newer roster, or, on a gateway, if any device has reported one, by radio or over the cable.

A tester of that (a model) showed that a user who may not open the device's folder was taken to have no device. `recover` refuses then, also compares a stopped device's file, and warns of every device that it could not check.
Every other update is refused beside a running device that is ahead, which covers an authority that is restored from a backup.

That still signed in the very case of the find. A gateway's last report from a cut-off device is from before the update, and was taken as that device's word, with no warning.
So `recover` needs positive evidence: a report from every device in service that was made after the command began. It names those that stay silent, and signs nothing unless the operator excepts each.
On a running device that is no gateway it refuses, if the mine has one. On five daemons the wait was under a minute, as devices report every 40 s.

A restored authority still signed on a gateway that had heard of the later version by cable. Every update asks the gateway for that, without waiting. It is refused if more devices are ahead than may lie, so that one liar cannot hold up updates. A tester of the fixes (a model) saw that two dead ones held up their own revocation, so those that are being revoked do not count.
A mine that is known to be forked is not checked so, as its cure signs on the side that may be shorter.

Following that cure on real daemons, with a gateway on each side, showed two faults:

- A device that had changed sides fetched its old entries back from its holders, and offered them to an archive that can never take them. The mine stayed unhealthy for good, with a backlog and the wrong advice.
  When an archive refuses one of its own earlier entries, a device looks at the roster that it names. If that is not of its present history, the rest of that log waits for no archive. It stays on the disk.
- A stop could leave an older roster in the folder than the device's last stamps name (R132).

## Why it is open

**It cannot always be prevented.** A device that holds an update and is cut off looks exactly like one that is dead, and a mine always has some of those, so in the end the operator's word must do.
To refuse `recover` away from any device would leave a mine with no gateway, or one that is switched off, with no way to replace its key. And nothing shows that a folder came from a backup, so every update would have to wait for every device, even the revocation of a stolen one.
A rule that waits for a quorum misses an update that a minority holds, and would forbid the new era that cures a lost quorum.

**It cannot safely heal with no operator.** Whichever side gives way may hold a revocation, which would then be undone unseen. And a thief of the old key could sign a fork at any old version.
So the authority must sign the merge.

**A signed merge** was designed, and not built. A smaller form, in which the authority only signs that a head is abandoned and its devices change sides by themselves, was rejected: they would leave
behind the only roster that verifies their stamps, with nobody there to collect them. A full one is not small. Each entry signs the head of its roster, so the stamps of the side that gives way verify only if the roster keeps the abandoned updates. It needs:

- a change that holds them, in several parts, as one update can be longer than another's items;
- both verifiers, the archive and seals to look rosters up by head;
- the head in an entry's form on the air, which has only the version, so that old entries can still be copied;
- a device to fetch the other branch whole, rewrite its saved updates, and restart in a new era, as seatings and eras of the two sides have the same numbers;
- a rule for a device's number that the two sides gave to different keys, as logs are named by it.

It would be a new roster format that both verifiers must read for good, and a mistake in it gives false verdicts, where the fork gives none. I built the prevention instead.

## Test

`Membership.TwoHistoriesAreProvenWhereTheyMeetAndCostLittle`, `tests/bugs/radio/two_histories.py`, `tests/bugs/host/two_histories_are_cured.py`, `tests/bugs/host/recover_from_an_old_roster.py`, `tests/bugs/host/recover_while_an_update_is_cut_off.py`, `tests/bugs/host/restored_authority_beside_a_gateway.py`. Open: `Membership.DISABLED_TwoHistoriesBecomeOne`

## Cost

`recover` on a gateway takes about a minute, and each dead device that is not revoked must be named. A script that ran it on another device must move to a gateway.
Two devices that falsely report a later version hold up other updates on a gateway until they are revoked. One that falsely reports a fork turns that check off.
