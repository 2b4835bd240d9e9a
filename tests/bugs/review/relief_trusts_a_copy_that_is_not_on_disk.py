"""A surface archive is moved to a new ext4 disk with `mv`, and `mirror --relieve` is run on it. Then the power fails.

Right: relieving "first reads everything back from the copy that will remain" (docs/archive.md), so each stamp is
still in the gateway's archive or in that one. The cut is a copy of the disk's image.
With CONTROL=1 the operator runs `sync` first. HOW=collect frees the gateway with `collect --keep-days` instead.
"""

import os
from pathlib import Path

from rig import archived, ask, confirmed, must, require, run, text, until
from rig.outside import COMMAND, CONTROL, close_a_segment, mirror, one_gateway


def case(folder: Path) -> None:
    mine = one_gateway(folder, keep_days=0)
    labels = {f"reading {number}" for number in range(20)}
    mine.stamp(2, *labels)
    close_a_segment(mine, "last")
    must(*mirror(mine, folder / "old"))
    text("segments", "mend", folder / "old")
    assert labels <= set(archived(folder / "old"))

    image, disk, after = folder / "image", folder / "disk", folder / "after"
    for each in (disk, after):
        each.mkdir()
    must("truncate", "-s", "64M", image)
    must("mkfs.ext4", "-q", "-b", "4096", image)
    must("mount", "-o", "loop", image, disk)
    try:
        must("mv", folder / "old", disk / "archive")
        if CONTROL:
            must("sync", "--file-system", disk)
        if os.environ.get("HOW") == "collect":
            text("collect", confirmed(disk / "archive"), mine.archives[0], "--keep-days", 0)
        else:
            must(*mirror(mine, confirmed(disk / "archive"), "--relieve"))
        until(lambda: ask("segments", "list", mine.archives[0])["segments"][0]["state"] == "retired", "the relief")
        must("cp", image, folder / "cut")
        must("mount", "-o", "loop", folder / "cut", after)
        lost = labels - set(archived(after / "archive")) - set(archived(mine.archives[0]))
        sizes = [each.stat().st_size for each in after.glob("archive/segments/*.db")]
        kept = run(COMMAND, "timeline", after / "archive", "--roster", mine.roster, "--json").stdout
        lost = {label for label in lost if f'"{label}"' not in kept}
        require(not lost, f"{len(lost)} of {len(labels)} stamps are in neither archive; the segment has {sizes} bytes")
    finally:
        run("umount", disk, after)
