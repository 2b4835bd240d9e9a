"""An archive loses a file. It and its backup, which has everything, are collected into a new archive by one command.

Right (docs/formats-inquiry.md, Findings): collecting a backup ends the doubt of damage.
With CONTROL=1 each has a command of its own.
"""

import signal
from pathlib import Path

from rig import Mine, require, text
from rig.archives import CONTROL, command, own_cache, verdict
from rig.inquiry import collected, timeline
from rig.surface import close_for_good


def case(folder: Path) -> None:
    own_cache(folder)
    mine, backup, new = Mine(folder, 4), folder / "backup", folder / "new"
    mine.settle()
    mine.stamp(1, "gas")
    archive = collected(mine, signal.SIGTERM)
    close_for_good(archive)
    text("collect", backup, archive)
    assert timeline(backup)[0][0]["in_doubt"] == "0"
    min(archive.glob("segments/0*.db")).unlink()
    for sources in ([archive], [backup]) if CONTROL else ([archive, backup],):
        command("collect", new, *sources)
    [row] = timeline(new)[0]
    require(row["in_doubt"] == "0", f"the new archive has the whole backup, and doubts its stamp: {row['caution']}. "
                                    f"The audit says {verdict(command('audit', new))}")
