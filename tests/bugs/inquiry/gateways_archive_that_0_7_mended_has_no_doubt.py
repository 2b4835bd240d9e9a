"""Under 0.7, a gateway's own archive and its mirror each lose a file, and are mended with the gateway stopped.

Right (docs/formats-inquiry.md, Findings): a stamp that no neighbour's journal speaks for is in doubt, as it is if this
release mends them. A backup ends that, and so does the mirror's next reading.
"""

import json
import shutil
import time
from pathlib import Path

from rig import BUILD, archived, eventually, require, run, text, until
from rig.inquiry import meshtime_run, second_verifier, timeline
from rig.old_release import released, use
from rig.surface import close_for_good, mirror_words, one_gateway


def case(folder: Path) -> None:
    use(old := released("0.7"))
    mine = one_gateway(folder)
    shutil.copy(mine.roster, mine.collector)
    own, mirror, backup = mine.archives[0], folder / "mirror", folder / "backup"

    def stamp(label: str) -> None:
        mine.stamp(3, label)
        until(lambda: label in archived(own), "the stamp")
        noted = (own / "reached").read_text().split()[1]
        until(lambda: (own / "reached").read_text().split()[1:2] not in ([], [noted]), "a later note")
        until(lambda: run(old / "bin/meshtime", *mirror_words(mine, mirror)[1:]) and label in archived(mirror),
              "the mirror")

    def expect(doubt: bool, where: Path, what: str) -> None:
        row = timeline(where)[0][-1]
        require(("may be missing" in row["caution"], row["in_doubt"]) == (doubt, str(int(doubt))), f"{what}: {row}")

    until((own / "reached").exists, "a note")
    stamp("gas")
    mine.stop(0)
    for each in (own, mirror):
        close_for_good(each)
    lost = [file for each in (own, mirror) for file in each.glob("segments/0*.db")]
    mine.start(0)
    stamp("all clear")
    mine.stop()
    text("collect", backup, own)
    for each in lost:
        each.unlink()
    for each in (own, mirror):
        run(old / "bin/meshtime", "segments", "mend", each)
    root = json.loads(run(old / "bin/meshtime", "--json", "seal", own).stdout)["root"]

    use(BUILD)
    expect(True, own, "the gateway's archive")
    expect(True, mirror, "the mirror")
    require(root in meshtime_run("audit", own, "--root", root).stdout, "the archive no longer bears out its seal")
    meshtime_run("bundle", own, "--out", folder / "bundle")
    expect(True, folder / "bundle/excerpt", "its bundle")
    require(second_verifier(folder / "bundle").startswith("VERIFIED"), second_verifier(folder / "bundle"))
    meshtime_run("collect", folder / "new", own)
    expect(True, folder / "new", "collected into a new archive")
    meshtime_run("collect", own, backup)
    expect(False, own, "restored")
    mine.start(*range(5))

    def is_read_again() -> bool:
        time.sleep(1)
        run(*mirror_words(mine, mirror))
        return timeline(mirror)[0][-1]["in_doubt"] == "0"

    eventually(180, is_read_again, "the mirror keeps its doubt")
    expect(False, own, "restored, and running again")
