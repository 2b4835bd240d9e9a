# O66: GO leaves out a place that gives a stretch

Found by an independent tester of the fixes (a model). Two more testers (models) then found other dashes, "1,200", and a range in the question.

## How it showed

`mine --place "east drive level 50"` said GO with a dead device at "level 50, 100-140 m". And "level 3" was stopped by one at "level 70, 0-40 m east".

## Cause

A device was taken only if its place had all that the question had, or nothing more. So every word or number that the matcher misread was a reason to leave a device out.

## Fix

Anything in common is reason enough to take a device, and only numbers can rule one out: the place must always give the question's word another number, and all its numbers must be on one side of all the question's.
So more words in a place can never drop it, if it has the number or spans it. There is no grammar of ranges: any two numbers may be one, in any language. The one thing that is read is a distance in metres after a comma or "at", and to miss one only takes more devices.
At first every distance was passed over. A tester of the fixes (a model) showed that this left "level 800 to 900 m" out of "level 850".
Another showed the same of "levels 800, 850, 900 m", "ramp 100, down to 300 m" and "RL -50 to +50". "levels 800, 900 m" is still read as 900 m along level 800.

## Options

| option | why not |
| --- | --- |
| Take every device that is not shown to be elsewhere, as "portal" and those with no place | Any dead device would stop every blast, and version 0.3 gave GO there |
| Let another word rule out, as "west drive" for "east drive" | Without knowing the words, that is the same as "pump station" for "east drive", which may be in it |
| Ranges only by a dash or "to" | "between level 2 and level 4", and every other language |

## Test

`MineViewTest.APlaceTakesEveryDeviceThatItCouldMeanAndShowsTheRest`, `Place.NothingThatIsWrittenAroundAPlaceRulesItOut`, `tests/bugs/host/places_with_a_stretch.py`

## Cost

A question takes more than version 0.3 did: "east drive" takes "west drive", and "level 3" takes "level 2 bay 9". That stops a blast only if such a device is not ready, and the answer then says to name the devices.
A place that shares nothing with the question ("the deeps"), or says in words that it goes on ("level 2 and below"), is still left out, and a GO lists it if it is not ready.

## A sign with no space before it

An independent tester of the fixes (a model) saw by reading that `RL-50 to +50` and `RL +50/-50` were left out of `RL 20`, and a unit test bore that out. A dash also counts as a sign after a stroke, or if `to` follows its number. That can only take more devices.
