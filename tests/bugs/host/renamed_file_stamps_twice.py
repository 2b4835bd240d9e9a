"""Files are stamped under a key, renamed, and tried again. None is stamped twice, and none gets another's stamp."""

import json
import os
import shutil
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

from rig import BUILD, Mine, ask, require, run


def case(folder: Path) -> None:
    mine = Mine(folder, 3)
    mine.start(0)
    os.chdir(folder)
    records = Path("records")
    records.mkdir()
    for name in "abcxyz":
        Path(name).write_text("ALARM")
    device = ("--device", mine.devices[0])

    def stamp(key: str, *words: str) -> list[dict[str, Any]]:
        done = run(BUILD / "bin/meshtime", "--json", *device, "stamp", "--retry-key", key, "--out-dir", records, *words)
        return list(json.loads(done.stdout)["stamps"])

    def ids(key: str, *words: str) -> list[str | None]:
        return [each.get("id") for each in stamp(key, *words)]

    def lose_the_replies() -> None:
        shutil.rmtree(records)
        records.mkdir()

    first = ids("one", "a")
    (again,) = stamp("one", "x")
    require("id" not in again and "records/a.record" in again["error"],
            f"a renamed file, or a second alarm, is not left in doubt beside the first one's record: {again}")
    require(ids("another", "a") != first and ids("one", "x") == [None], "a record that has made way is overlooked")
    lose_the_replies()
    require(str(first[0]) in stamp("one", "x")[0].get("error", ""), "with no record, another name is not left in doubt")
    require([ask(*device, "stamp", "a", "--retry-key", "one", "--out", "r")["id"]] == first, "--out stamps it again")
    require(ids("one", "a", "--label=late") == [None], "a retry with a label is stamped again")
    require(ids("one", "x", "--at", ask(*device, "capture")["at"]) == [None], "it gets a stamp of another moment")
    require(ids("one", "a", "--at", ask(*device, "capture")["at"]) == first, "a new capture hides its stamp")
    lose_the_replies()
    ask(*device, "get", first[0], "--out", "records/x.record")
    require(ids("one", "x") == first, "the advice does not settle the doubt")

    lone = [ask(*device, "stamp", name, "--retry-key", "lone", "--out", "r")["id"] for name in "ay"]
    require(lone == ids("lone", "x") * 2, "a key that is one event's does not find its stamp under another name")
    lose_the_replies()
    with ThreadPoolExecutor(2) as pool:
        for turn in range(20):
            one, other = pool.map(lambda names: ids(f"race {turn}", *names), ("ab", "ba"))
            require(all(len({*pair} - {None}) <= 1 for pair in zip(one, other[::-1])),
                    f"commands that race give a file two stamps: {one}, {other}")
            both, (part,) = pool.map(lambda names: ids(f"part {turn}", *names), ("ab", "b"))
            require(len({both[1], part} - {None}) <= 1 and (not part or part != both[0]),
                    f"a batch races with a part of it: {both}, {part}")

    for key, labels in (("twins", ()), ("labelled", ("--label=north", "--label=south", "--label=east"))):
        twins = ids(key, "a", "b", "c", *labels)
        require(len(set(twins) - {None}) == 3, f"{key}: events share a stamp")
        require(ids(key, "x", "y", "z", *labels) == [None] * 3, f"{key}: renamed, they are not in doubt")
        require(ids(key, "y", *labels[1:2]) == [None], f"{key}: one of them, renamed, is not in doubt")
        lose_the_replies()
        require(ids(key, "x", "y", "z", *labels) == [None] * 3, f"{key}: with no records, they are not in doubt")
        require(ids(key, "a", "b", "z", *labels) == [*twins[:2], None], f"{key}: the last, renamed, is not in doubt")
        require(ids(key, "c", "b", "a", *reversed(labels)) == twins[::-1], f"{key}: their first names do not find them")

    spool = [ids("spool", name, f"--label={name}")[0] for name in "abc"]
    spool += [ids("spool", name, "--at", ask(*device, "capture")["at"])[0] for name in "xyz"]
    require(len(set(spool) - {None}) == 6, f"alarms with their own labels or moments lack stamps of their own: {spool}")
    now = ask(*device, "capture")["at"]
    sound, stale = ids("stale", "a", "b", "--at", now, "--at", "0123456789abcdef:1")
    require(sound and not stale, "an event waits for a twin that is refused")
    retried = ids("stale", "a", "b", "--at", now)
    require(retried[0] == sound and retried[1] not in (None, sound), f"the refused twin's retry goes wrong: {retried}")
