# T13: Four ways to a wrong answer, by reading

Found by a reviewer of timekeeping (a model).

## How it showed

None had been shown. Two were then shown by tests.

## Cause

See below.

## Fix

| reading | state |
| --- | --- |
| An envelope's length is outside its MAC, so padding backdates a beacon | Shown, and fixed. The receiver counts only the beacon's own bytes, and the sender moves its timestamp past the rest. No format changes |
| An empty disk goes back in a new era that another part founded | Neighbours warned it only once they followed a group that was far behind. They warn until they see a leased one that is not. See [T8](bug-t8-assurances-are-broken.md) |
| About 2^32 digests give two groups one `group` | Open. The field has 64 bits in records, the page and the library, and the founder chooses enough of the charter to search. It needs a wider field in all of those. A fresh number from each member in the charter would not do, as one graphics card finds such a pair within an invitation's 5 s. Nor would members' ids in the name, which leave fewer bits to search. Two charters that differ only in the second half of their parent had one name with no search at all. That is fixed, as a member draws no line for a name twice |
| A suspend without systemd | Open, as [T56](bug-t56-counter-stands-still.md) |
| A host that duplicates frames | Partly fixed, as [T58](bug-t58-frames-that-the-host-copies.md) |

The wider field is a possible cure, and was not built. It changes the record, the page, the library's `uint64_t` and both verifiers, and a program that compares the old field would gain nothing.
No cure within 63 bits was found:

| idea | why not |
| --- | --- |
| Leave out of the name whatever the founder is free to choose | It still picks the members and the second of birth, which gives 2^32 charters in a few months. Old records name their groups by the whole charter |
| Build the name from ids and the second of birth, so that no two can be equal | Three lines of four make a group, so it takes three ids to be sure of a sound member. That leaves too few bits for the time |
| A device that hears of both groups gives neither | Two liars can found them at opposite ends of a split |

## Test

`Enclosure.PaddingBeforeABeaconDoesNotBackdateIt`, `NewEra.ADeviceWarnsOfTheLastErasTimeForAsLongAsThisOneIsFarBehind`, `Founding.AMemberOfAGroupIsInvitedToNoOtherOfThatName`; open: `Grounds.DISABLED_TwoGroupsNeverShowAlike`
