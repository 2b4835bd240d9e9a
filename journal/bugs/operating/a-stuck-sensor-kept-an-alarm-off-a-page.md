# A stuck sensor kept another's alarm off a page

Found by an independent tester of the control room (a model).

## How it showed

Beside 200 alarms a second, a restarted gateway lacked gas alarms for over two minutes.

## Cause

Gateways sent what another lacked newest first, 48 datagrams a second.

## Fix

They send in the reverse of the order in which the board sheds, and each part of a list gets its best.

## Test

`fleet/stuck_sensor_keeps_an_alarm_off_a_page.py`.

## Cost

None.
