# R140: A collector during a restore makes keys stamp twice

Found by independent testers of the clients and of the core (models).

## How it showed

`collect --free` visited a device that was still fetching its records back onto an empty disk. 16 of 240 retry keys then got a second stamp, with nobody off or out of reach.

## Cause

A collector acknowledges whatever its archive has of a block. The device marked all of that as erased, so it stopped fetching entries whose keys it had never had, and told the holders to erase them too.
It then took each holder's earlier word that it kept no keys.

## Fix

A device frees only what its disk has had, and tells the holders to free only that. The rest comes back, and goes at the next visit.

Looking for the same mistake showed two more ways, which are mended too:

- A disk that lost the rows of collected stamps' keys did not fetch the entries from holders that had yet to hear of the collector. It does, and they are not told to erase them meanwhile.
- A collector can visit the holders during the restore. So any neighbour that has held the device's earlier entries is asked for erased keys, whatever it said at first.

To answer a collector that the device is busy would be simpler. But keys can be in doubt without limit, and a full disk must still be freed.

## Test

In `src/device/log`: `ErasedKeys.OutlastACollectorThatComesAtAnyMomentOfARestore` and `.ComeBackFromHoldersThatHaveYetToHearOfACollector`.

## Cost

One more exchange with each holder after a lost disk.
