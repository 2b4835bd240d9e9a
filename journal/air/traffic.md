# Vehicles that gather on a ramp

Serving vehicles in a frame of their own keeps fixed devices tight among five vehicles each, though only 56 to 82% of the vehicles are.

## The problem

In a run of the target, ramps choked from about 300 s, even where there had been no accident. Vehicles that drive between random places gather there: by a rough count, two to five for each fixed device.

A ramp of 25 sleepers on 16 channels shows it in half a minute of CPU. **Three** has 50 vehicles and **five** has 85, which is that many for each device in its middle. Each device stamps 0.06 times a second.
Figures are simulated, and of one seed unless a range is given.

| before | three | five | five, with no stamps |
| --- | --- | --- | --- |
| fixed devices that are tight | 60% | none | 19% |
| vehicles | 40% | none | 8% |

So stamps were not the cause. Channels were far from full, but the fixed radios were: one call in six was heard.

- Each introduction was two messages, and was sent again if no reply came. A vehicle needs one in six seconds, and sent one in less than two.
- Vehicles ignore each other's beacons, so they counted no rivals. The fixed devices counted them, and held back.
- Vehicles took the echoes of shallower neighbours, and every neighbour woke for each sequel that served only vehicles.
- News for vehicles went ahead of votes.

## What was tried

Each row adds to those above. The changes within a row were not measured singly. The first two rows are of 80 to 120 s, and the others of 120 to 160.

| change | fixed, at five | vehicles, at three | at five |
| --- | --- | --- | --- |
| introductions ride in the vehicle's turn; in traffic a turn serves only fixed devices, and one frame of sequel the vehicles; only they listen for it; vehicles count each other | 100% | 85% | 40% |
| a reply to a single vehicle is answered, and not an encore | 100% | 91% | 54% |
| a vehicle keeps an introduction up for twelve turns; two in one slot are heard in turn | 66%, as the first lease was late | 99% | 21% |
| a vehicle is awaited for longer and greets less; its news waits behind votes | 100% | 99% | 57 to 64% |
| replies are rationed less in traffic, as some had waited 20 s | 100% | 98% | 56 to 82% |

The first row had a fault: a fixed neighbour in a sequel that it slept through counted as served.

These gained nothing: under half the air for vehicles; less for the fixed devices' records; four sources for five; no wide search for a lost vehicle; messages that make way for its turns.

With two members of the datum killed in the jam, the fixed devices were 100% and 99% tight again from 70 s on.

## What is left

At five, a device awaits about 18 vehicles, and hears 40% of their turns. A quarter of the stamps are witnessed in time, and the fixed devices draw over 3 mA. The mean of all is 5 to 7 time frames a second.
Vehicles choose among half of the slots, unaware of each other. A source that gives each its slot is the thing to try.
