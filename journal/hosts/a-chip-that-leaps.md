# What a chip that leaps shows

No host can tell a pause from a chip that was set or is faulty, but a neighbourhood mostly can. Devices now tell each other of a leap, and drop their bounds only if nothing excludes a pause. A pause behind a corrected date no longer gives false gaps, one wild chip no longer costs the time, and the journal puts the stamps around a pause in doubt.

**Status:** a finding is now [passed on and kept](../time/keeping-a-pause.md), and unrated chips are saved too.

## Problem

Version 0.6 ruled on each host alone: a chip that leapt onto the date had been set, and any other showed a pause.

| history | what 0.6 did |
| --- | --- |
| all hosts paused for 20 s, dates put right on waking | proved stamps 91.1 s apart to be at most 71.1 s apart |
| a pause of just an hour | took it for summer time |
| one chip reads ahead for a few seconds | started the daemon again, and ended its assurances |
| dates and chips set forward while all daemons are stopped | no time for half the step, or all of it beside sound feeds |
| a stamp between waking and the first sign of the pause | no caution, unless the device also stamped while it doubted its clock |

## Options

| option | result |
| --- | --- |
| Refuse to start under a hypervisor | It refuses sound work, and cures nothing on hosts that sleep |
| Start again on every leap | Tried before 0.6: `timedatectl` on one host broke an assurance |
| Wait for three readings, as 0.5 did | It bears a glitch but no lasting fault, and says nothing of dates |
| Keep the bounds, and have the inquiry widen each gap across any journalled leap | Clients would still get false intervals, and one faulty chip would widen every gap in the mine |
| **Ask the neighbours** | Chosen. A pause that they did not share shows on the links anyway, so only one that they did share needs the chip |

A leap off the date is a fault if it is no pause, so two show a pause. A leap onto the date is plain use on any number of hosts, so it counts only if all live neighbours but the tolerated liar leapt as far, to 2 s, and no feed has been heard for 40 s. Feeds measure a pause, which is better than allowing for one. The host holds a leap off the date back until the device has ruled, so that a rated chip can still time it.

The journal needed no new note. A device accuses itself and clears that at once, and the inquiry already doubts stamps within a minute of an accusation, in excerpts too. The second verifier needed one line.

## Why holding both cost the time

Bounds that hold both were centred on half the leap, and two waits then took the upper edge for a time that might have been given: the ceiling from the saved recall, and the floor after a start. None was given up there. Now the time goes on by the counter, only the upper edge moves, and both waits leave that part out. In `LeapWatch.*`, leaps of 6 s to an hour get the time back within 50 s. Before the waits were mended, those of 96 s and more had none in the 90 s watched.

## What failed

We saved that allowance, so that later restarts would not wait either. It gained little: leases make the bounds even about the group's time, and the cap on a clock's lead grows to match. After a leap of 96 s the bounds were 195 s wide and the cap 123 s, so a restart still waited two minutes. That was taken out. It is the cost of any mine that is so wide, and feeds or a new era end it.

So a mine with no feed whose chips are all set forward within 11 s, as to summer time, is now wide, where 0.6 was tight and right. It reads exactly as the pause in which 0.6 was tight and wrong.

## What nothing shows

- A pause on hosts with no chips and no feeds, or in which the chips stood still too.
- One that only a single chip shows among neighbours that have none, which reads as that chip's fault.
- One between two runs of the daemons, with unrated chips, of which nothing is saved.

## A chip's name

It is a hash of the driver and the device, as in `rtc-pcf85063 10-0051`, and a new kernel can number that bus otherwise. The device then waited for the old chip for good. A shorter name would have orphaned every saved note, and confused like chips on two buses. So each chip also has the 256 names that other numbers would give it, and takes over a saved one if it alone can be that chip. Otherwise `status` says that one is awaited.
