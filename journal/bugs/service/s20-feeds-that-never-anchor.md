# S20: Two sound feeds never anchor the mine

Found by an independent tester of timekeeping (a model), and one of user reports.

## How it showed

Feeds that were polled every 16 s anchored 0 of 128 answers. So did two anchors at the ends of a tunnel. Nothing said why.

## Cause

A pulse counted for 5.5 s, and a lone feed never travels a hop.

## Fix

A slow feed's pulse stays news until the next is due, for gaps of up to 33 s. That and the 20 s for which a neighbour uses a claim stay inside a fault's minute. 128 of 128 answers are anchored.

Anchors that share no neighbour have no safe cure. Each may be its own neighbourhood's one fault, so both may be wrong together, and no run can tell that from two sound feeds. Such an anchor reports that nobody seconds it.

To see that, take a run with two sound feeds and add an hour to both. Every frame is the same but for that hour, and no neighbourhood has more than one fault. A mine that is anchored in the first run is anchored an hour wrong in the second.
The same holds for any number of anchors that are that far apart, so signing their pulses and carrying them to each other gains nothing. The roster's limit on faulty devices is for a random sample, which anchors are not.
Trusting them would take a new assumption in the roster, and every record would have to name it.

## Test

`Timekeeper.FeedsThatArePolledSlowlyAndOutOfStepAnchorTheMineSteadily` and `Timekeeper.AnAnchorSaysThatNoOtherFeedSecondsItsOwn`; open: `tests/bugs/time/anchors_apart.toml`
