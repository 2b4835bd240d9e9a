# One map of the tunnels

Far holders are chosen and proven from one map, made of the survey or of neighbours' signed lists. With a refusal believed, that took the aftershocks' late stamps from 6,441 and 5,509 to 2,107 and 1,499, and unsurveyed junctions can now be proven.

## The problem

Five parts each knew something of where a copy lay: the ends of ways that relays had found, poles from the survey, walks, slopes and the order along the tunnels. Their conclusion was stored, and three rules took it back.

- Relays found a way 24 devices long, straight through the junctions where air is shortest. Far copies took 40% of all bytes × hops in `aftershocks.toml`, while its dead ends were quiet.
- With no survey, a junction ended every walk. Copies went round loops, and stayed there.
- A cross-cut was news that was told once, and a doubt that lasted until a restart.

## The design

`TunnelMap` gives distances in devices from links, as before. `Topology` asks it one question: which devices could one fall take together with this one? Everything else follows, and is worked out when it is needed. Only a vehicle stores a conclusion, as it cannot list all its holders.

A route costs its hops, plus a part of a hop for each link that a device on it has above those of a plain tunnel. A side tunnel comes to about two hops.

## With no survey

| option | outcome |
| --- | --- |
| fetch the map first, and delete the relays' own way | Not built. Among junctions a device needs about 40 answers of 1 kB over four hops, or some 200 s of its share of an accident's air |
| spread all lists in calm | Not built. About 18 kB a device, just when a new mine seeks its time |
| relays report their neighbours' lists unsigned | Not built. A fifth of the bytes, but one liar could lengthen a tunnel at will |
| **relays find the first way, and signed lists are fetched afterwards** | Built. A plain tunnel takes about eight answers of 800 bytes |

In `unsurveyed_loop_gets_clear.toml` no stamp is late now, on six seeds. It is not free: with `buried-gateway.toml` unsurveyed, and lists fetched as fast as they came, the median current over its 270 s was 2.09 and 2.02 mA, against 1.66 and 1.60, and 18 and 12 stamps were late, against 5 and 0. A battery now waits 4 s between fetches. At 15 s, proofs came too late for `Falls`.

A link needs the word of both ends, or one liar could put the whole mine within a fall. A list names its lost neighbours too, and a device keeps their last lists. Otherwise a ring that a fall has broken would look like a long tunnel.

## Wrong guesses

- **That a near holder could count as one end of the distance.** It saves a hop in five, and a trial had done so. But nothing checks that a neighbour keeps what it signs for. With five such liars among 40 devices, 13 to 26 reports a run hid an exposed stamp. A neighbour now only makes up for the map's doubt, once the issuer itself is 20 devices away. Late stamps there went from 57 to 1 in four runs.
- That a route which ends early always shows a fall. One dead device at its end looks the same, so a probe goes on past it. So does a route drawn on half a map.
- That half a map can refute a copy. At its edge devices seem nearer than they are, so a batch that had gone far enough was sent twice more.
- That a copy's way shows which side has been tried. Round a loop both sides end at one holder, whose copy names only the last, and a vehicle sent one batch back and forth ten times a second.
- That nothing need wake the sender. A conclusion that is derived can change with no message, as when a neighbour dies.

## How true the map is

In 60 drawn mines, no pair that the map puts beyond a fall is within one, and it proves over two thirds of those that are beyond (`lab/sweep/tunnel_map_test.cpp`). Its margin is 2 devices plus a quarter of the usual links, wherever tunnels branch.

In a room where all hear all, links show no order, so the roster's coordinates decide who is adjacent. With none, copies on 21 devices would do by counting, at ten times the air. That was not built.

## What is left

The code is no shorter: about 1,540 lines came, and 1,430 went. The relays' own way had to stay, beside the fetching of lists.

A cross-cut is saved by the devices at its ends. It is forgotten if one dies and the other loses its disk. An opening is repeated in the lists, so a device that was deaf to its news still learns of it. A vehicle proves nothing without a survey, and nor does a device in a crowd.

## What a room cost

The first map read the roster's links afresh at every step of a walk, and reading one device's links reads the list of each of its neighbours too. In a room of fifty that took 85% of the processor: two simulated minutes cost 442 s, against 24 before the map. No figure of a run showed it, as the simulator does not charge for such work. It was found because six tests of rooms never finished. The map now keeps the links of devices with over twenty, and the same run takes 21 s, with the same output.
