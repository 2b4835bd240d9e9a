"""Old segments are retired. A device is later mislaid, and revoked with a cover of all its records.

A bundle of a recent span, of which nothing is retired, must prove its covered stamp from the shelf. With that away,
it must exit 1, and `attach` must mend that. With CONTROL=1 nothing is retired.
"""

import csv
import time
from pathlib import Path

from rig import confirmed, require, text
from rig.archives import CONTROL, command, own_cache, timeline, uploaded
from rig.fleet import change
from rig.surface import mirror_once, one_gateway


def case(folder: Path) -> None:
    own_cache(folder)
    mine, archive, shelf = one_gateway(folder, 6), folder / "all", folder / "shelf"
    uploaded(mine, "last month")
    uploaded(mine, "last month too")
    assert mirror_once(mine, archive)[0] == 0
    text("segments", "mend", archive)
    if not CONTROL:
        text("segments", "retire", archive, confirmed(shelf), "--keep-days", 0)
    time.sleep(290)  # Retired times are kept by the minute, with margins.

    now = int(time.time())
    [blast] = mine.stamp(2, "blast")
    span = ["--from", f"@{now - 2}", "--to", f"@{now + 2}"]
    time.sleep(8)
    uploaded(mine, "later")
    assert mirror_once(mine, archive)[0] == 0
    change(mine, 0, "revoke", "post-2", "--archive", archive, "--all")
    time.sleep(2)
    assert mirror_once(mine, archive)[0] == 0
    text("verify", blast.id, "--archive", archive)
    assert timeline(archive, *span)[0] == 0

    def bundle(name: str) -> tuple[int, bool, str]:
        made = command("bundle", archive, *span, "--out", folder / name)
        [row] = csv.DictReader((folder / name / "timeline.csv").open())
        return made.returncode, row["in_doubt"] != "0", made.stderr

    require((made := bundle("first"))[:2] == (0, False), f"the covered stamp is in doubt: {made}")
    text("export", archive, blast.id, "--out", folder / "blast")
    require(command("verify", folder / "blast", "--roster", mine.roster).returncode == 0, "its export has no cover")
    if CONTROL:
        return
    elsewhere = shelf.rename(folder / "elsewhere")
    require((made := bundle("second"))[0] == 1 and "attached" in made[2], f"it does not say what it lacks: {made}")
    require(command("segments", "attach", archive, elsewhere, *span).returncode == 0, "`attach` brings nothing")
    require((made := bundle("third"))[:2] == (0, False), f"the covered stamp is still in doubt: {made}")
