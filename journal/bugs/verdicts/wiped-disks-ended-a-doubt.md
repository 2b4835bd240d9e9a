# V3602 and V3150: Wiped disks and old images ended the doubt of damage

A fixer had named the wiped disk as a gap, and a tester (a model) showed the old images on real daemons.

**How it showed.** An archive lost a device's accusations. The accusers' disks were read again, wiped or as older copies, and `compare` gave a false order.

**Cause.** Only its own index said what a disk no longer had.

**Fix.** Each reading lists the places of the disk's own journals. A later one that lacks some of those, which the archive lacks too, pays nothing. That also covers a log whose row has left the index. See [the rule](../../archive/what-a-mended-archive-is-owed.md#a-source-that-is-no-longer-the-same).

**What is left (V3150).** The fix was run on readings of 0.7, and fails there, as they list no journals. The loss has taken all else that could say what the disk had. A disk that has forgotten its old starts, all of which the archive still holds, then gives the same as a wiped one. To refuse both, by the date of the disk's oldest entry, would set the mine's clock against the collector's, and was not built.

**Tests.** `inquiry/wiped_disks_end_the_doubt_of_damage.py` and `inquiry/old_disk_images_end_the_doubt_of_damage.py`. Open: `inquiry/wiped_disks_pay_for_a_reading_of_0_7.py`.
