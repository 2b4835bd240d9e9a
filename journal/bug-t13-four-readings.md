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
| About 2^32 digests give two groups one `group` | Open. The field has 64 bits in records, the page and the library, and the founder chooses enough of the charter to search. It needs a wider field in all of those |
| A suspend without systemd, or a host that duplicates frames | Open. On a host with no chip no clock shows the suspend, and the kernel counts it only after programs wake. The daemon cannot see a duplicate either |

## Test

`Enclosure.PaddingBeforeABeaconDoesNotBackdateIt`, `NewEra.ADeviceWarnsOfTheLastErasTimeForAsLongAsThisOneIsFarBehind`; open: `Grounds.DISABLED_TwoGroupsNeverShowAlike`
