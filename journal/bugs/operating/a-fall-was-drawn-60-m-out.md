# A fall was drawn 60 m out

Found by an independent tester of the pages (a model).

## How it showed

Devices from 210 m on were cut off. The sign was at 150 m, and read 120 m.

## Cause

The map took the mean of all witnesses, which stand up to a radio's reach back.

## Fix

The sign lies on the shortest broken link, leaving out links to a device that died alone.

## Test

`TunnelTest.AFallLiesBetweenTheLastThatReportsAndTheFirstThatDoesNot`.

## Cost

Each of `falls` in `/mine.json` is now that link's two ends.
