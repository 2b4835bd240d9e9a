"""The authority is recovered from a roster that lacks an update. The fork is named, and a merge loses no stamp."""

import json
import shutil
from pathlib import Path

from rig import BUILD, Mine, archived, eventually, require, run, text

OTHERS = (4, 5)


def case(folder: Path) -> None:
    mine = Mine(folder, 6, reach=5, gateways=[0])
    text("roster", "place", "--mine", mine.authority, "post-5", "face")
    mine.install(*OTHERS)
    spare = shutil.move(mine.authority / "spare.key", folder)
    shutil.rmtree(mine.authority)
    mine.authority.mkdir()
    shutil.copy(mine.devices[0] / "roster", mine.roster)
    text("roster", "recover", "--mine", mine.authority, "--spare", spare)
    mine.install(*range(4))
    mine.settle()

    def said(number: int, *words: object) -> str:
        return run(BUILD / "bin/meshtime", "--device", mine.devices[number], *words).stdout

    eventually(60, lambda: all("another branch" in said(number, "status") for number in (0, 5)),
               "no device names the fork")
    eventually(90, lambda: "forked_roster" in said(0, "mine", "--json"), "the gateway does not name the fork")
    require(not json.loads(said(0, "mine", "post-1", "post-5", "--within-us", 100_000, "--json"))["go"],
            "GO across two histories")

    for number in OTHERS:
        mine.stamp(number, f"before {number}")
    merge = (BUILD / "bin/meshtime", "--device", mine.devices[0], "roster", "merge", "--mine", mine.authority)
    refused = run(*merge)
    require(refused.returncode == 1 and "place 'face'" in refused.stderr, f"a lost key's word is taken: {refused}")
    done = run(*merge, "--trust-other-key")
    require(done.returncode == 0, f"the histories stay apart: {done}")
    eventually(120, lambda: mine.client(5).now().era == 1 and mine.synchronized(), "the other side does not follow")
    mine.stamp(5, "after")
    eventually(120, lambda: {"before 4", "before 5", "after"} <= set(archived(mine.archives[0])),
               "stamps of the other side are not archived")
