# Signatures or MACs on beacons

**Problem.** An idle device should use at most 0.15% of a core. It checks the signature of every beacon from about 8
neighbours, 1.76 a second each, and a profile put about half of its time in libsodium.

## Options

| option | outcome |
| --- | --- |
| Check every signature | The product |
| Keep the signature, and add MACs for the neighbours that seldom use the beacon as a witness | Built and measured: [experiments/beacon-auth](../experiments/beacon-auth) |
| MACs alone, with a signed summary now and then | Not built. A fix needs its witnesses' latest claims signed, so bounds would age by the gap between summaries |
| Skip most beacons from deeper neighbours | Not built. Echo tags would have to come from signatures, and the ensemble, flags and slots would all hear less |
| Wake once for a burst of beacons | Not built. A driver cannot tell a beacon from an urgent record frame without waking, unless they have separate sockets |

In the patch, each pair of neighbours gets a key by X25519 from their roster keys. An echo asks for a MAC unless its
subject was a witness in both of the last two rounds. MACs are 48 bits of SipHash, and fill a beacon up to 280 bytes. A signature is
checked when the MAC is missing or wrong, when the claim becomes a witness, and before a flag cites it. Evidence is unchanged.

## Figures

Against commit `d234c30`, or a slightly later one where several seeds are given. CPU is the median process of an idle `one-tunnel.toml`
from 30 s to 55 s, on a quiet 32-core AMD EPYC virtual machine, in three alternate runs with new seeds. It includes the emulated radio. The rest are from `sim`.

| figure | signatures | with MACs |
| --- | --- | --- |
| CPU, median and range | 0.300% (0.285 to 0.337) | 0.223% (0.215 to 0.237) |
| `reference.toml`: half-width p99 | 128.4 us | 127.8 us |
| `reference.toml`: time bytes a second | 476 | 522 |
| `like-chrony.toml`: half-width p99 | 64.9 us | 65.4 us |
| `lopsided.toml`: time bytes a second, seeds 2 to 9 | 511 to 517 | 549 to 554 |
| `congestion.toml`: half-width p99, saturation included | 959 us | 2,053 us |
| the same loads on all of one tunnel, median of 8 seeds | 554 us | 569 us |
| 4,100 devices with no anchor: seeds of 6 with all tight by 80 s | 3 | 0 |
| `sweep`, failures in 1,500 seeds; promises broken | 5; 0 | 4; 0 |

With MACs a device still checks 6.6 beacon signatures a second, counted at libsodium's entry. Its profile is then 36% kernel, 33% libsodium and 22% its
own code, with no function of its own above 1.5%. A round takes about ten wake-ups, of three or four system calls each.

After the cold-start row, the patch was changed to send no MACs in a device's first 30 s in a group. No figure above has that change.

## Why the product checks every signature

- MACs save a quarter of the CPU, and still miss 0.15% on that machine. They cost a tenth more bytes on the air, which a battery pays for too.
- A liar can put a good MAC on a bad signature. Its claim never reaches a fix, but the flag has no statement that a stranger could check.
- With the final patch, the regression test of sweep seed 205 fails: a clock that steps during a long pause slews for half an hour, with wide
  and right answers. The weakness is not the patch's. That mine, under 24 other seeds, ends wide 9 times without it and 8 times with it.

## Wrong guesses

- That there was needless work for each frame to remove. The outlook is not republished for a frame, and timers are set only when they change.
- That longer beacons would widen the everyday bound. The difference is under 1%.
