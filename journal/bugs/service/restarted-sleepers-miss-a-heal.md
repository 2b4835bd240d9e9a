# Sleepers that restart beside a fall miss its heal

Found by an independent tester that checked clients' records against the promises (a model).

## How it showed

Six battery devices beside a cut lost power briefly. In 9 of 16 mines an alarm from behind it took over 30 s from the heal, and 5 were still split after 120 s.

## Cause

A sleeper scans every 6 rounds while it lacks many of the neighbours that it had, and otherwise every 240. A restart forgot how many it had.

## Fix

That number is saved with the device's place. A restarted device that lacks neighbours now spends as much on scans as one that kept running. One that has also lost its disk still cannot know.

## Test

`recorder/sleepers_stay_split_after_a_heal.py`
