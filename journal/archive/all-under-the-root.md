# All that a bundle shows is under its root

Findings are leaves under the seal's root, and both verifiers derive every other byte of a bundle.

## The problem

Version 0.4 put further findings in an excerpt's row `S 0`, which no root covers, so that seals of 0.3 could still be used under stricter rules.
The reasoning was that such findings "can only add warnings". That was wrong: a doubt takes an event out of the order. One added line moved the
first event of the guide's blast, and the bundle verified under the true key and root.

The two verifiers also looked at different things. The second passed 25 of 80 one-bit changes to an excerpt, of which `audit` faulted 12. It read no
checksum, and neither missed a checkpoint. `audit` could not read a bundle at all, so nothing saw an added page.

And the manifest, which every bundle carried, held the collector's paths and the findings about every device.

## What was chosen

1. **Findings are leaves.** Each device has a second tree, its *account*, with the same summaries as its items. An excerpt shows the statements that its
   selection needs, and proves that it left none out, by the code that does so for records. Sources are one digest.
2. **A summary says who needs it.** Trails and checkpoints were the maker's choice. Now a journal's entry is needed by any excerpt within a minute, and a
   checkpoint by those that hold an entry which it is the first to cover. So an excerpt no longer carries a log's 1,440 checkpoints a day.
3. **An entry's summary spans every try of its events.** That shows a retry key's other tries with no new field.
4. **Every other row is derived.** Each verifier works out the set of keys that an excerpt must have, and refuses any other.
5. **Every other byte is derived.** `audit` writes the pages again and compares them. They state the excerpt's SHA-256, so the verdict on a flipped bit does not depend on
   which unused bytes each SQLite happens to look at.

## Options that lost

These were reasoned through, not built.

| option | why not |
| --- | --- |
| Ignore `S 0` altogether | A bundle under a countersigned root of 0.3 would call a stamp sound that today's rules doubt. Every accusation is in the excerpt, so such a doubt can be checked instead |
| A new root that names the old | The reader has only the old root from anybody else, so the findings would be unpinned again |
| One digest for each device's findings | With all devices selected, as is usual, it shows years of findings |
| A digest for each finding, in a flat manifest | It grows with the archive's age, and tells how many there are |
| A sorted tree of retry keys | A second proof for each event, and 50 more bytes for each stamp in each seal |
| One verifier calls the other | They would no longer be two |

## What testing showed

`tests/inquiry/test_any_edit.py` edits a row of each table in five ways, mends the checksum and the pages' digest as a forger would, and asks both verifiers. On a bundle of 0.4 they
differed once: a flip in the manifest gives a sound excerpt of *another root*, which `audit` of the excerpt alone rightly passes unless it is given `--root`.

## Limits

- A maker chooses the span, the devices and the notes. Fewer notes give wider rows, never false ones.
- Hidden statements are not salted, and a branch that is cut off shows its hull. Somebody who guesses a whole line can confirm it.
- Under a root of 0.4 or earlier a checkpoint or trail can still be dropped, and the manifest is shown whole. Seal again to hide it.
- `audit` cannot write the pages of an earlier release, and sends such a bundle to the second verifier.
