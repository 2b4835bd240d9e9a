"""Two devices' receipts count together only once `roster survey` has signed links that put them near each other."""

import json
from pathlib import Path

from rig import BUILD, SOURCE, Mine, ask, require, run, status, text, until


def is_issuers_word(mine: Mine, record: Path) -> bool:
    first = ask("verify", record, "--roster", mine.roster)
    second = run("env", "-C", SOURCE, "/usr/bin/python3", "-B", "-m", "verifier", record, "--roster", mine.roster)
    require(json.loads(second.stdout).items() <= first.items(), f"the verifiers differ: {first} {second.stdout}")
    assert len(first["neighbours"]["vouching"]) > 1 and not first["caution"], first
    return bool(first["issuers_word"])


def case(folder: Path) -> None:
    mine, archive = Mine(folder, 8, reach=3), folder / "archive"
    mine.settle()
    text("--device", mine.devices[4], "stamp", __file__, "--out", before := folder / "before")
    require(is_issuers_word(mine, before), "devices that may be anywhere vouch for a record")

    def survey() -> str:
        run(BUILD / "bin/meshtime", "collect", archive, *mine.devices, "--key", mine.collector)
        return run(BUILD / "bin/meshtime", "roster", "survey", "--mine", mine.authority, "--archive", archive).stdout

    until(lambda: "8 of 8 fixed devices have links, and those of 0 have changed" in survey(), "a whole survey")
    mine.install(0)
    version = ask("roster", "show", mine.roster)["version"]
    until(lambda: all(status(each)["roster_version"] == version for each in mine.devices), "the survey to spread")
    text("--device", mine.devices[4], "stamp", __file__, "--out", after := folder / "after")
    require(not is_issuers_word(mine, after), "surveyed neighbours do not vouch")
    require(is_issuers_word(mine, before), "a survey speaks for the time before it")
