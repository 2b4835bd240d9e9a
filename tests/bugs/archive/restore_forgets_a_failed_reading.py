"""A mirror is backed up daily. Then a damaged disk is collected into it, and a sector of its file `sources` goes bad.

Right: the backup never had the line of that failed reading, so after the restore the audit still has a caution.
With CONTROL=1 nothing is damaged.
"""

import signal
import time
from pathlib import Path

from rig import require, text
from rig.archives import CONTROL, bad_sector, command, own_cache, pages_of_rows, timeline, uploaded, verdict
from rig.surface import mirror_once, one_gateway


def case(folder: Path) -> None:
    own_cache(folder)
    mine, archive, backup = one_gateway(folder), folder / "all", folder / "backup"
    uploaded(mine, "last week")
    for _ in range(14):
        mirror_once(mine, archive)
        text("collect", backup, archive)
        time.sleep(1.1)
    mine.stop(how=signal.SIGTERM)
    mine.start(2, 3, 4)
    [lost] = mine.stamp(3, "roof cracks")
    mine.stop(how=signal.SIGTERM)
    store = mine.devices[3] / "store.db"
    for page in pages_of_rows(store, bytes.fromhex(lost.id.split("-")[1])):
        bad_sector(store, page)
    command("collect", archive, mine.devices[3])
    assert "not read in full" in command("audit", archive).stdout and lost.id not in timeline(archive)[1]
    sources = archive / "sources"
    assert sources.stat().st_size <= 4096
    if not CONTROL:
        sources.write_bytes(bytes(sources.stat().st_size))
    command("collect", archive, backup)
    audit = command("audit", "--full", archive)
    require("unread" in audit.stdout, f"a stamp is lost on a disk that was not read in full: {verdict(audit)}")
