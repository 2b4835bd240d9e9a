# L3400: some retries were stamped again beside their holders

`retry_is_stamped_again_beside_its_holders` found it, in one of five whole runs of the tests on a busy host.

**How it showed.** Of 30 retries after a lost disk, 19 got a second stamp: those of readings 9 to 49, and 89 to 149. The rest were found.

**Cause.** The search ended once each device that the neighbours hear had been sought for 11 s, which is about 27 s after the start. That was before even the 32 s of [the last fix](../verdicts/v1301-retries-beside-their-holders.md), and on 16 channels the time to meet a neighbour has a long tail. An issuer changes holders as it goes, so whole stretches of its log were with those that it had yet to meet.

The failing run was not traced, and nine more passed. So we simulated the same tunnel, with the same lost disk, on 40 seeds. The search ended after 25 to 41 s. Most neighbours were met within 12 s, but one seed met its second after 26 s and its last after 40 s. In 30 runs of the trial below, one ended the search at 37 s with five entries missing, whose holders it met at 39 s.

**Fix.** On many channels, a disk that has forgotten its holders does not call its roll while it may have more neighbours, until it has listened for 55 s. After that, two signs make a miss `InDoubt` for up to three minutes: beacons of a device that it has not met, or a gap in its log while a neighbour hears somebody who has not answered. Nothing that it sends has changed.

| other option | why not |
| --- | --- |
| stay awake for the first 55 s | We guessed that it fell asleep too soon. On 30 seeds the tail was as long: 39, 49 and 67 s for the last neighbour |
| go only by gaps | The newest entries leave none, and those are the ones that are retried |
| `InDoubt` while anybody whom a neighbour hears is unasked | In a tunnel that is always so, and it would refuse every new event with no capture |
| `InDoubt` for as long as there is a gap | Holders die, and erase what is archived |

**Cost.** After a lost disk on many channels, a new keyed event that is no alarm waits until 55 s from the start, where it waited about 27 s.

**Tests.** `RetryKey.WaitsForHoldersThatAreMetLongAfterTheOtherNeighbours` and `RetryKey.IsInDoubtForThreeMinutesIfAGapOrBeaconsShowThatAHolderIsUnmet` fail without it.
