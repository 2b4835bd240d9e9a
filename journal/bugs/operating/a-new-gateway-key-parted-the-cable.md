# A gateway with a new key got no alarm from beyond a fall

Found by an independent tester of the control room (a model).

## How it showed

The radio was cut, the cable was sound, and the control room's gateway was replaced. A delivered alarm was not on its page after 120 s.

## Cause

The cable checks keys by the device's roster. So the update that names the new key could only pass once it had passed.

## Fix

`Introductions` offers that update, and those before it, to gateways that do not answer. Updates prove themselves, so they need no MAC. The far device takes none that reseats, begins an era or merges, as it may not hear the new voters.

Sending alarms and rosters with no MAC at all was weighed. An address that is not proven gets one datagram a round, and lifting that would let a stranger draw the cable to itself.

## Test

`fleet/rotated_gateway_hears_no_alarm.py`.

## Cost

A new kind of datagram, which 0.5 passes over. If a reseat, an era or a fork lies between the far side's roster and the new key, see [O740](o740-new-key-after-a-reseat.md).
