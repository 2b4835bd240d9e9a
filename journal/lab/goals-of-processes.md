# The goals of a mine of processes

Goals for processes are fixed at 0.45% of a core and 35 ms, as limits that followed the run let a slower product pass.

## Problem

The demo's tunnel, with two gateways, missed three goals: 22.6 MB of memory against 8, 0.44% of a core against 0.15, and a stamp wait of 116 ms against 35. All three limits were set before there were gateways, and took no account of the host.

## What they rest on now

| goal | its ground | limit |
| --- | --- | --- |
| memory | Only gateways passed 8 MB, as they have an archive open. The median device has 1 MB | 8 MB, and 100 MB for a gateway |
| CPU | [The floor](late-hosts.md#the-floor) is 0.25% for 27 wake-ups a second, so 0.15% could not be met. A receiver that never sleeps wakes for each frame around it | 0.45%, with the floor as its aim. On the default radio both grow with the frames that the run sent |
| stamp wait, on the default radio | A try needs four frames, so at 5% loss one stamp in a hundred needs three tries. Each takes what the run's quickest tenth do, which has the host's syncs in it, and may find one frame on the air | twice that, with that as its aim |

These limits are looser than the old ones, and the product is no quicker for them. The last is a model and not a strict floor: it comes to 52 ms for the simulator's disks, where the simulator gives 46 ms with no gateway and 60 ms with one.
It cannot see a change that slows every stamp alike. So the simulator, which has no host to allow for, keeps its fixed 35 ms, and still misses it.

A lighter load would also have ended the misses, and was rejected. The demo's figures now start at 110 s and not at 90, which fell within the datum's first planned move.

## What the demo gives

On two cores of a machine with a load of 37 to 95, four runs met every goal but the stamp wait. That was 180, 208, 360 and 1,023 ms, against limits of 115, 135, 133 and 181.

We blamed the busy host, and that was a wrong guess. Split into spans of 10 s, the worst waits of two more runs both began at about 135 s. A profile showed signatures and SQLite taking the rest of both cores for four seconds. It was the scrubber: each device makes a pass 15 s after its start, rests for 120 s, and then reads 100 entries a second. All 161 had started together. The simulator could not show that, as its devices share no processor.

| tried, one run each, on two cores at a load of 40 to 120 | p99 wait in ms, from 130 to 140 s | of the whole run |
| --- | --- | --- |
| as it was | 906 | 760 |
| with the disks in memory | 1,438 | 1,159 |
| each device's first rest is shortened by its number | 66 | 85, and no goal missed |

Only the first rest is shortened, so the work stays the same, and no pass comes later than before. Devices on batteries read too slowly to matter.

## The limits are fixed again

An independent reader of the tests (a model) saw that a product which sent more, or was slower throughout, raised its own limits on CPU and on waits. Both are now fixed, at 0.45% and 35 ms, and a busy host shows its misses. The 0.45% and a gateway's 100 MB stay, for the grounds above.
