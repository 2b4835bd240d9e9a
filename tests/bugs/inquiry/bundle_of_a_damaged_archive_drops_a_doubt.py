"""An archive loses the file that has the accusations of a device, whose false stamp is in a later file.

`timeline` puts that stamp in doubt, and so must a bundle's. With CONTROL=1 nothing is lost.
"""

from pathlib import Path

from _flagged_sensor import SENSOR, false_stamp
from rig import require, rows, text
from rig.inquiry import CONTROL, meshtime_run, second_verifier, timeline
from rig.surface import close_for_good


def case(folder: Path) -> None:
    mine, stamp = false_stamp(folder)
    archive, bundle = folder / "archive", folder / "bundle"
    text("collect", archive, *mine.devices[:SENSOR])
    text("collect", archive, mine.devices[SENSOR])
    close_for_good(archive)
    if not CONTROL:
        min(archive.glob("segments/0*.db")).unlink()
    [row] = [each for each in timeline(archive)[0] if each["id"] == stamp]
    assert row["in_doubt"] == "1"
    meshtime_run("bundle", archive, "--out", bundle)
    [row] = [each for each in rows(bundle / "timeline.csv") if each["id"] == stamp]
    said = second_verifier(bundle)
    require(row["in_doubt"] == "1", f"the bundle has no doubt of it ({row['caution']!r}): {said}")
    require(said.startswith("VERIFIED"), f"the second verifier says: {said}")
