# Joining in one visit

A newcomer knocks until a sleeper's search hears it, which takes one visit and costs other devices nothing.

## Problem

Tried as a new user, a device took seven steps in two visits: one to fetch its key, and one to bring the roster. Doing it by radio has three difficulties.
A stranger has no roster, so it knows neither the round nor anybody's cells, and sleepers listen only there. Keys are free, so anything that holds strangers' keys can be filled.
And a roster of 20,000 is 13,000 small frames, under one signature at the end.

Only the chosen designs were built. The others' figures are worked out.

## Reaching a sleeper

| option | costs every device | first contact |
| --- | --- | --- |
| listen for 0.4 ms after each beacon | 3 uA for ever, and a knock then lands on the sweep's next beacon | a round |
| work out the cells from overheard beacons | nothing, but the newcomer needs the ratings, most of the MAC and the beacon's parser | a few rounds |
| **knock on each beacon channel once a round, until somebody searches** | nothing | 17 s with eight neighbours |

Sleepers already search for a round in 240, to find heals. Nobody needs a device to join in under a minute, so the third won, and a mine in which nobody knocks behaves exactly as before.
After that the roles turn round. The newcomer has nothing else to do, so it listens all the time on a channel that it names, and speaks only when spoken to. The sponsor alone then decides what is spent, and the MAC gained one call.
The price is 4.6 mA on a newcomer while it waits, which is half a percent of its battery for each day.

## Free keys

| option | why not |
| --- | --- |
| a queue, or a token bucket | whoever knocks fastest, or just as the token comes, takes every place |
| proof of work | a laptop does in a millisecond what takes the device a second |
| a secret for installers | on every device and in every pocket, it is no secret for long. It also costs a check for each knock |
| the gateway calls for one fingerprint | it is absolute, but needs a way back to each sponsor. Admitting the whole key does as much, with no code |
| **a lottery, and a share of the gateway's list for each sponsor** | |

What a stranger cannot make up is its place, and its air. A sponsor samples the knocks of each 5 s evenly, so a flood must outnumber the real knocks, and only matters within earshot.
Relays check a MAC at each hop, or a stranger could spend their rations in a neighbour's name. Admitted keys have their own draw. That needed a lookup cheap enough for every knock, so it compares keys in place: the old one made a vector for each device.

A fingerprint is of the key's digest, not its start. A knock proves no possession, so anybody could send a real key's start with another end.

## What is left

A false sponsor can be told only by its whole roster. The newcomer then passes over that key for as long as it takes all to hear, and drops one that is too slow. One with a new key each time can hold it for as long as it stays.
A tree of hashes in the founding list would let an offer prove membership, but existing mines have none, and whoever stands there could as well jam.

## Measured

`joining_test`: 802.15.4 sleepers, with admission as soon as the request is listed. Seconds from switching on.

| tunnel | seeds | listed | synchronized |
| --- | --- | --- | --- |
| 31 devices, 16 channels | 6 | 4 to 34 | 28 to 131 |
| one channel, 20% loss | 4 | 1 to 6 | 20 to 31 |
| 40 hops | 2 | 2 and 35 | 79 and 90 |
| a roster of 20,000 | 1 | 10 | 638 |
| beside 100 false knocks a second | 4 | 39 to 176 | 60 to 189 |
| beside a false sponsor | 4 | 1 to 12 | 15 to 21 |

Much of the time after admission is the wait for a second search. A sponsor could remember who knocked, and call when the update comes. That was left out, as nobody stands waiting by then.

On real daemons, a device with a roster of 20,000 ran 7 s after it was admitted.

## On a host

`meshtime join` could have opened the radio itself, but then the installer must stay until somebody at the surface admits the device. So it only writes the key and the authority, and the service asks.
By reading: a daemon refuses a feed that its roster gives it no role for. After a join that slip would have cost the second visit, so there it is a warning.
