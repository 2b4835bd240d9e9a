# R6: A destroyed far holder went unnoticed

Found by a reviewer of the records (a model).

## How it showed

A second fall, five minutes after the first, lost 241 old stamps.

## Cause

A far holder was asked each 30 to 60 minutes, and given up after six silences.

## Fix

One that holds entries which no archive has is asked each two minutes, and given up after four silences. Each question is about ten messages.

A battery asked only each 15 minutes at first. Asking each two took air from a busy gateway: `fall_near_a_busy_gateway.py` lost 8, 3, 0, 0 and 15 old stamps over
five seeds, against none. So a battery that hears a gateway still asks each 15, and at once if the gateway names that holder as missing. That lost 0, 0, 0, 2 and 0.

## Test

In `src/device/log`: `FarDebt.ADestroyedHolderIsReplacedWithinMinutes`, and `...OnABattery`.

## Cost

These are before and after, with other fixes of the same time in both radio and records. The district has gateways, and only two seeds were run.

| mine | seed | bytes a second that are not the time's | median current, mA | stamp wait, p99, ms |
| --- | --- | --- | --- | --- |
| 1,800 m of tunnel on batteries, with no gateway | 601 | 28, 37 | 0.71, 0.77 | 582, 781 |
| | 602 | 25, 34 | 0.70, 0.74 | 696, 847 |
| | 603 | 26, 34 | 0.70, 0.75 | 740, 856 |
| `working-district.toml` | 601 | 256, 253 | 0.93, 0.94 | 1,107, 1,018 |
| | 602 | 247, 244 | 0.92, 0.93 | 1,017, 970 |
