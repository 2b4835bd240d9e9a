# S130: A false crowd, and a false gateway

Named as a risk by the author of [S94](s94-a-packed-room-is-unheard.md)'s fix, and shown in the simulator by a reviewer of it (both models).

## How it showed

A liar gives one turn in four to a beacon in another device's name. That needs no key and no more air. After two minutes its neighbours take their tunnel for a packed room, and stay so for an hour.
The table is of 65 sleepers on one channel. The liars also swallow votes.

| | before S94's fix | with it | now |
| --- | --- | --- | --- |
| seven liars: runs with holdover | 0 of 8 | 2 of 4, for 18 and 23% of the time | 0 of 6 |
| their stamps archived in 120 s | 0 to 5% | 41 to 57% | 58 to 82% |
| one liar that also poses as the gateway: archived in 120 s | 10 to 36% | 33 to 56% | 93 to 98% |

One liar alone caused no holdover, on four seeds. In a real crowd of 27 that was not packed, one that posed as the gateway kept 26 devices' reports from it.

## Cause

A crowd was whatever names had been heard within an hour. A packed room gives each vote to one carrier, and any crowd called a gateway on the strength of a beacon that nobody can check.

## Fix

In part. On one channel a room is packed only while its crowd is heard within one round, whenever the device listens throughout. A gateway is called only from a packed room, where relays had failed anyway.

It costs real rooms nothing that these seeds show.

| | before | after |
| --- | --- | --- |
| fifty, a stamp in 10 s, 12 seeds: archived in 120 s; tight after | 89%; 167 s | 90%; 175 s |
| sixty, idle, 10 seeds: runs with a time throughout | 9 | 9 |

Holding back only the rations and the votes, but still packing the beacons, also ended the holdover. But it left stamps unissued on three seeds of eight.

## What is left

- In a room that is really packed, a false gateway silenced 44 devices of 53. Before S94's fix, such a room was unheard with no liar at all.
  A gateway acknowledges no report, and its list of the missing names a device too seldom to steer by. Every other report could take the relays, but those are what such a room cannot afford. Neither was tried.
- A liar that sends dozens of beacons in the rounds in which its neighbours listen can still make them pack. That takes more frames than jamming their beacons.
- A false crowd still makes its neighbours choose six partners and insist less, which is why uploads stay slow beside seven liars. On two to seven channels it still packs their beacons. That was not measured.

## Test

`FalseCrowd.*` and `Throng.*`. Open: `FalseCrowd.DISABLED_AFalseGatewaySilencesNoPackedRoom`
