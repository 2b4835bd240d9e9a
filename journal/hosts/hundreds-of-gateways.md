# Hundreds of gateways

Gateways find each other from one address and tell each other their issuers, so 200 meet in 13 s.

## Problem

A mine of 20,000 devices has about 200 gateways. Four things grew too fast with that.

1. Each had to list every other's address.
2. A device that asked where its log was had its gateway ask all the others. Every answer came back over the air, even those that said "nothing".
   Past the size of a packet the rest were dropped, and the one that mattered could be among them. Any gateway's restart makes every device ask.
3. Each gateway checked its second copies by asking all the others about each log.
4. An advert on 802.15.4 named 12 silent devices, so 2,000 took nearly two hours. They went by number, so a gateway spent its turns on devices at the far end of the mine.

## Finding each other

A message's MAC is for one pair, so nothing can be sent to an address until its owner is known.

| option | result |
| --- | --- |
| try every gateway's key on each unknown address, as 0.4 did | cubic while gateways are unheard: 128,000 datagrams a second for 64 |
| addresses in the roster | not built: a new address would need the authority, and the roster goes to every battery device |
| addresses in authenticated messages | not built: the device's core would have to know of sockets, and a lying gateway could give false ones anyway |
| **plain questions with a nonce, whose answers are only hints** | all in the host. An address counts once a fresh message under its gateway's key comes from it |

Only a proven gateway is told addresses, so a stranger gets no more bytes than it sent. A hint is never a loopback, multicast or link-local address, unless its teller's is of that kind.
A lying gateway can still have each other one send two small datagrams a round, for each dark gateway, to an address of its choice.

The first design kept addresses in memory. That fails in the very accident that matters: a blackout that the one or two listed gateways do not survive. They are now saved.

From `bench/cable.py`, with real daemons on two busy cores, one run each:

| gateways | the last to start finds all, s | datagrams a second from each, with about 11 of its radio's | with half dark |
| --- | --- | --- | --- |
| 12 | 12.1 | 17 | 19 |
| 50 | 12.1 | 36 | 37 |
| 200 | 13.2 | 111 | 115 |

So each gateway's traffic grows in proportion, and **the sum still grows as the square**: 20,000 small datagrams a second at 200. Relaying health through a few hubs would make the count linear.
It was not built. Each gateway shows the whole mine, so the bytes would be the same, and a hub would be a master whose loss blinds the rest.

## Asking only those that may know

| option | against it |
| --- | --- |
| a home gateway for each issuer, by hash | the first archive is wherever the radio led, so it must still be found; and every log moves when gateways are added |
| ask the likeliest first, then all | a gateway cannot read statements that are made for a device, so it cannot tell when to stop |
| a Bloom filter of issuers in each message | a thousand vehicles fill it |
| **each tells the others its list of issuers** | chosen. The list only grows within a start, so one count says what a peer lacks |

A gateway that has yet to list its archive is asked about everything. An archive that has lost a log must still say so, as the device counts on it. So a peer's earlier lists are remembered, and the three next in line are always asked.
If the asker has restarted too, the device gets no word from that archive, and drops it as it does a dark one. Nothing is erased without a fresh yes, so a missed question costs only a spare copy.

Messages on the cable for one restart, in a simulated tunnel where every second device is a gateway:

| gateways | asking all | asking by the lists |
| --- | --- | --- |
| 30 | 13,949 | 1,601 |
| 60 | 56,699 | 3,263 |

Every device still asks after any gateway's restart. That is linear, and rationed.

## Silent devices

Devices are mostly enrolled in order along their tunnels, so an advert names runs: 2,000 in a row take 4 bytes. Where numbers are scattered, it names those nearest to its own devices first, as only they can have copies there,
and may take three frames for devices that it has never named. With 2,000 silent among 8,000 shuffled numbers, the 60 nearest are named within three rounds.
Letting every advert grow was rejected, as adverts also keep the routes, and a broadcast in pieces is more easily lost.

## The control room

From `bench_health`, for 20,000 surveyed devices of which 5,000 are silent, on one busy core: 0.30 s to read and judge, then 0.05 s for GO, 0.40 s for the JSON or 0.08 s for the metrics.
The daemon's own thread spends 6 ms on the reply. That is within a second, and [has since been cut](the-control-room.md#speed).
