# O74: `--place` takes devices that are elsewhere

Found by a reviewer of the tests (a model). It is the price of the fix of O66, and is open.

## How it showed

"east drive level 3" takes "west drive level 3", so a dead device there gives NO GO. Version 0.3 gave GO.
A tester of the fixes (a model) showed two more: a stretch below the datum reaches up to it, as signs are not read, and metres after a word may end a range.

## Why it is open

To a program that knows no words, that is the same as "level 3 pump station", which may be in the east drive. Every rule that left such places out gave a false GO for some other wording. A false NO GO names the device
and its place, and naming the devices avoids it.

## Test

`Place.DISABLED_OneThatOnlyAPersonCanSeeIsElsewhereIsLeftOut`
