"""A mine has two collectors, and a gateway with `keep_days`.

Right: only the first key that relieves it may, or else those that `relieved_by` names.
"""

from pathlib import Path

from _disks import a_day, mirror, surface
from rig import ask, confirmed, eventually, require, text, until, within
from rig.archives import states


def case(folder: Path) -> None:
    mine = surface(folder, keep_days=0)
    kept, own, visitor = mine.archives[0], mine.collector, folder / "visitor"
    key = ask("roster", "keygen", "--device", visitor)["key"]
    text("roster", "enrol", "--mine", mine.authority, key, "--name", "visitor", "--role", "collector")
    mine.install(*range(4))
    mine.settle()
    until((kept / "segments/keep-days").exists, "the upkeep")

    def relieves(collector: Path, day: str) -> bool:
        """Both have taken all of it, so neither waits for the other."""
        a_day(mine, day, 3)
        for mine.collector in (own, visitor):
            until(lambda: mirror(mine, mine.collector.with_suffix(".archive"))[0] == 0, "a mirror")
        mine.collector = collector
        if said := mirror(mine, confirmed(collector.with_suffix(".archive")), "--relieve")[1]["remarks"]:
            require("relieved_by" in said[0] and not within(3, lambda: "here" not in states(kept)), str(said))
            return False
        eventually(60, lambda: "here" not in states(kept), "it objects to nothing, and keeps them")
        return True

    require(relieves(own, "monday"), "the first key may not")
    require(not relieves(visitor, "tuesday"), "any collector's key has records given up")
    mine.stop(0)
    mine.settings[0]["gateway"]["relieved_by"] = ["visitor"]
    mine.start(0)
    until(lambda: len((kept / "segments/keep-days").read_text().split()) == 2, "the setting")
    require(not relieves(own, "wednesday") and relieves(visitor, "thursday"), "the setting is not heeded")
