# Checking a bundle by making it again

The second verifier works out every cell of a bundle again, and compares the texts.

## Problem

The bundle's verifier checked that each claim followed from the records. So any weaker claim passed, and so did any text that was no claim:
`could_be_first`, `basis`, a caution's words, the list of losses, the audit and the countersignature's date could all be edited.
The bundle also left notes out, so that it needed nobody's word. Over the first seconds of `examples/accident.toml` it listed 4 events where the
timeline listed 15, and named one as first that was 3.3 s too late.

## Options

| design | result |
| --- | --- |
| one more check for each edit that was found | the next column would be unchecked again |
| mark those parts as unchecked | honest, but a caution is the part that a forger most wants to change |
| work everything out again, and compare texts (chosen) | A test changes each of the 35 columns in turn, in the CSV and the page together, and all are refused. A new column fails until the verifier knows it |

The price is that the verifier must round, sort, give up and word things exactly as the C++ does, and must apply notes, which means reading trails.
The page's rows became the CSV's own cells, which removed a second format. 964 events take 1.7 s to check, or 2.5 s with notes.

Exact text depends on the writer's list of leap seconds, so the page states where that list ended.

What cannot be worked out from an excerpt is listed on the cover. A note can still be withheld, as no root covers it. Its stamps are then counted as
having no time, and the verdict says that they may have come first.

## What a second reader got past it

| edit | what the verifier said | cure |
| --- | --- | --- |
| add a note whose landmark is not in the sealed archive | VERIFIED, with stamps moved. A landmark that is a trail is its issuer's word, and could be signed months later | the proof is opened down to each landmark |
| add a note that `reconcile` had withheld | VERIFIED | accusations are checked whenever a note is used. That also retires a note that a later disk puts in doubt |
| strike a finding from the manifest before sealing | an honest `bundle` took that manifest, and hid the finding | a seal is used only if it owns up to what bears on the excerpt |
| add one made-up line to audit.txt | "true to its evidence", and any row could then be put in doubt | refused |

Putting the notes under the root was the first idea. But people seal first and reconcile later, and a root must not change. Holding each landmark as an entry
was the second, but an excerpt's logs have no gaps, and a landmark may be days away. Its digest in the proof costs about 50 bytes for each level of the tree.
