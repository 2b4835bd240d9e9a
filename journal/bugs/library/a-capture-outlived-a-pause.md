# A capture from after a pause was signed 20 s wrong

Found by an independent tester of the control room (a model).

## How it showed

A daemon was killed, its virtual machine was paused, and a program captured from the page that was still live. The next daemon had the right time, and signed that capture at ±170 us.

## Cause

The evidence that a daemon leaves was trusted as long as the host's clock had the same name.

## Fix

That evidence must also explain the present answer. If it does not, the clock has stood still, and earlier captures get no time.

## Test

`fleet/capture_after_a_pause_is_stamped_wrong.py`.

## Cost

Captures from before such a pause lose their time too, as nothing says on which side of it they lie. Until the new daemon has a time, it cannot tell.
