# What a gateway can tell an operator

Reports name two neighbours in turn and all that are lost, so a gateway tells dead devices from late ones.

## Problem

A gateway knew only who had reported. So a dead device, a stretch behind a fall, a busy radio and a second gateway with no cable all read
"dead, or cut off", a row for each device. It judged a backlog by its size, so one stamp could wait for ever in a healthy mine.
With more than 4,096 devices the command failed, at a limit of the local protocol that no test had reached.

## Telling dead from late

| option | why not |
| --- | --- |
| Each report lists every neighbour | About 16 bytes on a report of 9 |
| Each names two that it hears, in turn, and a named device is alive | With eight neighbours, one device in ten is named by nobody in a round |
| The gateway saves its table, against restarts | A file, a timer and a disk thread, and it cures only the restart |
| **Each names two in turn, and always those that it has lost** | Chosen. Not built: the other three |

The names give the gateway a map, on which overdue devices form stretches. A stretch is gone if a reporting neighbour has lost any of it,
and late if its neighbours report and have lost none. Lost neighbours are rare, so they cost little, and they are repeated until heard again.
That also tells a gateway that has restarted who is dead, after one round.

On `tests/gateways/trouble-small.toml`, 25 dead, lying and cut-off devices show within 102 s, and no others, for 15.4 bytes a second; it was 11.2.
The lab shuffles numbers, so that is the dear case. The two names are sent as differences from the device's own number. They take a byte each if devices are numbered along the tunnels, and two if not.

With 81 sleeping devices and 12 stamps a second, 72 were overdue at some time, and used to show as dead. Now none does. But we had guessed that
the one dead device would still be named. It is not: its neighbours' reports were lost too, from before it died. Only the radio can mend that.

## Neighbours that forget

An outside judge twice found gateways that listed nobody as silent, minutes after two devices had been destroyed. We guessed one cause for both, and there were two.

In the run of 8,000, the five views that the judge kept were all from gateways in the sealed district, while their cables were down. Such a gateway cannot see the portal, and its code calls those devices `unknown`. The judge was wrong:
it had recorded only who was silent. It now records the unknown too, and accepts that only from a gateway with no cable. The other six views were not kept.

The run of 103 fits a real fault, which a simulation then showed. "Its neighbours report and have not lost it" was taken as a sign of life, though a neighbour can fail to say so in three ways:

| what happened | the dead device read | now |
| --- | --- | --- |
| its neighbours restarted | `late`, for ten minutes | only a neighbour that has run since the device's last report counts for it |
| the same, or the gateway too, while any gateway was out of touch | `unseen`, for as long as that lasted | trouble elsewhere excuses no stretch whose own neighbours report and name none of it. The survey places one that was never heard |
| four vehicles drove by, and filled the lists of lost neighbours | `late` again | vehicles give way in those lists |

It never read as well, and never got a GO, but it raised no alert. With the new rules switched off, three of the four restarts in `tests/gateways/forgotten_test.cpp` show nobody as silent.
Saving the list on each device would not outlast an empty disk. Having a device call lost every surveyed link that it has not heard would put a fall on the map at each weak one. Neither was built.
With no survey, a gateway that has itself restarted, and lacks another gateway, still cannot know, and says so.

## Smaller choices

- **A hand-over** needed no timer. Only one side of a split has a quorum, so two groups that are both synchronized are one mine.
- **Cloned keys.** Neighbours serve one twin and ignore the other, which is then told to "check the radio". But both reach the gateway. A byte of
  the boot shows them: one unit never goes back to a former boot. Waiting for two returns took 134 s, so one is enough within a round.
- **The age of a backlog** comes from marks of how many entries there were at each report. It is a lower bound, up to 40 s short, and starts again with the device.
- **HTTP.** cpp-httplib 0.11 has no limit on headers, and a thread for each client. More threads only raise the number of slow clients that block it.
  So Asio holds the sockets, and the library sees only whole requests. Ranges are ignored, since each could repeat a reply of 1.5 MB.
