# Zones, in place of reading places

The authority signs each device's zones, and every doubt takes a device into a GO's question.

## Problem

`mine --place` guessed which devices a few words meant. Each round of rules found a wording that left a dead device out of a GO ([O90](../bugs/operating/o90-go-leaves-out-an-open-stretch.md)),
and each fix took more devices that were elsewhere ([O74](../bugs/operating/o74-a-place-takes-too-much.md)). `portal - level 5` and `pump - level 5` have one shape, and only one reaches level 3.
A device with no place was never taken.

## Choice

The authority signs the fact. Each doubt then goes towards taking a device:

| doubt | taken as | otherwise |
| --- | --- | --- |
| it has no zone | everywhere | an old roster would give GO for nobody |
| it is in `level-3`, and the blast in `level-3/east` | there | a vaguer entry would be a safer one |
| nobody is in the zone that is asked | bad input | a slip would ask only the devices with no zone |
| the roster has no zones at all | the whole mine | scripts from 0.4 would stop |
| it is parked, in that zone | NO GO | a controller that was forgotten would not stop a blast |
| it is parked, with no zone | nowhere | one spare on a shelf would stop every blast |

The 250 lines that read English are gone.

## What failed

Zones were first compared exactly, but for case and spacing, with a warning at enrolment for look-alikes. A tester (a model) put a dead device in `level 03`, and in `#N/A`,
as a failed lookup leaves it. Both got a GO for `level-3`. So only a zone's words and numbers count, and cells that name nothing are refused. That makes `RL-50` and `RL+50` one zone,
which can only give a NO GO that names its device. A misspelt word is still another zone: `roster show --zones` lists them with their counts.

A `/` still counted, so a dead device in `level 3 east` was left out of `level-3/east` and of `level-3`. Refusing equal words would miss `level 3 west` where no `level-3/west` is listed.
So any break between words may now be a `/`. The price is that `ramp-2` lies in `ramp`, if both are zones, which again can only give a NO GO.

Of 68 ways to save one spreadsheet, none was misread. But a file with decimal commas was refused at `12,125`, which may be twelve thousand. One cell such as `40,25` now settles that for the file.

## Test

`MineViewTest.GoHoldsExactlyWhenEveryDeviceThatMayBeInTheZoneIsReady`, and `tests/bugs/host/places_with_a_stretch.py` on daemons.
