# A bundle dropped the doubt that damage casts

Found by a tester (a model) that was given [the timeline's fix](timeline-gave-orders-after-damage.md) to break.

**How it showed.** An archive lost the file with a device's accusations. Its timeline put that device's false stamp in doubt, but a bundle of it gave the stamp a time and an order.

**Cause.** `LostFlags` went by the state of an archive's files, and an excerpt has none.

**Fix.** An excerpt goes by its root, and by the trails that it holds. The second verifier does the same. A lost file was already a finding there. A mended archive has only gaps, like one that was never damaged, and an excerpt shows only those near its span. So the manifest of a damaged archive now says from when each journal has a loss. Bundles of 0.7 and earlier are checked by their own rule.

**When the loss was.** Any loss in a neighbour's journal counted against stamps of any time. One that begins over 160 s after a stamp no longer does. One from before still must, as a flag lasts until it is cleared.

| idea | why not |
| --- | --- |
| Doubt at any gap in a journal that the excerpt shows | The bundle of an undamaged archive would differ from its timeline, and earlier gaps are not shown |
| A finding for every mended archive | A mending that lost nothing would change the root, and set a countersigned seal aside |

**Cost.** An excerpt's trails end a minute after its span, so it may doubt a stamp in the last 20 s that the archive can clear.

**Since then.** [A seal of 0.7](an-old-seal-of-a-damaged-archive-is-passed-over.md) is no longer passed over, and [mending](mending-ended-a-doubt.md) no longer ends the doubt.

**Tests.** `inquiry/bundle_of_a_damaged_archive_drops_a_doubt.py`, and `test_damage.py` for a mended archive and the time of a loss.
