"""A mirror that was off while gateways gave up their segments does not pass for the whole mine."""

import json
from pathlib import Path

from rig import BUILD, Mine, archived, confirmed, require, run, text, until


def case(folder: Path) -> None:
    mine, whole = Mine(folder, 6, gateways=(0, 5)), folder / "whole"
    mirror = ("mirror", whole, "--key", mine.collector, "--gateway", mine.settings[0]["gateway"]["listen"])
    mine.settle()

    def upload(device: int, label: str) -> None:
        mine.stamp(device, label)
        until(lambda: all(label in archived(each) for each in mine.archives.values()), "the upload")

    def content() -> list[str]:
        """The commands that find nothing amiss."""
        passed = [str(words[0]) for words in (mirror, ("events", whole))
                  if not run(BUILD / "bin/meshtime", *words).returncode]
        return passed + ["audit"] * json.loads(run(BUILD / "bin/meshtime", "--json", "audit", whole).stdout)["sound"]

    upload(2, "before")
    text(*mirror)
    upload(3, "missed")
    for archive in mine.archives.values():
        text("segments", "mend", archive)
    text("collect", confirmed(folder / "kept"), *mine.archives.values(), "--keep-days", 0)
    upload(2, "after")
    for _ in range(2):
        passed = content()
        require("missed" in archived(whole) or not passed, f"an event is missing, and {passed} find nothing amiss")
    text("collect", whole, folder / "kept")
    require(len(content()) == 3, "the archive is still called incomplete once it is whole")
