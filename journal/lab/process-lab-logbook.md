# One logbook for each host, and the report made afterwards

Each host appends what it saw to a logbook, and the report is made afterwards.

## The problem

A run of processes must give the same files as the simulator, also when it is spread over machines that lose power, or
when somebody kills a device by its pid. Two columns, `component` and `faulty`, are facts about the whole mine, and no
host knows while it runs that another has just died.

## Options

| option | against it |
| --- | --- |
| each host writes the CSV files, and they are joined | `component` is wrong during any outage that the scenario did not plan. A restarted host must repair its half-written files |
| hosts stream rows to the first one | the report dies with that host, and a partition loses the very rows that matter |
| each host appends what it saw to a logbook, and the world is replayed afterwards | a second pass, and a format to keep |

Only the third was built. A run on one machine goes the same way, so the merge is tested by every run. The logbook also
holds the scenario's text and each decided event, which is all that a host needs to go on after a power cut. It took 15.8 MB
for 100 s of `reference.toml`, about 70 bytes a row.

## Events

Hosts do not send each other the scenario's events: each draws the same devices from the seed. Only `most_relied_on`
and orders from the live page cannot be drawn, and the first host shares those. So the loss of any host, even the
first, stops no other event.

Events are published to the devices ahead of their instant, and both the device and the lab evaluate the same oscillator.
That is what makes `true_ns` exact. If the lab is so late that a device may already have read its counter past that
instant, the event is moved and the report says so, since applying it to the past would step the counter.

## Power cuts

SIGKILL alone leaves the page cache, so a store that never synced would pass every test. The device process therefore
holds SQLite's writes in its own memory until they are synced. A run also ends with SIGKILL, before `recovered` is read.
