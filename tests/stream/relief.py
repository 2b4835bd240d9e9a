"""A gateway gives up old records only if it is set to, and a mirror has just read them back."""

import json
import shutil
from pathlib import Path

from _surface import mirror_once, mirror_words
from rig import Mine, archived, ask, confirmed, eventually, require, run, status, text, until
from segments import spoil


def case(folder: Path) -> None:
    mine = Mine(folder, 5, reach=4, gateways=(0, 4))
    mine.settings[0]["gateway"]["keep_days"] = 0
    mine.settle()
    archive, short, whole = folder / "all", mine.archives[0], mine.archives[4]

    def relieve() -> str:
        return " ".join(json.loads(run(*mirror_words(mine, confirmed(archive)), "--relieve").stdout)["remarks"])

    mine.stamp(2, "old")
    until(lambda: all("old" in archived(each) for each in (short, whole)) and status(mine.devices[2])["backlog"] == 0,
          "the uploads")
    for each in (short, whole):
        text("segments", "mend", each)
    until(lambda: mirror_once(mine, archive)[0] == 0, "the mirror")
    require(not (short / "segments/released").exists(), "a plain mirror relieves a gateway")
    text("segments", "mend", archive)
    spoil(archive, 2)
    eventually(60, lambda: "no gateway.keep_days" in relieve() and "old" not in archived(short), "it keeps all")
    require("old" in archived(archive), "it was given up for a copy that had rotted")
    require("old" in archived(whole), "a gateway gave it up without being set to")
    require((word := short / "segments/confirmed").exists(), "devices may not erase what was retired")

    mine.stop(4)
    mine.stamp(2, "new")
    eventually(90, lambda: "new" in archived(short) and status(mine.devices[2])["backlog"] == 0, "the device owes more")
    require("old" not in archived(short) and "lost something" not in mine.log(0), "it is taken for lost")
    require(ask("audit", short)["faults"] == 0, "what is retired is a fault")
    word.unlink()
    shutil.rmtree(archive)
    require("this archive lacks" in relieve() and [*archived(archive)] == ["new"] and not word.exists(),
            "an empty mirror vouches for what was retired")
