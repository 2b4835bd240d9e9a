"""An archive is lost, and its mirror starts again before the backup is collected into it, as docs/archive.md allows.

The archive must get its seals back, and the backup later ones. With CONTROL=1 the restore comes before the mirror.
"""

import shutil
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

    def day(label: str) -> None:
        mirror(label)
        for words in (("seal", archive), ("audit", archive), ("collect", backup, archive), ("audit", backup)):
            text(*words)

    day("first")
    old = seals(backup)
    assert old
    shutil.rmtree(archive)
    if not CONTROL:
        mirror("meanwhile")
    text("collect", archive, backup)
    text("audit", "--full", archive)
    day("next")
    require(old <= seals(archive) <= seals(backup),
            f"all exit 0, but the archive lacks {len(old - seals(archive))} old seals, "
            f"and the backup {len(seals(archive) - seals(backup))} new ones")
