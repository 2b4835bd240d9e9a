# Chips are judged together

A blackout is timed by the hull of all chips that may have run on, and by none if they disagree or one is missing.

## Problem

Nothing says which chip has the battery. The daemon chose one, and [four ways](../bugs/time/chip-with-no-battery-times-a-blackout.md) led it to the wrong one.

## Options

| option | outcome |
| --- | --- |
| Rewrite the file `chips` in place | Survives a full disk, but it and the instants can still be of different moments |
| Keep the chips in the device | One row, but firmware with one crystal pays for the code |
| The host gives the device a note, and judges it at the next start | Chosen |

The note ties each chip to the calendar's clock by an interval. Any of them may be the only one that ran on, so the verdict is the hull of all that are not known to have lost their date. While one is missing there is none.

A hull for any disagreement was the first idea. But a chip that stood still for three days would put the mine's time a day and a half behind, for good. So past a second and the rated drift, none is believed.

A missing chip is remembered until a whole run of the kernel has passed without it. Otherwise a driver that changes its name would leave its host with no calendar for ever.

As the ties are intervals, the calendar's clock need not be a chip. So a chip can come, go or be set with no new start.

## Cost

By arithmetic, a host with two chips has about 35 ms more doubt after a blackout, which takes two minutes to close with no feed. One whose first chip lost its date has that in place of a whole second. A host with one chip is as before.

A stopped or missing chip with no battery now keeps the sound one from being believed, as the two cannot be told apart.
