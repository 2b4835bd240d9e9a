"""Saves what a release stores, with what it said of that, as $SAMPLE. Run it as a case, on that release's programs."""

import json
import os
import shutil
import signal
import time
from pathlib import Path

from rig import BUILD, SOURCE, Mine, archived, ask, must, run, text, until
from rig.lab import write_mine
from rig.surface import events, mirror_once, one_gateway


def inquire(archive: str, *span: str) -> None:
    text("reconcile", archive)
    text("seal", archive)
    text("export", archive, *span, "--out", "excerpt")
    text("bundle", archive, *span, "--out", "bundle")
    for name in (archive, "excerpt"):
        Path(f"{name}.json").write_text(run(BUILD / "bin/meshtime", "audit", name, "--json").stdout)
        text("timeline", name, *(span if name == "excerpt" else ()), "--csv", f"{name}.csv")


def tidy(folder: Path) -> None:
    for litter in [*folder.glob("device?.*"), *folder.glob("device?/socket"), *folder.glob("device?/page")]:
        litter.unlink()


def daemons(folder: Path) -> None:
    """Seven devices and two gateways. One restarts, one is revoked, and in the end three are killed."""
    os.chdir(folder)
    mine = Mine(folder, 7, reach=4, gateways=[0, 1])
    mine.settle()
    Path("records").mkdir()
    asked: list[dict[str, object]] = []

    def stamp(number: int, *words: str) -> None:
        said = ask("--device", mine.devices[number], "stamp", *words)
        asked.append({"device": number, "words": words, "ids": [each["id"] for each in said.get("stamps", [said])]})

    for name in ("gas", "twin-a", "twin-b"):
        Path(name).write_text(name[:4])
    for number in range(7):
        stamp(number, "gas", "--retry-key", f"key {number}", "--label", f"gas {number}",
              "--out", f"records/{number}.record")
        mine.stamp(number, *(f"tremor {number}.{count}" for count in range(5)), keyed=number % 2 == 0)
    stamp(2, "twin-a", "twin-b", "--retry-key", "twins", "--out-dir", "records")
    mine.stop(3)
    mine.start(3)
    mine.settle()
    stamp(3, "gas", "--retry-key", "after a restart", "--out", "records/restarted.record")
    time.sleep(65)
    text("--device", mine.devices[0], "roster", "revoke", "--mine", mine.authority, "post-6",
         *(f"--alive=post-{number}" for number in range(6)))
    mine.install(0)
    mine.stamp(4, "last")
    until(lambda: all("last" in archived(archive) for archive in mine.archives.values()), "full archives")
    mine.stop(1, 2, 3)
    mine.stop(how=signal.SIGTERM)
    text("collect", "archive", *(f"device{number}" for number in range(7)), "surface0/archive", "surface1/archive",
         "--roster", "authority/roster")
    inquire("archive", "--devices", "post-2,post-6")
    Path("asked.json").write_text(json.dumps(asked))
    tidy(folder)


def accident(folder: Path) -> None:
    """The auditor's guide: a faulty crystal, a buried device and a cut."""
    os.chdir(folder)
    must(BUILD / "bin/meshtime-lab", "sim", SOURCE / "examples/accident.toml", "--keep-disks", "--out", "mine")
    text("collect", "archive", "mine/devices", "--roster", "mine/roster")
    inquire("archive", "--from", "2027-01-15T08:03:23Z", "--to", "08:03:23.1Z")
    shutil.rmtree("mine")


def split(folder: Path) -> None:
    """A fall while the mine slews to its feeds, so that hindsight time and mesh time are far apart."""
    os.chdir(folder)
    scenario = write_mine(folder, "drive,portal,,690", """seed = 1
duration_s = 440
settle_s = 60
anchor = {where = "portal", devices = 3}
event = [{at_s = 0, do = "anchor_down", for_s = 60}, {at_s = 198, do = "cut", where = "drive@195", for_s = 150},
    {at_s = 205, do = "burst", stamps_each = 1, within_s = 0.01, every_s = 25, times = 4}]
""")
    must(BUILD / "bin/meshtime-lab", "sim", scenario, "--keep-disks", "--out", "mine")
    text("collect", "archive", "mine/devices", "--roster", "mine/roster")
    inquire("archive", "--from", "2027-01-15T08:00Z", "--to", "08:10Z")
    shutil.rmtree("mine")


def surface(folder: Path) -> None:
    """A mirror whose first stamps are on a shelf, and a consumer that stopped among those."""
    os.chdir(folder)
    mine, mirror = one_gateway(folder), folder / "mirror"

    def mirror_more(word: str) -> None:
        labels = [f"{word} {count}" for count in range(10)]
        mine.stamp(3, *labels, keyed=True)
        until(lambda: archived(mine.archives[0]).keys() >= set(labels), "the gateway's archive")
        assert mirror_once(mine, mirror)[0] == 0

    mirror_more("shelved")
    read = events(mirror)[1]
    text("segments", "mend", mirror)
    text("segments", "confirm", "shelf")
    text("segments", "retire", mirror, "shelf", "--keep-days", 0)
    mirror_more("kept")
    mine.stop(how=signal.SIGTERM)
    Path("consumer.json").write_text(json.dumps({"cursor": read[4]["cursor"],
                                                 "read": [event["label"] for event in read[:5]]}))
    tidy(folder)


def case(folder: Path) -> None:
    samples = (daemons, accident, split, surface)
    for make in samples:
        (folder / make.__name__).mkdir()
        make(folder / make.__name__)
    must("tar", "-cJf", os.environ["SAMPLE"], "-C", folder, *(make.__name__ for make in samples))
