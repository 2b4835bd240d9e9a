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
| An empty disk goes back in a new era that another part founded | Neighbours warned it only once they followed a group that was far behind. They warn until they see a leased one that is not. See [T8](t8-assurances-are-broken.md) |
| About 2^32 digests give two groups one `group` | Open. The field has 64 bits in records, the page and the library, and the founder chooses enough of the charter to search. A fresh number from each member in the charter would not do, as one graphics card finds such a pair within an invitation's 5 s. Nor would members' ids in the name, which leave fewer bits to search. Two charters that differ only in the second half of their parent had one name with no search at all. That is fixed, as a member draws no line for a name twice |
| A suspend without systemd | Open, as [T56](t56-counter-stands-still.md) |
| A host that duplicates frames | Fixed, as [T58](t58-frames-that-the-host-copies.md) |

### An attempt within 64 bits

Programs hold `group` in a `uint64_t`, compare it, and pass it back to `sleep_until`. A second, wider field would leave each of them as wrong as it is. So a cure has to make those 64 bits unique, which no digest can.

One was built for the device, as [a patch](../../../experiments/group-names/README.md). The name is the first two members' ids and the second of birth. One of those two is sound, and signs a name only once.
The other members sign only after both have, so three lines prove that it did. There is nothing to search for. The verifiers would have had to take either name, and were left.

| | without | with |
| --- | --- | --- |
| sweep, seeds 1 to 60 | | none fails |
| a sleeping tunnel loses a member, 15 seeds: seconds over 1 ms | 68 | 18 |
| a mute liar in each neighbourhood, and two members are lost, 30 seeds: seconds over 1 ms, and in holdover | 1,144 and 423 | 1,243 and 555 |
| five devices with no calendars lose power three times before their first lease, 20 seeds: a promise is broken | 0 | 15 |

The last row ended it. A mine with no calendars starts on the roster's date each time, so the same members found a group in the same second again, on another time line, and a restart has made them forget the name.
That is the same wrong answer, after an ordinary fault and with no liar. A second of birth is not unique, and what would make it so, the members' boots, does not fit.

| other idea | why not |
| --- | --- |
| Two ids, and 32 bits of the digest in place of the second | A member refuses a name only while it remembers it. Once it has restarted, one search of 2^32 matches a group that lives on |
| Keep the names that it has signed on its disk | An old or empty disk forgets them, and one that cannot be written would stop every founding |
| Leave out of the name whatever the founder is free to choose | It still picks the members and the second of birth, which gives 2^32 charters in a few months |
| A device that hears of both groups gives neither | Two liars can found them at opposite ends of a split |

A wider field, beside the old one, would serve programs that were changed to use it. It was not built. It changes the shared page, the library, health reports, trails and both verifiers.

## Test

`Enclosure.PaddingBeforeABeaconDoesNotBackdateIt`, `NewEra.ADeviceWarnsOfTheLastErasTimeForAsLongAsThisOneIsFarBehind`, `Founding.AMemberOfAGroupIsInvitedToNoOtherOfThatName`; open: `Grounds.DISABLED_TwoGroupsNeverShowAlike`
