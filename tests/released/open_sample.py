"""What $VERSION stored, as archives, seals, excerpts, bundles and records, says the same, and
daemons go on from its folders."""

import json
import os
from pathlib import Path

from rig import BUILD, SOURCE, archived, ask, eventually, must, require, rows, run, surface, text

from old_folders import reopen

VERSION = os.environ["VERSION"]
SAME = ("id", "digest", "label", "status", "group_earliest_ns", "group_latest_ns")


def events(table: Path) -> set[tuple[str, ...]]:
    return {tuple(row[column] for column in SAME) for row in rows(table)}


def check_evidence() -> None:
    for name in ("archive", "excerpt"):
        said = json.loads(Path(f"{name}.json").read_text())
        says = json.loads(run(BUILD / "bin/meshtime", "audit", name, "--json").stdout)
        for key in ("records", "entries", "receipts", "faults"):
            require(says[key] == said[key], f"the {name} had {said[key]} {key}, and has {says[key]}: {says}")
        span = ("--devices", "post-2,post-6") if name == "excerpt" and Path("authority").exists() else ()
        run(BUILD / "bin/meshtime", "timeline", name, *span, "--csv", f"new-{name}.csv")
        require(events(Path(f"new-{name}.csv")) == events(Path(f"{name}.csv")), f"the {name} has other events")
    [seal] = Path("archive/seals").iterdir()
    checked = run("env", f"PYTHONPATH={SOURCE}", "/usr/bin/python3", "-m", "verifier.bundle", "bundle",
                  "--root", seal.name)
    require(checked.stdout.splitlines()[-1].startswith("VERIFIED"), checked.stdout)
    if VERSION != "0.4":
        audit = (BUILD / "bin/meshtime", "audit", "bundle", "--root", seal.name)
        if Path.cwd().name == "split":  # Its release printed hindsight time as mesh time.
            for said in (checked.stdout, run(*audit).stderr):
                require("41 rows give hindsight time as mesh time" in said, said)
        else:
            require(checked.stdout.splitlines()[-1] == "VERIFIED", checked.stdout)
        require(run(*audit).returncode == 0, run(*audit).stderr)
        for page in (Path("bundle/README.html"), Path("bundle/timeline.html")):
            for true, false in (("<h1>", "<h1>No "), ("an excerpt, whose", "an archive, whose")):
                page.write_text((whole := page.read_text()).replace(true, false))
                require(run(*audit).returncode == 1, f"{page} passes with {false!r}")
                page.write_text(whole)
        require(ask("bundle", "archive", "--out", "new-bundle")["root"] == seal.name, "its seal is not used")


def go_on(old: Path, folder: Path) -> None:
    mine = reopen(old, folder, 7, [0, 1])
    before = archived(mine.archives[1])
    mine.start(*range(6))
    for asked in json.loads(Path("asked.json").read_text()):
        if asked["device"] in mine.running:
            records = {file: file.read_bytes() for file in Path("records").glob("*.record")}
            said = ask("--device", mine.devices[asked["device"]], "stamp", *asked["words"])
            require([each["id"] for each in said.get("stamps", [said])] == asked["ids"], f"{asked} now gets {said}")
            require(all(file.read_bytes() == record for file, record in records.items()), "a record has changed")
    must(BUILD / "bin/meshtime", "verify", "records/3.record", "--roster", mine.roster, "--event", "gas")
    mine.stamp(5, "new")
    for archive in mine.archives.values():
        eventually(120, lambda: archived(archive).keys() >= {"new", *before}, "a gateway's archive does not go on")
    mine.stop()


def resume(old: Path, folder: Path) -> None:
    """The mirror goes on, the shelf comes back, and the consumer gets each event that it has not read, once."""
    mine = reopen(old, folder, 5, [0])
    mine.settings[0]["gateway"]["listen"] = "127.0.2.1"
    mine.start()  # It has no feed or calendars, and its host has rebooted, so it has only its group's time.
    eventually(120, lambda: mine.client(3).now().group_interval, "the mine forms no group")
    mine.stamp(3, "new")
    eventually(120, lambda: "new" in archived(mine.archives[0]), "the gateway's archive does not go on")
    code, said = surface.mirror_once(mine, old / "mirror")
    require(code == 0, f"the mirror does not go on: {said}")
    text("segments", "attach", old / "mirror", old / "shelf")
    consumer = json.loads((old / "consumer.json").read_text())
    code, rest, errors = surface.events(old / "mirror", "--after", consumer["cursor"])
    labels = sorted([*consumer["read"], *(event["label"] for event in rest)])
    wanted = sorted(["new", *(f"{word} {count}" for word in ("shelved", "kept") for count in range(10))])
    require((code, labels) == (0, wanted), f"the consumer gets {labels}, and exit code {code}: {errors}")


def case(folder: Path) -> None:
    must("tar", "-xf", Path(__file__).with_name(f"version-{VERSION}.tar.xz"), "-C", folder)
    for sample in (*["split"] * (folder / "split").exists(), "accident", "daemons"):
        os.chdir(folder / sample)
        check_evidence()
    go_on(folder / "daemons", folder / "mine")
    if VERSION not in ("0.4", "0.5"):
        resume(folder / "surface", folder / "second mine")
