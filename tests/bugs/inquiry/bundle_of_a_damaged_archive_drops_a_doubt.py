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
    archive = folder / "archive"
    text("collect", archive, *mine.devices[:SENSOR])
    text("collect", archive, mine.devices[SENSOR])
    close_for_good(archive)
    if not CONTROL:
        min(archive.glob("segments/0*.db")).unlink()
    for state in ("damaged", "mended"):
        [row] = [each for each in timeline(archive)[0] if each["id"] == stamp]
        print(state, row["in_doubt"], row["caution"])
        assert row["in_doubt"] == "1" or state == "mended"
        check_bundle(archive, folder / state)
        meshtime_run("segments", "mend", archive)


def check_bundle(archive: Path, bundle: Path) -> None:
    def verdicts(table: list[dict[str, str]]) -> dict[str, tuple[str, str]]:
        return {each["id"]: (each["in_doubt"], each["caution"]) for each in table}

    meshtime_run("bundle", archive, "--out", bundle)
    stated, due = verdicts(rows(bundle / "timeline.csv")), verdicts(timeline(archive)[0])
    require(stated == due, f"the bundle has {stated}, and its archive {due}")
    said = second_verifier(bundle)
    require(said.startswith("VERIFIED"), f"the second verifier says: {said}")
