# Keeping a pause that chips have shown

A finding of a pause is told as a mesh time that may have passed. Two such words bind a device, which passes that on and refuses any bounds that leave it out. In a tunnel of twelve daemons with three chips, all twelve now know of a pause within 10 s, where five did and then forgot.

## Problem

Everything else in the timekeeper prefers the tighter of two proven bounds. After a pause that only a part of the mine could see, the tighter are the wrong ones.

## Options

Only the last was built. The others fell to a history on paper.

| option | what breaks it |
| --- | --- |
| Hosts with no chip repeat their neighbours' leaps | Two hosts whose dates are set would be echoed before a third chip could deny it |
| Tell the ruling, as a length | Three guests that are paused alone would widen a mine that ran on |
| Use the word by which feeds tell of a pause | That says that the time has surely passed, so two set chips would put the mine ahead for good |
| Only refuse the old time, and tell nobody | The finders have no time for eleven hours after a pause of 20 s, and the rest stay wrong |
| Tell it in every beacon until it has closed | 15 bytes a beacon for those hours |
| **Tell a time that may have passed, for 38 s and whenever it is contradicted** | Chosen |

A device whose bounds already reach that time ignores the word, so a pause of a few guests goes no further than they do. The time falls behind at the rate at which mesh time may, so the doubt ends by itself when no time line could still tell the difference.

## What ends it sooner

Feeds do, through the tie. So do two chips that did not leap, if the others leapt onto their dates and may have been set. That denial is passed on too: without it, devices further in would have held the doubt beside a tight lease, with no time, for hours. A device with a chip waits 6 s before it acts on words, or its own chip, not yet read, would deny a true pause.

At first no chip that had ever leapt could deny. A tester (a model) set five dates by 3 s, one at a time, and later two by a minute, which took the mine's time. Now only a leap about as long as the pause keeps a chip from denying it. The same tester restarted two finders behind a cut, which then denied their own pause. So saved bounds that are as wide count as such a leap. Those two can still give the old time for a few seconds after the heal, until the others tell them again.

## What remains

A doubt is not on the disk, though the bounds that it has widened are. Devices of 0.7 neither heed it nor pass it on, so finders beyond them have no time until feeds or a new era. Nor can they deny one. So two upgraded neighbours whose dates are set forward while they are stopped have no time among hosts of 0.7, where before they had. That is open, as S2010. They could tell of the leap as a running device does, which 0.7 answers, but that was not built. A device of 0.7 answers the same if it was paused too, and has restarted or [forgotten that](../bugs/time/pause-that-chips-showed-is-forgotten.md). So its answer would turn a missing time into a wrong one.
