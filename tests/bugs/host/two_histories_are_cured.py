"""Two copies of the authority each enrol a device and begin an era across a cut. One `roster merge` heals the mine.

No daemon is touched. Nothing then waits or stops a blast, and every stamp of both sides verifies in both archives.
"""

import json
import shutil
from pathlib import Path
from typing import Any

from rig import BUILD, SOURCE, Mine, archived, ask, eventually, require, run, status, text, until, within

OURS, THEIRS = (0, 1, 2, 3, 8), (4, 5, 6, 7, 9)


def fork(mine: Mine) -> Path:
    """The last device of each side is enrolled there, so both get the same number. Gives the other authority."""
    copy = shutil.copytree(mine.authority, mine.folder / "copy")
    mine.cut(OURS, THEIRS)
    for authority, (first, *_, new) in ((mine.authority, OURS), (copy, THEIRS)):
        shutil.rmtree(mine.devices[new])
        key = ask("roster", "keygen", "--device", mine.devices[new])["key"]
        text("roster", "enrol", "--mine", authority, key, "--name", f"new-{new}", "--place", f"bay {new}")
        text("--device", mine.devices[first], "roster", "new-era", "--mine", authority)
        text("roster", "install", authority / "roster", "--device", mine.devices[new])
        mine.start(new)
    return Path(copy)


def check_records(mine: Mine, ids: dict[str, str]) -> None:
    record = mine.folder / "record"
    for label, stamp in ids.items():
        number = int(label.split()[1])
        text("export", mine.archives[0], stamp, "--out", record)
        first = run(BUILD / "bin/meshtime", "--json", "verify", record, "--roster", mine.roster)
        second = run("env", f"PYTHONPATH={SOURCE}", "/usr/bin/python3", "-Bm", "verifier", record, "--roster",
                     mine.roster)
        in_archive = run(BUILD / "bin/meshtime", "--json", "verify", stamp, "--archive", mine.archives[7])
        issuer = (f"new-{number}", f"bay {number}") if number > 7 else (f"post-{number}", "")
        for done in (first, second, in_archive):
            require(done.returncode == 0, f"{label}: {done}")
            said = json.loads(done.stdout)
            require((said["device_name"], said["place"]) == issuer, f"{label} is given to another device: {done}")
        for file in mine.folder.glob("record*"):
            file.unlink()


def check_archive(archive: Path) -> None:
    done = run(BUILD / "bin/meshtime", "audit", archive)
    require(done.returncode == 0, f"the archive is not sound: {done}")
    bundle = archive.with_name("bundle")
    text("bundle", archive, "--out", bundle)
    done = run("env", "-C", bundle, "/usr/bin/python3", "-Bm", "verifier.bundle", ".")
    require(done.returncode == 0, f"the second verifier refuses its bundle: {done}")


def case(folder: Path) -> None:
    mine = Mine(folder, 10, reach=9, gateways=[0, 7], voters=range(8))
    text("roster", "park", "--mine", mine.authority, "post-8", "post-9")
    mine.install(*range(8))
    mine.start(*range(8))
    mine.settle()
    ids: dict[str, str] = {}

    def stamp_in_era(era: int) -> None:
        eventually(240, lambda: {mine.client(each).now().era for each in mine.running} == {era} and mine.synchronized(),
                   f"the mine has no time in era {era}")
        ids.update({f"{era} {each}": mine.stamp(each, f"{era} {each}")[0].id for each in mine.running})

    def view(*names: str) -> dict[str, Any]:
        said = run(BUILD / "bin/meshtime", "--json", "--device", mine.devices[0], "mine", "--within-us", 1_000_000,
                   *names)
        return dict(json.loads(said.stdout))

    stamp_in_era(0)
    copy = fork(mine)
    text("roster", "revoke", "--mine", copy, "collector")
    text("roster", "install", copy / "roster", "--device", mine.devices[5])
    shutil.rmtree(copy)
    stamp_in_era(1)
    mine.heal()
    until(lambda: "forked_roster" in str(view()) or "newer_roster" in str(view()), "the gateway to hear of the fork")

    done = run(BUILD / "bin/meshtime", "--device", mine.devices[0], "roster", "merge", "--mine", mine.authority)
    require(done.returncode == 0 and "revokes device 10" in done.stdout, f"the histories stay apart: {done}")
    stamp_in_era(2)
    require([status(mine.devices[new])["device"] for new in (8, 9)] == [11, 12], "two devices share a number")
    for archive in mine.archives.values():
        require(within(240, lambda: set(ids) <= set(archived(archive))),
                f"{archive} lacks {set(ids) - set(archived(archive))}")
    check_records(mine, ids)
    mine.stop(9)
    mine.start(9)
    eventually(60, mine.synchronized, "a restart leaves a device with no time")
    require(within(240, lambda: view()["healthy"]), f"the mine is not healed: {view()['findings']}")
    blast = view("--place", "anywhere")
    require(blast["go"], f"a blast still gets no GO: {blast['devices']}")
    mine.stop()
    for archive in mine.archives.values():
        check_archive(archive)
