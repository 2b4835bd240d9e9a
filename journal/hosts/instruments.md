# Drivers' timestamps, sample clocks and deadlines

Three calls carry a bound from the mesh to hardware and back, all in the client, with no change to the daemon or its protocol. An hour at 6 kHz reads as one trace through a cut and a restart, with every sample inside its record's claim. Four controllers that fire by deadline were proven within 62 us, in 300 shots.

## The problem

The miniSEED example dated samples by their arrival, so with blocks of 64 it was 6 ms late while it claimed 90 us, and ObsPy saw 1,199 traces in 20 s. A first cure dated each record by itself, with arithmetic that no other program could use. Controllers that fired by `sleep_until` woke late in 31 of 200 shots.

## Choices

The options that lost were weighed on paper, unless a figure says otherwise.

| question | chosen | instead of |
| --- | --- | --- |
| What is a timestamp with an error? | A span of two moments. Both ends are stamped | One moment, whose stamp would leave the error out and be tight and wrong. A new field in the record, which changes a format |
| Steered clocks | The daemon's own `ClockHistory`, moved to `host/os`. A timestamp 10 ms old gained 0.1 us when a call had come just before it | The kernel's limit alone, which adds 3 ms to it |
| On which scale are ties kept? | Each is resolved at once to intervals, so any sample has an answer for good, through restarts, in 0.2 to 1.1 us | On the counter, asking the daemon for each sample. That widens by 100 ppm and not 530, but lasts two minutes and costs 23 us. At ten ties a second the difference is 22 us |
| The best guess | It follows only ties that are within twice what the crystal could have kept since the last such | The device's `time`, which after a restart may be anywhere in a wide interval. A first attempt placed over 1% of an hour 67 ms out, inside its bound, and that is the likely cause. A Kalman filter would be dragged too, as the errors are not independent |
| Deadlines | The shared page's outlook, and beyond it the ratings | A new request for the outlook. Only the lab has no page, and there a deadline 0.4 s ahead is 290 us wide where the page gives 41 |
| Counting shots | By issuer, against a number that the user must give | By record, which in a first attempt took one record given three times for "3 of 3" |

A simulated device's answers for an hour, through a cut of 300 s and two power cuts, were also given to a sample clock as four ties a second. In six seeds no tied sample was outside its bound on true time, and the best guess was at most 88 us out, where the device's own reached 193. None of those runs restarted 67 ms out, so only a unit test shows that case.

## What went wrong

- **One trace is not a right trace.** ObsPy joins records that are within half a sample of each other, and then forgets their starts. Every record was within 347 us, and the trace still ended 133 ms out after an hour. A measured rate in blockette 100 cannot cure that, as ObsPy takes the first record's and a crystal wanders. So `even_trace.py` resamples.
- Dropping every second old tie, whenever there were 65,536, doubled the oldest gaps each time: they would be hours long within two hours. A test of 200,000 ties showed it. The older half is now thinned evenly. The hour was begun before that change, which touches only samples long past.
- A rating of 50 ppm for a crystal that is 60 out takes 20 s to contradict at +-100 us, and the bounds grow falsely tight just before. Nothing can tell sooner.
- The first check of shots against the lab's truth failed by 21 us. The test had taken the roster's numbers for the lab's.
- MQTT 3.1.1 acknowledges a message that the broker's rights forbid, so a bridge with a password would have dropped alarms unseen. It speaks MQTT 5 whenever it has a name, and reads the reason code that Paho 1.6 discards.
