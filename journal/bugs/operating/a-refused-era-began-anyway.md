# An era that `install` had refused began anyway

Every command now makes one check before it gives a roster to a device, of every era on the way. The next era sets a refused one aside.

**How it showed.** A clock that was a day fast signed an era away from the mine, and `install` refused it. In three ways the whole mine still went 86,370 s ahead, for good. Testers that had not written the code (models) found the first two, and the third was already known.

1. `admit`, or a `new-era` that said "nothing is signed", installed it. So would `reseat` and `merge`.
2. The operator signed another era, as told, and installed that. Updates spread one at a time, so with a slow radio or a device that died, a quorum began the first.
3. A stopped device whose host's date was as fast took it.

**Cause.** The check was in one command, looked at the last era only, and took the host's date for evidence.

**Fix.** `RunningDevice::offer` checks, and `install` calls the same function for a stopped device. With no time, a device bears out an era only by the last time that it saved. The host's date can still speak against one.

That alone would leave the refused era in the folder for ever:

| option | outcome |
| --- | --- |
| Devices wait for the last era before they restart | Announcements are not signed, a device may die halfway, and 0.7 would not wait. Not built |
| Drop the era, and sign the later changes again | Away from the mine nobody knows that no device has it. If one has, the mine forks. Not built |
| Part just before it, sign the changes again, and merge the rest as a branch | Chosen. No device passes through a branch, one that has it takes the merge, and 0.7 reads all of it |

For the third, the first plan was to want `--era-ahead` whenever the device has no time. That refuses a device which was restarted a moment ago, though its disk proves the era harmless.

**Cost.** An era that was signed away from the mine needs `--era-ahead` on a device that has been without a time for about a minute, as after a blackout. The changes after a refused era are in the file twice.

**Limits.** A folder with no roster or no store yet has only the host's date to go by: the first rule refused a sound era on a wiped device. An era that a replaced key signed cannot be set aside: `new-era` says so, and `install` goes on refusing it.

**Test.** `fleet/other_commands_install_a_refused_era.py`, `fleet/refused_era_begins_on_the_way_to_the_right_one.py`.
