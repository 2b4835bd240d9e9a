# An archive is complete only up to signed heads

Each issuer signs the length of its log, and whatever may lie past that is named as an open tail.

This replaces `decision-unread-parts.md`.

## The problem

Version 0.4 tried to know that nothing was missing. It kept two lists of each volume's contents, worked out what each failed reading might have held, and took a log as whole
unless others ran on for three minutes. Each rule guessed between histories that look alike, and each had an exception left:

- A device that stamped alone and came back on a disk a minute old lost five stamps with no warning.
- A copy that was cut short left a fault that nothing could clear. A killed write let an older backup clear one.
- A bundle from one gateway of three had 4 of a tremor's 14 events, and said SOUND.
- A sound mine was at fault whenever a checkpoint overtook its entries.

## The rule

Only the issuer knows how long its log is, so it signs that. A *head* is a note in its journal: the number of entries, and whether the log has ended. Up to a head, each entry is here or named.
Past it is an *open tail*, up to the device's next start. No list, path or collector's clock decides anything, so the order of collection cannot matter.

| choice | reason |
| --- | --- |
| A note in the journal, not a new checkpoint | Journals are already signed, stored, uploaded, freed and sealed. A C2SP checkpoint has no date, and a log with no stamps has none |
| A head with every write of trails | With only closing and requested heads, a quiet device's tail in a gateway's archive would begin at its last stamp, months ago, and reach every span. It costs about 7 bytes and no signature |
| No hash in it | Links, receipts and checkpoints find a rewrite already, and it would be five times the size |
| A tail that cannot be dated reaches every span | That is true in all histories |
| The kept head is the last entry's own record | An unsigned count could be planted to make a lasting fault. A record cannot, and `collect` gets that stamp back from it |
| A failed reading is a caution | Whatever it cost is in a gap or a tail, so nothing depends on when the caution goes |

## Lost, or not here yet

The first plan was that a gap below any head is a fault. But uploads are out of order by design, each gateway has only parts of a log, and a collector reads one device
before the next. So once an archive has a running source, a missing entry is *awaited* unless its issuer's own disk was read past it. The verdict is then INCOMPLETE, as it is
for a gateway that was not read. A grace period would have been another three-minute rule: an overload has no limit.

At first any copy of a gateway's archive counted as read, and on 14 daemons a backup from 100 s before a span gave a plain VERIFIED. Its newest entry cannot date it, as a quiet gateway looks the same. So a gateway
notes the time in its archive every few seconds, and is missing for any span after that if the rest of the archive goes on. The note is unsigned: it only ever adds to the tails, which are signed.
A gateway that is dead looks like an old backup, until it is retired. Archives of 0.4 have no such note.

INCOMPLETE exits 0, as a gateway's own archive always is that in a mine with two, and its nightly audit is there to find damage. `sound` is false.

## What a closing head does not show

It ends one log. It cannot show that no later start followed, on a disk that was then lost or put back to an earlier state. So the time from there to the next known start is `past head`: listed by
any span that reaches it, and otherwise only summed up. It becomes an open tail if the device is not heard of again while the mine goes on stamping.

So is the time before its first known start. At first that was named only if others had been stamping for minutes, and the third seed of `tests/inquiry/test_heads.py` lost a whole start in that margin.
The margin now only chooses between the two kinds of finding.

An event that was captured before a collector came, and stamped after it left, is past the head too, though its time is not.
