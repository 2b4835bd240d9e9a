"""A device stamps alone, and comes back on a recent image of its disk. The audit warns that stamps may be lost."""

import json
import shutil
import time
from pathlib import Path

from rig import BUILD, Mine, archived, require, run, text


def case(folder: Path) -> None:
    mine, image, archive = Mine(folder, 5, reach=4), folder / "image", folder / "archive"
    mine.settle()
    mine.stamp(4, "shift begins")
    image.mkdir()
    with mine.paused(4):
        for file in (*mine.devices[4].glob("store.db*"), mine.devices[4] / "newest-row"):
            shutil.copy(file, image)
    mine.stamp(4, "copied")
    mine.cut([4], range(4))
    mine.stamp(4, "roof fall")
    mine.stop(4)
    mine.wipe(4)
    shutil.copytree(image, mine.devices[4], dirs_exist_ok=True)
    mine.heal()
    mine.start(4)
    mine.settle()
    mine.stamp(4, "back")
    time.sleep(20)
    mine.stop()
    text("collect", archive, *mine.devices)
    assert set(archived(archive)) == {"shift begins", "copied", "back"}
    done = run(BUILD / "bin/meshtime", "--json", "timeline", archive, "--csv", folder / "rows.csv")
    require(json.loads(done.stdout)["missing"], f"a stamp is lost with no warning: {text('audit', archive)}")
