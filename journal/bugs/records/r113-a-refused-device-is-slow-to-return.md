# R113: A refused device is slow to return

Found by an independent tester of earlier fixes (a model).

## How it showed

A gateway refused a device for some minutes, and then got more room. That device's stamps took another 129 to 181 s to reach it, in three runs of five.

## Cause

Each refusal made the log rest for longer, up to 300 s. The gateway's word that its archive had changed did not end that.

## Fix

A review ends the rest.

## Test

In `src/device/log`: `Upload.ADeviceThatWasRefusedForLongIsPromptOnceTheArchiveHasRoom`.
