# O62: Sound devices are called dead when a cable comes back

Found by an independent tester of the clients (a model).

## How it showed

For 30 s after the cable was mended, each gateway called the devices that report to the other dead or cut off.

## Cause

A report went over the cable only in its first seconds. A gateway counted as in touch at once, so its devices were judged by news from before the outage.

## Fix

A gateway sends all its fresh reports again when another comes into touch, and shows that one as in touch only 4 s later.

## Test

`Gateway.OneThatComesBackIsInTouchOnlyOnceItsNewsIsIn`

## Cost

`gateway_out_of_touch` lasts up to 6 s longer.
