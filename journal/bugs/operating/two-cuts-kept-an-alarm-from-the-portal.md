# Two cuts kept an alarm from the portal

Found by the model that made alarms cross one cut.

## How it showed

With the cable in three or more pieces, an alarm reached only two. One that was raised before a cut was noticed counted as delivered while the portal still lacked it.

## Cause

A device kept a way to only one other piece. And a gateway took another for connected on a word that was up to 10 s old.

## Fix

A device keeps and passes on the best way to each piece, and owes its alarms to each.

A gateway that takes an alarm probes all the others. If one does not answer in 0.8 s, its statements say how long that one has been silent. The device then calls the alarm delivered only once news of a cut has had time to come, and each piece that it knows has the alarm. The answers to other requests carry the same word, as any of them may be the first to list the alarm.

Waiting for news of a cut after every alarm needs no probe, but would delay them all. Probing with a request to the archive would let one stalled disk do the same.

## Test

`fleet/alarm_crosses_every_cut.py`.

## Cost

A gateway's death looks like a cut, so `delivered` is withheld for 16 to 60 s after one, by the mine's size. The alarm itself is shown as soon as before. Gateways of 0.5 answer no probe, and so can cause the same wait.

While the cable is in pieces, each device passes on up to seven adverts a round, and sends an alarm as many times. That limit protects the air of a large mine whose central switch has failed, and pieces beyond it get the alarm only when the cable is mended. A piece that lets its turn pass does not hold up `delivered`.
