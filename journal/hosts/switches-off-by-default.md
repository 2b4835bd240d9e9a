# Switches that are off by default

A switch is off if it claims something of the hardware, risks a last copy, or needs an address.

Each has a comment beside it that says what it gains, why it is off and when to turn it on. Nothing was measured for those comments: they quote what the
journal already had, and say so where it had nothing.

| switch | where | recorded gain or cost | entry |
| --- | --- | --- | --- |
| `timestamps = "hardware"` | `src/host/linux/config.h` | none: there was no card to try | timestamp-conversion.md |
| a lower `host_slew_ppm` | the same | 36 us against 226, before the declared rate was used | timestamp-conversion.md |
| `has_floor` | the same | none on a Linux host | this one |
| `collector_key`, `collect --free` | the same; `apps/cli/collect_command.cpp` | none | this one |
| feeds, `[ntp_server]`, `[http]`, `[chrony]` | `src/host/linux/config.h` | none | this one |
| `--timed-frames` | `src/common/base/ratings.h` | none by itself | one-owner-of-the-air.md |
| `--calendar battery` | `src/device/roster/roster.h` | none | this one |
| `--real-signatures`, `--keep-disks` | `lab/sim/simulation.h` | 21.2 s of processor against 1.5 | simulator-threads.md |
| `timestamps = "mac"` in a scenario | `lab/world/scenario.h` | none by itself | emulated-radio.md |
| `work_takes_time` | the same | a stamp's wait, p99, 843 ms against 387 | emulated-radio.md |
| `merge --allow-missing` | `apps/lab/run_command.cpp` | none | this one |

## Why they are off

- **A claim about hardware.** `has_floor`, `host_slew_ppm`, `--timed-frames` and `--calendar` each state something that the daemon cannot check. A wrong
  claim gives wrong bounds or missed turns, and a missing one only wider bounds or a slower start. So the default claims nothing.
- **The last copy.** `collector_key` and `--free` let devices erase on the word of one archive. That is the operator's decision, as only they know its backups.
- **An address.** A service cannot be on without one.
- **The lab.** Its defaults are the cheapest run that keeps older scenarios' results.

Flags that choose what a command does or prints, such as `--json`, `--group`, `--history`, `--new-era` or `sweep --beyond`, gain nothing by being on, and have no such comment.
The first search was for `= false`, and missed the two that are not booleans: `host_slew_ppm` and `--calendar`.
