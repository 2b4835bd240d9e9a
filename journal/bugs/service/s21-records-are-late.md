# S21: Records are late

Found by a reviewer of the records (a model).

## How it showed

On `gateways.toml`, 14% of stamps took over 120 s to reach an archive. On the sleeping radio at full load 28% did.

## Cause

Three rests, each meant for an overload, were taken at ordinary loads.

- On mains, bulk rested longer once one frame in seven failed. Relays in a row lose that many to each other alone, so one way carried 3.7 kB a second, on a radio of 125. That is ten stamps, and the mine's busiest device issues eleven.
- Among sleepers on one channel, bulk rested eight times its own air, though cells already space it out.
- A sender with one batch out rested for twice any slow round trip, so an entry could wait three of them.

## Fix

The longer rest on mains begins at seven failures in ten. Sleepers on one channel rest four times their air, unless most of their frames fail. A sender rests only for what a round trip takes beyond 30 s.

## What was tried

"A level" is 215 devices on mains with one gateway, 7 stamps a second and an outage of five minutes. Its figure is the share that took over 120 s, of the stamps whose 120 s did not touch the outage.
"Sleepers" is `records_are_prompt.toml`, and its figure is the share archived within 120 s. Each figure is one seed. All but the first row have the sender's shorter rest.

| change | a level, late | sleepers, in time |
| --- | --- | --- |
| none | 27%, 27% | 67%, 77%, 61%, 72% |
| the sender's rest alone | 25% | 99%, 88%, 99% |
| on mains, a quarter of the longer rest | 8.7% | |
| on mains, from 55% of failures | 1.4%, 0.9% | |
| **on mains, from 70%** | 0, 0.5% | |
| sleepers rest six times their air | | 100%, 99%, 98%, 97%, 100% |
| **four times** | | 100% on four seeds |

With four times even in a crowd, a burst of seven stamps a second left 8 unissued on one seed of eight. As it stands none is, and the slowest stamp of that burst reaches the archive in 358 to 546 s, against 682 to 814.

We guessed that far copies took the air. Without them sleepers had 82% in time, against 74%. Answers that wait 3 s for company gave 78%, and gathering entries for 50 s gave 72%.

## What is left

Among sleepers on sixteen channels, one tunnel carries about four stamps a second to a gateway, where eight are promised. So the busiest devices of `working-district.toml` fall behind: 69%, 77% and 83% of its stamps are in time.
In the small case, 51% and 69% are. A window of 16 batches, a round trip of 22 s before a sender slows down, and ignoring the relays' marks gave 41% to 75%, alone or together, so the limit is in the air and not in the sender.
Each entry would have to be smaller, or the gateway's last hops better used.

R5's rest of the uploads then made this worse, and its last fix made each entry smaller: on slow air the receipts follow later. The district has 94%, 92% and 82% of its records in time on seeds 701 to 703, against 76%, 70% and 62%.
The small case has 95% to 99% at its seven stamps a second, and misses its 97% on five seeds of six. At eight it has 82% to 100%. The air carries no more bytes than it did, so at such loads receipts wait until the load falls.

On `gateways.toml`, seed 701, with records before receipts, 1.05% of the stamps whose 120 s did not touch the outage were late, where under 1% is asked. None was before it, and 686 of the 694 were made in the two minutes after it.
Of those made in the outage, 70% were archived within 120 s of its end, 89% within 300 s and 96% within 600 s. The other 1,137 were of one device, which stamps 5.6 times a second. Nothing was tried for that.

## Test

`tests/bugs/records/records_are_prompt.toml`, `tests/bugs/host/a_busy_device_is_prompt.toml`. Open: `tests/bugs/host/a_busy_sleeper_is_prompt.toml`

## Cost

On `working-district.toml`, seeds 1 to 3, with the other fixes of the same day: in an archive within 120 s, 70%, 69% and 78% before, and 69%, 77% and 83% after. Stamps waited 965, 935 and 1,048 ms at p99 before,
and 993, 946 and 1,016 after. The median current stayed at 0.93 to 0.95 mA.

Stamps share the air with more bulk. On a level on mains, a blast's stamps waited 2.3 s at p99, against 1.7 s, and the busiest device's 141 ms against 102. All were issued, and half-widths moved by at most 3 us.
