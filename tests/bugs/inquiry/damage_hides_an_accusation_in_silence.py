"""A sealed archive loses the file that has the accusations of a device, whose false stamp is in a later file.

Right: `verify` and `compare` exit 1 or tell of the damage, and neither `compare` nor `timeline` gives an order.
With CONTROL=1 nothing is lost.
"""

from pathlib import Path

from _flagged_sensor import SENSOR, false_stamp
from rig import require, text
from rig.hosts import CONTROL, command
from rig.inquiry import timeline
from rig.surface import close_for_good


def case(folder: Path) -> None:
    mine, stamp = false_stamp(folder)
    archive = folder / "archive"
    text("collect", archive, *mine.devices[:SENSOR])
    text("collect", archive, mine.devices[SENSOR])
    close_for_good(archive)
    text("seal", archive)
    assert "flagged" in text("verify", stamp, "--archive", archive, code=1)
    if not CONTROL:
        min(archive.glob("segments/0*.db")).unlink()
    for words in (("compare", stamp, folder / "gas.record"), ("verify", stamp)):
        done = command(*words, "--archive", archive)
        said = done.stdout + done.stderr
        require(done.returncode == 1 or "damaged" in said or "gone" in said,
                f"a stamp that is 10 s out, and came after the gas, exits 0 from `{words[0]}`: {said}")
        require("came before" not in said, f"`{words[0]}` gives a false order: {said}")
    [row] = [each for each in timeline(archive)[0] if each["id"] == stamp]
    require(row["in_doubt"] == "1", f"`timeline` gives its false time and order: {row}")
