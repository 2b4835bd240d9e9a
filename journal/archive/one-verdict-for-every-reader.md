# The stream gives the timeline's verdicts

`events` now asks the class that `timeline` asks, for each line's name, caution and doubt, and tells of later doubts by default. A follower still hands over a new event without waiting for the archive to be judged.

**Status:** Stands, but [what a consumer was told is now one state](what-a-consumer-was-told.md).

## The problem

The stream checked each record alone. It gave a stamp that was 10 s out as sound, from an archive that held six accusations of its issuer. After two devices swapped names, it put one's stamp under the other's. Doubts were news for whoever asked, and the MQTT bridge did not.

## When a line is judged

Only the last was built.

| option | against it |
| --- | --- |
| judge the archive for each batch | A small archive is read whole by each judgement, so an alarm would wait for seconds, where it takes about 20 ms |
| keep a judge open | It holds the catalogue's lock and the archive's files, so a slow consumer would stop every other command |
| judge at once only for a device that was ever accused | One liar could slow the stream for good |
| **keep what the last judgement found, as plain data** | A line that is newer has only its own record and the flags known so far. It says so in `judged`, and any doubt follows |

## Telling a consumer of 0.6

Such a consumer may take every line for an event, and save each cursor.

| option | against it |
| --- | --- |
| a warning on standard error | No program acts on it |
| the short lines of `--news` | They lack `name` and `data`, so the manual's own example would crash |
| doubts as a field of the next event | There may be no next event |
| a whole line under the event's id, with no data and not urgent | Built first. A tester's (a model's) consumer with the id as its primary key died on it at every start, and got no later alarm |
| **the same, with an id of its own** | Whoever counts lines, and not events, counts it |

With `--news`, every doubt that stands is told at each start. As a default, a program that polls until nothing is new would never stop. Doubts have no place in the order of arrival, so the cursor carries the exclusive or of hashes of the ids that were told.
If that equals the sum of those that stand, or of the first few, only the rest are told, and otherwise all are. Without the first few, a consumer of ten lines a run got the same ten for ever. A mine with no doubts has the cursors of 0.6. A doubt that ends while the consumer is away is not taken back, which errs on the safe side.

## Other verdicts that rested on a missing fact

| what was missing | was | is |
| --- | --- | --- |
| any sign that a device ran on after its last stamps | A caution only if the start was proven cut short, and no holder had the stamp within 20 ms. A buried device gave no such proof, and a step of 5 ms passed | A caution until later evidence comes. A neighbour's trail counts |
| journals, after damage | `compare` gave an order, with a caution | No order, unless one neighbour's journal is whole for that minute |
| a survey | Any two devices could make up a link, and a tight gap | No gap with trails |
| the clearing of a flag | The second verifier passed over the flag | A caution |
| the entry of a receipt | A gateway kept the receipt, against the issuer's room | It is dropped, as receipts only ever travel with their entry. That needs no account for each signer |

To caution every stamp with nothing after it would mark nearly each line of a live stream, and teach readers to ignore cautions. So a stamp at the archive's very end is spared until any device's record is 5.5 s later.
Journals reach a gateway 8 to 30 minutes late, so a tester (a model) found each quiet sensor's newest stamp cautioned there. The archive cannot tell it from a buried one. I built three minutes of grace, and took them out: they left a buried device's stamp sound, for good if the gateway died meanwhile, and a quiet one's was still cautioned afterwards. A signed word from the device a few seconds after its last stamp would, at the cost of a message for each lone stamp. It was not built.
Seals of 0.6 lack the new finding. Passing over them would cost an excerpt its countersigned root, so the finding goes beside the root. Whoever cuts the excerpt could leave it out there.

`timeline` on a damaged archive still gives orders, and exits 1 with the damage named. It would have to doubt every stamp in an archive that has no trails.
