"""An archive has retired its older segments. A device is mislaid, and is revoked with `--archive A --all`.

Its retired records must stay trusted too. If their shelf is not mounted, the command must say that it left them out.
With CONTROL=1, the segments are attached first.
"""

from pathlib import Path

from rig import Mine, confirmed, require, text
from rig.archives import CONTROL, command


def case(folder: Path) -> None:
    mine = Mine(folder, 6, voters=range(4))
    archive, shelf = folder / "all", folder / "shelf"
    mine.settle()
    old = [mine.stamp(4, f"old {turn}")[0] for turn in range(5)]
    mine.stamp(5, "old")
    mine.stop()
    text("collect", archive, mine.devices[4], mine.devices[5])
    text("segments", "retire", archive, confirmed(shelf), "--keep-days", 0)
    if CONTROL:
        text("segments", "attach", archive, shelf)
    covering = ("--mine", mine.authority, "--archive", archive, "--all")
    text("roster", "revoke", "post-4", *covering)
    shelf.rename(folder / "away")
    said = text("roster", "revoke", "post-5", *covering)
    require(CONTROL or "retired segments" in said, f"it passes over an absent shelf in silence: {said}")
    if not CONTROL:
        text("segments", "attach", archive, folder / "away")
    doubted = sum(command("verify", stamp.id, "--archive", archive, "--roster", mine.roster).returncode != 0
                  for stamp in old)
    require(not doubted, f"{doubted} of {len(old)} archived stamps are in doubt")
