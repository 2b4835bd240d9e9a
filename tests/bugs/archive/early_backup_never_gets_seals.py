"""The first backup is made before the first seal. Then the daily lines of docs/archive.md run for two days.

The backup must have the archive's seals. With CONTROL=1 there is no such early backup.
"""

from pathlib import Path

from rig import Mine, require, text, until
from rig.archives import CONTROL, GATEWAY, command, uploaded


def seals(archive: Path) -> set[str]:
    return {each.name for each in archive.glob("seals/*") if len(each.name) == 64}


def case(folder: Path) -> None:
    mine, archive, backup = Mine(folder, 4, gateways=[0]), folder / "srv", folder / "backup"
    mine.settings[0]["gateway"] |= {"listen": GATEWAY}
    mine.settle()

    def mirror(label: str) -> None:
        uploaded(mine, label)
        until(lambda: not command("mirror", archive, "--key", mine.collector, "--gateway", GATEWAY).returncode,
              "the mirror")

    mirror("first")
    if not CONTROL:
        text("collect", backup, archive)
    for day in range(2):
        mirror(f"day {day}")
        for words in (("seal", archive), ("audit", archive), ("collect", backup, archive), ("audit", backup)):
            text(*words)
    assert len(seals(archive)) == 2
    require(seals(backup) == seals(archive), f"all exit 0, but the backup has {len(seals(backup))} of 2 seals")
