# V59: A disk that is a minute old hides lost stamps

Found by a model, as what the fixes of V19 and V58 leave.

## How it showed

A device stamped five events alone, and came back on its disk of a minute before. The timeline had no warning.

## Cause

An old disk is known by its journal ending early, and a journal's last two minutes are lost at any power cut.

## Fix

Open. The device would have to mark a log that it fetched back, and it cannot know of stamps that only the lost disk had.

With the fix of V76, any entry that comes back marks the log. What is left is a disk to which nothing comes back. It is the same, row for row, as that of a device which lost its power two minutes
later without stamping, so to warn of it would be to warn of every power cut.

I also considered warning only where the disk's last trail had no link. The case's disk is from before the device was cut off, so it would miss that, and warn of every restart of a device that was alone.

Two simulations show that nothing can tell. In one, the device stamps five events alone and comes back on its disk of 47 s before. In the other it loses its power at that disk's moment, and stamps nothing.
Their archives have the same stretches for it and no finding, and their timelines are the same, byte for byte. The second is every power cut.

## Test

`tests/bugs/inquiry/disk_that_is_a_minute_old.py`
