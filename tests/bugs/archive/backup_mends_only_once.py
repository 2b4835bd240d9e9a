"""A large archive gets a bad sector, and is mended from its backup. Later it gets another, which `audit` names.

Collecting the backup must mend that one too. With CONTROL=1 the first never happened.
"""

from pathlib import Path

from rig import Mine, ask, must, require, text
from rig.archives import CONTROL, bad_sector, command, grow_to, own_cache, pages_of_rows, uploaded, verdict


def case(folder: Path) -> None:
    own_cache(folder)
    mine = Mine(folder, 6, gateways=[0], disks_mb=dict.fromkeys(range(6), 600))
    archive, backup = folder / "all", folder / "backup"
    mine.settle()
    grow_to(mine, 100_000)
    uploaded(mine, "the last")
    mine.stop()
    text("collect", archive, mine.archives[0])
    text("seal", archive)
    must("cp", "-a", archive, backup)
    first, second = sorted((archive / "segments").glob("*.db"))[:2]
    if not CONTROL:
        bad_sector(first, pages_of_rows(first)[9])
        text("segments", "mend", archive)
        assert ask("collect", archive, backup)["new_records"] > 0
    text("audit", archive)

    bad_sector(second, pages_of_rows(second)[9])
    text("audit", archive, code=1)
    taken = ask("collect", archive, backup)
    audit = command("audit", archive)
    require(audit.returncode == 0,
            f"`collect` exits 0 with {taken['new_records']} new records, and then: {verdict(audit)}")
