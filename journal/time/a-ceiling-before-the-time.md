# A ceiling before the time

A device whose disk fails gives the time only while working disks within four hops can save it.

## Problem

[Time went back](../bugs/time/time-is-given-before-it-is-saved.md) where it had been given past every saved ceiling. But `upkeep.toml` fails every write on half of the disks for five minutes, and those devices owe tight times.

## Options

| option | outcome |
| --- | --- |
| Stop at the device's own ceiling | Half of that mine has no time after 18 to 48 s |
| Go on beside two neighbours whose disks work | By arithmetic, with six neighbours 11% of the failing devices stop |
| Or beside one | 1.6% stop, which misses the 99th percentile |
| Go on within four hops of one | Chosen, and later [raised to three](../bugs/time/empty-disk-goes-back-within-an-era.md) |
| Save a ceiling that is minutes ahead | Only puts the fault off, and every blackout waits for it |

Only the chosen one was built. A device whose write has failed, or is 5 s late, tells its distance from a working disk. If all fail, the count passes four within as many rounds.
Only a direct neighbour warns of the last era. So a device further off is covered only in that the new era is founded on the ceilings that were saved.

A first time always waits for the device's own write to land or fail. After a pause it does not, as stamps that waited would lose their time.

## Cost

- The first time comes one commit later.
- Three bytes in the beacons of a device whose disk fails. A device of 0.5 sends none, and so counts as sound.
- A forecast lasts 30 s, and a ceiling may be only 18 s ahead. So [a start waits 20 s more](../bugs/time/unsaved-time-broke-an-assurance.md). The other way, a write every 10 s, would triple the wear.
