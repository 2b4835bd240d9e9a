"""`meshtime stamp` signs exactly the files that it is given, and gives each event a stamp and a record of its own."""

import json
import os
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

from rig import BUILD, Mine, ask, must, require, run


def case(folder: Path) -> None:
    mine = Mine(folder, 3)
    mine.start(0)
    os.chdir(folder)
    Path("records").mkdir()

    def stamp(*words: object) -> dict[str, Any]:
        said = must(BUILD / "bin/meshtime", "--json", "--device", mine.devices[0], "stamp", *words,
                    "--out-dir", "records")
        return {each["file"]: each["id"] for each in json.loads(said)["stamps"]}

    def verifies(record: Path, event: str) -> bool:
        done = run(BUILD / "bin/meshtime", "verify", record, "--roster", mine.roster, "--event", event)
        return done.returncode == 0

    alarms = ["a", "b", "c"]
    for name in alarms:
        Path(name).write_text("ALARM")
    first = stamp(*alarms, "--retry-key", "upload")
    require(len(set(first.values())) == 3, f"events share a stamp: {first}")
    require(stamp(*reversed(alarms), "--retry-key", "upload") == first, "a retry gets other stamps")
    Path("0").write_text("ALARM")
    grown = stamp("0", *alarms, "--retry-key", "upload")
    require(grown.pop("0") not in first.values() and grown == first, "a batch that has grown gets other stamps")
    require(stamp("c", "--retry-key", "upload")["c"] == first["c"], "a part of a batch gets another stamp")
    alone = [ask("--device", mine.devices[0], "stamp", name, "--out", "r", "--retry-key", "upload") for name in "ab"]
    require(alone[0]["id"] == alone[1]["id"], "--out tells one key's tries apart by their files' names")
    require(alone[0]["id"] not in first.values(), "--out takes the stamp of a file of a batch")
    older = Path("r").read_bytes(), Path("r.receipts").read_bytes()
    kept = f"r.{ask('--device', mine.devices[0], 'stamp', 'a', '--out', 'r')['replaced']}.record"
    require((Path(kept).read_bytes(), Path(f"{kept}.receipts").read_bytes()) == older, "--out destroys a record")
    labelled = stamp("a", "b", "--retry-key", "labels", "--label=north", "--label=south")
    require(len(set(labelled.values())) == 2, "twins with labels share a stamp")
    empty = run(BUILD / "bin/meshtime", "--device", mine.devices[0], "stamp", "a", "--out", "r", "--retry-key", "")
    require(empty.returncode == 2, "an empty key is taken for a key")

    Path("r").chmod(0)
    unreadable = run("setpriv", "--bounding-set=-dac_override,-dac_read_search", BUILD / "bin/meshtime",
                     "--device", mine.devices[0], "stamp", "a", "--out", "r")
    require("meshtime get 0-" in unreadable.stderr, f"a stamp is issued, and its id is not told: {unreadable}")

    for name in ("[roof fall]", "roof fall", "++"):
        Path(name).write_text(name)
    require(list(stamp("[roof fall]", "++")) == ["[roof fall]", "++"], "other files were stamped")
    require(verifies(Path("records/[roof fall].record"), "[roof fall]"), "another file was signed")

    Path("gas").mkdir()
    Path("gas/roof fall").write_text("another event")
    for name in ("roof fall", "gas/roof fall"):
        run(BUILD / "bin/meshtime", "--device", mine.devices[0], "stamp", name, "--out-dir", "records")
    require(any(verifies(record, "roof fall") for record in Path("records").glob("roof*.record")),
            "the first event's record was replaced")
    damaged = Path("records/c.record").read_bytes() + b"\n"
    for _ in range(2):
        Path("records/c.record").write_bytes(damaged)
        stamp("c")
    require([kept.read_bytes() for kept in Path("records").glob("c.damaged*.record")] == [damaged] * 2
            and Path("records/c.damaged.record.receipts").exists(), "a damaged record is written over")
    before = len(list(Path("records").glob("*.record")))
    with ThreadPoolExecutor(4) as pool:
        list(pool.map(lambda _: run(BUILD / "bin/meshtime", "--device", mine.devices[0], "stamp", "a",
                                    "--out-dir", "records"), range(40)))
    require(len(list(Path("records").glob("*.record"))) == before + 40, "commands that race replace a record")
    locked = run("timeout", 30, "flock", "records", BUILD / "bin/meshtime", "--device", mine.devices[0], "stamp", "a",
                 "--out-dir", "records")
    require(locked.returncode == 0, "it waits for a lock that its user holds")
