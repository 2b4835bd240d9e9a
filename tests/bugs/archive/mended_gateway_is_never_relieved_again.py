"""A gateway mends a bad sector, and its devices send those stamps again.
`collect --keep-days` then retires the segment.

Nothing is lost, so the later nightly runs must exit 0, and go on relieving it. With CONTROL=1 there is no bad sector.
"""

from pathlib import Path

from rig import Mine, confirmed, require, text, until
from rig.archives import CONTROL, bad_sector, command, own_cache, pages_of_rows, states, timeline, uploaded


def case(folder: Path) -> None:
    own_cache(folder)
    mine, archive = Mine(folder, 4, gateways=[0]), folder / "all"
    kept = mine.archives[0]
    mine.settle()
    issued = {mine.stamp(2, f"reading {each}")[0].id for each in range(100)}
    uploaded(mine, "the last")
    text("segments", "mend", kept)
    if not CONTROL:
        [segment] = (kept / "segments").glob("*.db")
        bad_sector(segment, pages_of_rows(segment)[0])
        until(lambda: not segment.exists() and issued <= timeline(kept)[1], "the gateway to mend its archive")
    text("collect", confirmed(archive), kept, "--keep-days", 0)
    assert issued <= timeline(archive)[1]

    for night in range(3):
        uploaded(mine, f"night {night}")
        text("segments", "mend", kept)
        done = command("collect", confirmed(archive), kept, "--keep-days", 0)
    require(done.returncode == 0 and "here" not in states(kept),
            f"three nights later, the gateway's segments are {states(kept)}: exit {done.returncode}, "
            f"{done.stderr.strip()}")
