"""A gateway's own archive loses a file with its list, so nothing says whose accusations that had.

Right: a later stamp that no neighbour's journal speaks for is in doubt for every reader, through mending and
collecting, until a backup that goes as far has come back. That backup never has the doubt.
"""

import shutil
import time
from pathlib import Path

from rig import archived, require, text, until
from rig.inquiry import meshtime_run, second_verifier, timeline
from rig.surface import close_for_good, events, one_gateway


def case(folder: Path) -> None:
    mine = one_gateway(folder)
    archive, early, backup = mine.archives[0], folder / "early", folder / "backup"
    mine.stamp(3, "gas")
    until(lambda: "gas" in archived(archive), "the first stamp")
    mine.stop(0)
    close_for_good(archive)
    text("collect", early, archive)
    lost = list(archive.glob("segments/0*.db")) + list(archive.glob("segments/0*.list"))
    noted = (archive / "reached").read_text().split()[1]
    mine.start(0)
    mine.stamp(3, "all clear")
    until(lambda: "all clear" in archived(archive), "the second stamp")
    until(lambda: (archive / "reached").read_text().split()[1] != noted, "a later note")
    time.sleep(2)
    mine.stop()
    text("collect", backup, archive)

    def expect(doubt: bool, where: Path, what: str) -> None:
        row = timeline(where)[0][-1]
        [line] = [each for each in events(where)[1] if each["id"] == row["id"]]
        require((row["in_doubt"], line["in_doubt"]) == (str(int(doubt)), doubt), f"{what}: {row} and {line}")

    expect(False, archive, "before the loss")
    for each in lost:
        each.unlink()
    expect(True, archive, "after the loss")
    meshtime_run("segments", "mend", archive)
    expect(True, archive, "mended")
    meshtime_run("bundle", archive, "--out", folder / "bundle")
    require("a flag on its issuer may be missing" in (folder / "bundle/timeline.csv").read_text()
            and second_verifier(folder / "bundle").startswith("VERIFIED"), "its bundle differs")
    meshtime_run("collect", folder / "new", archive)
    expect(True, folder / "new", "collected into a new archive")
    shutil.copytree(backup, folder / "later backup")
    for _ in range(2):
        meshtime_run("collect", folder / "later backup", archive)
        expect(False, folder / "later backup", "a backup that has it all")
    meshtime_run("collect", archive, early)
    expect(True, archive, "with a backup that ends too soon")
    require(events(archive)[0] == 1, "`events` says that nothing is lost")
    meshtime_run("collect", archive, backup)
    expect(False, archive, "restored")
