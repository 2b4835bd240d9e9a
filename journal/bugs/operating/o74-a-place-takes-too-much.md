# O74: `--place` takes devices that are elsewhere

Found by a reviewer of the tests (a model). It was the price of the fix of O66, until [zones](../../hosts/zones.md) closed it.

## How it showed

"east drive level 3" takes "west drive level 3", so a dead device there gives NO GO. Version 0.3 gave GO.
A tester of the fixes (a model) showed two more: a stretch below the datum reaches up to it, as signs are not read, and metres after a word may end a range.

## Fix

In part. A stretch reaches the datum only if one of its numbers may be negative and another positive, so "RL -500 to -450" is not taken for "RL -100" (O80).

## Why it is open

To a program that knows no words, that is the same as "level 3 pump station", which may be in the east drive. Every rule that left such places out gave a false GO for some other wording. A false NO GO names the device
and its place, and naming the devices avoids it.

Each of the rest has a twin of the same shape that must be taken:

| elsewhere | but here |
| --- | --- |
| "level 2, east drive 40 m" for "level 7" | "ramp 100, down to 300 m" for "ramp 200" |
| "L2 - 40 m" for "level 3" | "level 800 - 900 m" for "level 850" |
| "level 2 bay 9" for "level 3" | "level 2 hasta 9" |
| "shaft 3" for "level 3" | "Sohle 3" |

A list of opposites would leave out "west drive", but also "junction with west drive" and "west wall", which may be in the east drive. That trades a false NO GO for a false GO.

## Test

`Place.AStretchReachesTheDatumOnlyIfItsEndsMayHaveOtherSigns`. Open: `Place.DISABLED_OneThatOnlyAPersonCanSeeIsElsewhereIsLeftOut`
