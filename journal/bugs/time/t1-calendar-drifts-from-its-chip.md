# T1: a power cut turned time back by the host clock's drift

Found by a reviewer of the hosts (a model). With `--calendar battery`, seven hosts whose clocks were 60 s ahead of their chips came back 40 s before
their last time, as synchronized.

## Cause

The calendar was `CLOCK_REALTIME`. Linux sets that from the chip at boot, and it then runs on another crystal.

## Fix

The calendar follows the chip, shifted to the host's date at each start. The device saves the clock's name and shift with its instants, and believes
them only under that name. With no chip the name lasts for one run of the kernel, so a reboot voids them.

Reading the chip alone was the first sketch. It left hosts with no chip wrong, and the upgrade itself would have moved the calendar. Instants from
earlier releases count only if the store was written since the host booted, and no page was lost to a reboot.

A tester of the fixes (a model) emulated a hibernation, which the kernel times but does not count, and the mine came back 20 s behind. The name also
covers how long the host has slept.

The same tester hung the daemon with a stalled chip, so a thread of its own reads it.

Two testers of the fixes (models) turned time back at the second start after an upgrade, since the first had written to the store. The first start
leaves its finding in `first-run`, and the device writes its state again.

Two cases cannot be told from sound ones. One is an upgrade with a reboot before the first start, after a clean stop, on a clock that was ahead by
more than the time from the last write to the boot. The other is a chip that is set while the daemon is stopped. Both are a wrong calendar in the
fault model, and docs/daemon.md names them.

## Test

`CalendarTest` in `src/host/linux`; `tests/bugs/host/power_cut_resets_the_hosts_clock.py`.

## Cost

Hosts with no chip, and rosters with a tick under a second, do not carry the time through a reboot. They never did so soundly.
