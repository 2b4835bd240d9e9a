# The floor of a stamp's bytes

A stamp's bytes on the air cannot be halved while its record comes back byte for byte: three quarters of them are signatures and digests. One range-coded stream took a third off the rest, which is 10 to 17% of the whole. A gateway now checks one signature for a run.

Figures are simulated. A *byte-hop* is a byte of a packet, with its header and route, handed to the radio once. Frames' own headers and repeats are not counted. `experiments/bytes` has the patch that counts.

## Where the bytes went

These are byte-hops for each stamp at `0b40bb83`, seed 1. The calm mine is the layout of `aftershocks.toml` with 14 stamps a second, and nothing failing.

| | calm | `small-dense` | `aftershocks`, 130 to 250 s | `gateway-tunnel` |
| --- | --- | --- | --- | --- |
| near copies | 340 | 391 | 253 | 281 |
| receipts | 161 | 163 | 86 | 133 |
| uploads | 709 | 1,099 | 138 | 933 |
| far copies | 0 | 224 | 963 | 155 |
| answers, questions and failures | 51 | 89 | 52 | 34 |
| health and journals | 26 | 15 | 11 | 56 |
| all | 1,288 | 1,982 | 1,504 | 1,592 |

And these are the bytes of one entry, before and after. Its stamps are 1.0, 1.1 and 2.2, and its batch has 2.5, 4.5 and 4.2 entries.

| | calm upload | dense upload | far copy in the aftershocks | can it shrink? |
| --- | --- | --- | --- | --- |
| the issuer's signature | 64 | 64 | 64 | no |
| digests | 33 | 36, 35 | 71, 74 | no |
| the holders' signatures, and their chains | 59, 59 | 54, 50 | 54, 50 | to 128 a batch |
| testimonies | 17, 13 | 17, 12 | 24, 16 | |
| counters and times | 8, 6 | 9, 9 | 18, 16 | |
| bearings and marks | 24, 17 | 34, 22 | 39, 31 | |
| the neighbours that they name | 12, 7 | 15, 12 | 14, 10 | |
| datums and their tags | 3, 2 | 22, 13 | 38, 34 | to about 115 a batch, where the receiver may lack it |
| link, log and checkpoint | 2, 1 | 10, 10 | 29, 27 | |
| packet header, seal and route | 7, 8 | 4, 4 | 5, 5 | |
| all | 231, 209 | 268, 232 | 358, 329 | |
| **floor**: the first two rows, and 128 a batch | 148 | 128 | 165 | |

So even free evidence, testimonies and headers would leave 46 to 64%. A near copy's floor is 97 of 162 bytes, and a receipt's 64 of 80. Headers and routes are 2 to 4% of a batch, and were left alone.

## Why the issuer's signature stays

Each entry's hash is in the next, so the last signature of a run proves every payload. The first plan was to send only that one. But a record is a COSE message that its client already holds, with its own signature, and only the issuer's key can make that again.

| option | why not |
| --- | --- |
| The archive keeps a proof by later entries | It is not the record that was issued, no COSE library verifies it, and it drags up to 15 payloads along. Emulated by size, with no datum either, it cured 11% of the aftershocks' late stamps and 13 to 52% of a dense level's |
| The signatures follow on spare air | No fewer bytes, and a fall meanwhile leaves a stamp that is called clear and cannot be given back |
| One-time keys that are disclosed later, so that the archive signs again | Anybody can then forge a record that verifies alone |
| Signatures that aggregate | Half-aggregation of Ed25519 and BLS cannot be undone. Schemes that can need pairings, and new keys |
| One receipt for an entry | A verdict needs a pair |
| Receipts follow later, in longer runs | The stamps whose holders are buried are the ones that an inquiry reads |

What does halve a stamp's bytes is sharing: more stamps in an entry, and more entries in a batch. A batch costs 200 bytes before its first entry, or 420 for a far holder.

## What was built

All of a batch is one stream of a binary range coder, whose odds and scales learn from each entry. A lone entry had about 60 flags of a whole bit each, and 45 numbers in codes that were tuned to one mine.

| change | bytes of an entry |
| --- | --- |
| the range coder, with bearings guessed from their middles, and baselines that stay | 7 to 12 |
| a datum as steps from the last, a line at a time | up to 12 |
| a holder rounds when it had the entry by up to 1 ms; testimonies guessed from the holder's last | 4 to 8 |
| the half-widths of named neighbours keep five binary digits | 3 to 5 |
| a holder extends the receipt that its issuer quotes, and not its own last. A request that was given up had broken the run | 4 to 11 in a crowd |
| a mark as steps | 3 in holdover |

They were built together. Each row is that field's share of the count, so it leaves out what a smaller batch does to the queues.

The two ends now share more state, and a lost batch spoils it as before: the receiver finds that no signature fits, says that it lacks something, and gets the batch afresh. The state of a failed batch is thrown away, so a forgery can cost a round trip and nothing else.

## One check for a run

A gateway checked each entry, at 20 ms, only to learn whether it had filled the gaps in rightly. Its archive then checked each again. A full batch kept its radio waiting for a third of a second.
For a sealed request it now checks the last of each run, and alarms, which are shown before they are archived. A wrong signature earlier in a run is dropped by the archive, whose answer then lacks that entry.
It comes again as the last of a run, fails, and its sender reads its own disk. The emulated archives checked nothing, and now check each entry, as the real one does.

Far holders still check each. Nothing stands behind them, and their senders are not proven.
