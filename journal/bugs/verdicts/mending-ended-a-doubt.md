# V2083: Mending or collecting an archive ended the doubt that its damage cast

Found by the fixer of [a bundle's doubt](a-bundle-dropped-the-doubt-of-damage.md). A tester (a model) then showed the same for `collect` and for `events`.

**How it showed.** An archive lost the file with a device's accusations, and its timeline doubted that device's stamp, which was 10 s out. After `segments mend`, or in a new archive that had collected it, the stamp had UTC and an order. `events` told its consumer that the doubt was cleared even before that.

**Cause.** The doubt went by the state of the files. Mending takes that away, and a journal that is lost to its end leaves no gap. The stream never asked.

**Fix.** The list of sources now says [what is owed](../../archive/what-a-mended-archive-is-owed.md), and the doubt lasts until that is read again. The stream's docket asks the same class as the timeline.

**What is left.** It had [holes](../../archive/what-a-mended-archive-is-owed.md#what-counts-as-payment), since mended. In a gateway's archive, a flag that was lost counts only up to 160 s past the mending, though it may have stood for longer (V3151).

A flag is logged once, and a gateway gets only parts of a journal, so the mended archive is the same whether or not it had one. Letting the debt run on for ever was built (`experiments/doubts/a-debt-never-ends.patch`), and passes `Tampering.DISABLED_AFlagThatAGatewayLost...`. But that test's archive is also a sound device's, so one bad sector would doubt every later stamp that no journal yet speaks for, as in any accident. It was undone. A fix needs devices to log a standing flag again.

**Tests.** `inquiry/mending_ends_the_doubt_of_damage.py`, `inquiry/gateways_mended_archive_ends_a_doubt.py`, `clients/collecting_a_damaged_archive_ends_its_doubt.py` and `clients/damage_makes_the_stream_clear_a_false_stamp.py`.
