# One judgement of a stamp

The audit's pass over a log is the one judge of a stamp, and no command orders one that is in doubt.

**Status:** Partly replaced: [a lone accuser](surveyed-neighbourhoods.md) may give only a caution, and lateness has one [from 20 s](whose-word-an-order-is.md).

## Problem

A record that verifies can still be false: its issuer's crystal may have failed a moment before. In `just-before-a-flag.toml` a crystal runs
5,000 ppm slow and is flagged 2.5 s later. `compare` gave its stamps a wrong order as proven, and `audit` said SOUND with no caution, as it
looked only for flags that overlapped the stamp. Each command had its own idea of a bad stamp, and most had none.

## Choice

The audit's pass over one device's logs is the judge. It needs hashes, and a signature only before it accuses, so `timeline` and `compare` can
afford to run it: sealing 119,616 records, which runs it for every device, takes 5 s of CPU against 26 s for an audit. A stamp that a finding
names is in doubt, and the comparison of two stamps refuses it. The timeline's claims are built from that comparison alone.

## Options for whom to believe

| rule | result |
| --- | --- |
| two accusers, as the proof would ask | The disks nearest an accident are the ones that get buried, so one surviving accusation may be all there is |
| any one accuser or witness | In `unanchored-inquiry.toml` the liar's own claims contradict its sound neighbours' stamps, and put those in doubt |
| any one, unless two others had flagged it (chosen) | In both scenarios only the faulty devices are named: 56 of 8,530 stamps in the second |

A liar that nobody flags can still put its neighbours' stamps in doubt. That costs an order, and never gives a wrong one.

## Wrong guesses

- The window was at first the minute before a flag. A test against the lab's own list of faulty stamps then found one made after the flag had
  been cleared: a device counts as faulty for a minute after its fault. It is now a minute on both sides.
- A faulty stamp's own time says little about when it was made, so it cannot be all that is held against the flags. The first receipt dates it too.
- `verify` and `timeline` still disagreed after the first version, as `verify` added the neighbours' disputes by itself. The Python checker of
  bundles found that on its first run, by refusing row 852.

## "After row 45"

People read it as "after rows 1 to 45". Comparing all pairs is 5 billion comparisons for 100,000 events. Each row now starts from what a
proven predecessor was after, and from a running maximum of the mine-wide intervals, and compares onward from there for at most 512 rows.
Stopping early claims less. 119,616 events take 2 s, nearly all of it signatures.

The page first held a table row for each event. It now holds the rows as data, and draws 200: 21 MB that load in 0.4 s.

## How late is too late

A stamp made with `--at` ten seconds after its reading had a caution from `verify`, and none once an archive was given: the audit allows 60 s. In a
timeline it looked like any other.

| rule | result |
| --- | --- |
| a caution from 5 s everywhere | 53 of 55 sound stamps get one in `one-copy.toml`, and 91 of 222,763 in `field-accident.toml` |
| a caution from 60 s, and nothing below it | an issuer moves a stamp by 59 s unseen |
| the figure itself on every row, marked from 5 s, with the caution at 60 s (chosen) | no sound stamp in those two has a caution. A timeline must check the receipts' signatures too |

## The same in an excerpt

We assumed that an excerpt with every accusation in it would judge as its archive did. Holding bundles of 96 random mines against their archives
found one that did not: an accuser with no time of its own is placed by its last trail, which the excerpt had cut. An excerpt now leaves lone
accusers to the manifest.
