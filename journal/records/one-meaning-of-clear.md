# One meaning of clear

`assess` alone says what is clear, given the freshness that its user needs. Every word about a copy has a speaker and a date. No stored format changed, and devices of 0.7 ignore what was added to the radio.

## The problem

Four functions decided it: for the sender, for `status`, for a gateway's report and for `get`. False answers lay between them. Only archives' words were dated, and a vehicle's assurances had no speaker.

| user | archives | far holders | a vehicle's holders | distance by |
| --- | --- | --- | --- | --- |
| reports | 96 s | 3 minutes | 10 minutes | survey or lists |
| sending, and relieving holders | until refuted | until doubted | until refuted | survey, lists or the relays' reckoning |
| `get` | since the request | since the request | since the request | survey |

A lapse is reported, and sends nothing, for the reason that [the ledger](ledger.md) gives. Erasing already asks afresh, and takes only archives' proofs.

## How fresh a client's answer is

| option | verdict |
| --- | --- |
| A word serves for 2 s | A gateway that is killed still counts for the next `get`. |
| Each request has its own question | True, but reading 10,000 records out of a battery device would be 10,000 journeys to the gateway. |
| A ration of questions, and null past it | A loop over sound stamps would get null for most. |
| **Its own question, but a run of different stamps shares one for a second** | Kept. Asking after one stamp again is never part of a run. 300 stamps in a row cost under 60 messages. |

`wait_delivered` polls by `get`, up to 50 times a second, so it asks for an answer with no questions. That took version 5 of the local protocol. A daemon of 0.7 is asked again in version 3.

## Renewing a vehicle's assurances

| option | verdict |
| --- | --- |
| Hand a lapsed entry to new holders | A vehicle on a long road would copy its history for ever. Only the old ration does so. |
| Rounds alone | A gateway names a silent device ever more rarely, so a round says nothing to a vehicle that missed the last. They renew only a word of the last 96 s. |
| **Ask one holder each 4 s, oldest first, and let rounds spare most of that** | Kept. Three silences refute a holder. |

A vehicle listed only 32 holders, and could not have asked the rest. It now lists 128, as any device does. The list is long only while entries are in fewer than two archives.

## Cost

The median and p99 current of a tunnel of 36 sleepers on 16 channels, at 0.2 stamps a second, from 400 to 900 s, on seed 5, in mA:

| mine | before | after |
| --- | --- | --- |
| two gateways | 0.713, 1.044 | the same |
| one gateway | 0.751, 1.085 | 0.764, 1.086 |
| one gateway, two vehicles | 0.791, 0.996 | 0.807, 0.997 |
| no gateway, two vehicles | 0.723, 0.868 | 0.717, 0.891 |

With one gateway, the 2% is a battery's question to each far holder every two minutes, where it asked every fifteen.

On ten daemons of one busy host, a lone `get` took 5 to 8 ms, where one of 0.7 took 0.9. Five hundred in a row took 0.85 s, against 0.3. One of those issuers had a holder of 0.7, whose copies all counted.

## Checking it

With `load.audit_s`, the simulator asks each device for its stamps, and holds each count, each `clear` and each report against the disks: see `tests/bugs/records/audit_of_*.toml`. Asking in every scenario would have taken air, and moved every figure. The simulator has one archive, which is never restored, so `Clear.*` and `DrawnLosses` cover that.

With the fixes taken out again, the audits found 223 false `clear`s in the broken loop, and three false counts beside the liar. The audit of two heals did not show the echo, which only its unit test does.

## Still open

- **A far holder that turns liar** is believed about new batches until its next proof: about a minute on mains. One audit with four such liars found nine reports too low. `get` is not fooled. A proof of each batch would double the journeys.
- **Two copies after a restart at a tunnel's end** did not recur in 48 simulated restarts among sleepers at 15% loss, half of them on empty disks. Waiting longer for the neighbours that the disk names would put a survivor's stamps in doubt, so that was not built. The one sighting took a minute to meet a second neighbour, which is [S982](../../tests/bugs/open/S982.toml).
- **A mine just longer than a fall** still proves nothing. Coordinates could, but its roster has none. Dropping the margin where links are exactly regular would help only simulated mines. Neither was built.
