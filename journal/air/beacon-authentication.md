# How a beacon is authenticated

A MAC for each neighbour replaces the signature, so a beacon fits one frame: 92 µs and 1.07 mA, against 163 and 1.51.

## Problem

A signed beacon was about 270 bytes: three frames on 802.15.4, and 20 ms of checking for each of eight neighbours. On `field.toml`
the mine was 25.8 ms wide at p99, 7% of answers were tight, and cryptography alone drew 0.33 mA.

It was also unsafe. An echo named a beacon by a hash of its boot and sequence, which anybody could work out in advance. A liar sent
its own beacon under that name, a little early. Neighbours echoed it, and the victim took the echo for its real beacon: wrong by 92 µs
while it stated 12.

## Options

Seed 1 at commit `3687eb7`, in the simulator. The patch is in [experiments/radio](../../experiments/radio).

| on `field-tunnel.toml` | half-width, p99 | current, median | of that, cryptography | 99% tight after |
| --- | --- | --- | --- | --- |
| the signed beacon of 0.1.0, which never sleeps | 22,782 µs | 5.17 mA | 0.33 | never |
| the compact beacon with one signature, in two frames | 163 µs | 1.51 mA | 0.45 | 188 s |
| the compact beacon with a MAC for each neighbour (chosen) | 92 µs | 1.07 mA | 0.05 | 89 s |

On the comb, a route of 53 hops with all its junctions, the signed variant never became tight, and half its answers' group intervals were over
152 µs, against 89. Two frames halve the rounds that the budget allows, and lose twice as many beacons.

Two more were not built:

- **A hash chain whose keys are shown later** needs one MAC for all receivers. But a claim cannot be passed on until its key comes, a round
  later at every hop. At 9 µs a round and 53 hops, that is 480 µs. Showing the key in a second frame costs what the signature does.
- **MACs beside the signature** were tried earlier, to save CPU ([experiments/beacon-auth](../../experiments/beacon-auth)). They saved a quarter and made the beacon longer.

The price of MACs is that a beacon proves nothing to a stranger. Records therefore rest on neighbours' signed receipts. The median idle process
fell from 0.30% of a core to 0.11% (`one-tunnel.toml`, 161 processes, beside other work, before the groups were rewritten).

## Fitting 116 bytes

An echo with its MAC is 63 bits, so eight take more than half the frame. The rest is sent as low bits.

- The first plan was for receivers to guess and, on failure, ask for more. It is simpler for each echo to say which beacon its sender last opened.
  The writer then works out how many bits would do for any beacon since, and no guess fails.
- The one true guess left is an echo's time, which the echoer cannot check. It failed on 1,000 of 1,280 links in the first ten seconds, because
  the guess left out that a frame's delay depends on its length.
- A hint of 4 bits would have been enough to find one's echo, but then MACs fail every second by chance, and a forger's tries cannot be counted. With a tag that the
  sender keeps unique, any failure is suspect. Refusing all tries after a few would let a liar cut a link, so the link moves to long MACs instead.
- At a junction with 15 neighbours, links lapse and must be introduced again. Both ends backed off to one try in 16 beacons, while an answer counts only for 6 rounds, so a pair could miss each other for good.
  Now an introduction that opens is answered at once. On the looped junction of sweep seed 301143, the share of links in use rose from 73% to 83%, and 5 seeds of 12 mended, not 3. That mine is still too dense for the frames.
- Sending only the payload bytes that changed added half an echo.

## What else a liar could try

- **An early first fragment.** The start of a beacon is predictable, and the checksum that joins fragments can be steered by changing other
  devices' MACs. So a beacon that arrives in fragments counts only if it starts with a nonce.
- **Forgeries as jamming.** A device must sometimes echo a beacon that had no MAC for it. If it echoed a forgery, its own beacon would not open at the
  victim. So after one conflict it echoes only what it has authenticated. Before the first handshake it picks among the rivals at random.
- **Relaying.** Refusing links that are slower than two frames was considered, and is needless. A liar can relay only devices that it hears. Those are in its own
  neighbourhood, so they are sound while it lies, and a delay only loosens a bound. Two members of a datum that met through a fixed liar still share a
  neighbourhood, the liar's. A relayed device can be cut off at will, so it must not be counted on to hold copies.
