# Relays that never make each other wait

A full relay now turns a request back, where it used to refuse its neighbour's frames. That ended a deadlock at falls, and took a buried gateway's late stamps from 822, 743 and 32 to 94, 24 and 24.

## The problem

A relay with five messages queued for a gateway had its radio refuse that class, so that a backlog stayed at its source. That is safe while all flows one way. At the face of a fall, uploads go sideways and back, so two full relays each waited for the other. Far copies share the class, and waited too. In one run of `district-accident.toml`, 15 relays each held a message for 40 to 96 s, and 1,137 stamps were late.

## What was tried

These are late stamps in `buried-gateway.toml`, on seeds 11 to 13. A seed moves by a factor of several with any change.

| | late |
| --- | --- |
| 0.6 | 822, 743, 32 |
| no refusals, and a relay that hears nobody nearer the gateway fails an upload at once | 9, 69, 0 |
| **the same, but it may first take one step sideways** | 94, 24, 24 |
| with a refusal believed, and [routes from the map](one-map-of-the-tunnels.md) | 0, 0 |

The second row was wrong. A device that had lost only its own link to a gateway, with a neighbour beside it that had one, called the way shut. One step sideways tells that from a fall, and the neighbour then fails the request at once.

A queue is still bounded, at 96 kB a class and half of that for one neighbour. Marks slow the senders long before that.

A gateway also tells of a lost cable at once, where it waited up to 20 s. It shares one extra round in two minutes with the news of a cut cable, as relays allow no more. That was not measured by itself.
