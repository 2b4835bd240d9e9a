"""A finished archive, which `collect` made of a gateway's, gets a bad sector. Its backup is collected into it.

That mends it, by the manual. Every record is back, so `audit` must say SOUND again.
With CONTROL=1 there is no bad sector.
"""

from pathlib import Path

from rig import Mine, must, require, text, until
from rig.archives import CONTROL, bad_sector, command, own_cache, pages_of_rows, timeline, uploaded, verdict


def case(folder: Path) -> None:
    own_cache(folder)
    mine, archive, backup = Mine(folder, 4, gateways=[0]), folder / "all", folder / "backup"
    mine.settle()
    issued = {mine.stamp(2, f"reading {each}")[0].id for each in range(100)}
    uploaded(mine, "the last")
    until(lambda: text("collect", archive, mine.archives[0]) and verdict(command("audit", archive)).startswith("SOUND"),
          "a sound archive")
    mine.stop()
    text("seal", archive)
    must("cp", "-a", archive, backup)

    if not CONTROL:
        segment = min((archive / "segments").glob("*.db"))
        bad_sector(segment, pages_of_rows(segment)[0])
    for _ in range(2):
        text("collect", archive, backup)
    assert issued <= timeline(archive)[1]
    audit = verdict(command("audit", archive))
    require(audit.startswith("SOUND"), f"every record is back, but the audit says {audit}")
