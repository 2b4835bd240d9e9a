"""Drawn histories of a gateway, its mirror, a backup and a shelf, as the manual has an operator keep them.

After each step, nothing that the programs did has taken the last copy of an event, and a consumer has every event of
the archive once, or was told why not. SEEDS lists the histories to draw, and STEPS says how long they are.
"""

import json
import os
import random
import shutil
import subprocess
import time
from collections import Counter
from collections.abc import Callable
from pathlib import Path

from _surface import COMMAND, mirror_words
from rig import Mine, fill, must, require, run, status, until
from rig.archives import bad_sector, own_cache, pages_of_rows
from segments import sound_items

SEEDS = [int(each) for each in os.environ.get("SEEDS", "1 2").split()]
STEPS = int(os.environ.get("STEPS", "70"))
Done = subprocess.CompletedProcess[str]


def lingers(file: Path) -> bool:
    """It was replaced by a segment that has since been retired, and is about to go."""
    return any(each.name[:12] <= file.name[:12] < each.name[13:25] and each.stem != file.stem
               for each in file.parent.glob("*.retired"))


def entries_under(*folders: Path) -> set[str]:
    """The ids that any file there can still give, whatever its lists say."""
    files = [file for folder in folders for ending in ("db", "open") for file in folder.glob(f"**/0*.{ending}")]
    return {f"{item.device}-{item.key[5:13].hex()}-{int.from_bytes(item.key[14:19], 'big')}-0"
            for file in files if not lingers(file) for item in sound_items(file)
            if item.key[:1] == b"E" and item.key[13] == 0 and item.blobs}


class History:
    def __init__(self, folder: Path, seed: int, judged: Counter[str]) -> None:
        self.draw, self.judged = random.Random(seed), judged
        self.mine = Mine(folder, 4, gateways=[0])
        self.mine.settings[0]["gateway"] |= {"listen": "127.0.2.1", "keep_days": 0}
        self.mine.settle()
        self.gateway, self.disk = self.mine.archives[0], folder / "disk"
        self.archive, self.backup, self.shelf = self.disk / "all", folder / "backup", folder / "shelf"
        self.disk.mkdir()
        must("mount", "-t", "tmpfs", "-o", "size=16m", "tmpfs", self.disk)
        self.issued: set[str] = set()
        self.cursor: list[str] = []
        self.had: set[str] = set()
        self.is_warned = False
        self.unconfirmed: set[str] = set()
        self.log: list[str] = []

    def command(self, *words: object) -> Done:
        """It may meet a full disk, or be killed at some write, sync, rename or removal."""
        fault, prefix = self.draw.choice(["", "", "", "", "full", "kill"]), []
        if fault == "kill":
            call = self.draw.choice(["pwrite64", "fsync", "fdatasync", "rename", "unlink"])
            prefix = ["strace", "-f", "-o", "/dev/null", "-e", f"trace={call}", "-e",
                      f"inject={call}:signal=KILL:when={self.draw.randint(1, 6)}"]
        filler = fill(self.disk) if fault == "full" else None
        if filler:
            os.truncate(filler, max(0, filler.stat().st_size - self.draw.choice([0, 8_000, 40_000, 100_000])))
        done = run(*prefix, *words)
        if filler:
            filler.unlink()
        self.judged[fault or "sound command"] += 1
        self.log.append(f"{fault} {' '.join(map(str, words[1:]))}: {done.returncode} {done.stderr[-200:]}")
        return done

    def stamp(self) -> None:
        device = self.draw.randint(1, 3)
        self.issued |= {self.mine.stamp(device, f"event {len(self.issued)} {each}")[0].id
                        for each in range(self.draw.randint(1, 25))}
        until(lambda: status(self.mine.devices[device])["backlog"] == 0, "the upload")

    def mirror(self, *options: str) -> None:
        there = entries_under(self.gateway) & self.issued
        if self.command(*mirror_words(self.mine, self.archive), *options).returncode == 0:
            self.judged["whole mirror"] += 1
            code, ids, _ = self.events()
            self.check(code == 1 or there <= set(ids), "the mirror and `events` exit 0 without some events")

    def relieve(self) -> None:
        run(COMMAND, "segments", "mend", self.gateway)
        self.mirror("--relieve")
        time.sleep(1.5)

    def back_up(self) -> None:
        there = set(self.events()[1])
        if self.command(COMMAND, "collect", self.backup, self.archive).returncode == 0:
            self.check(there <= entries_under(self.backup), "the backup exits 0 without some events")

    def restore(self) -> None:
        there = entries_under(self.backup) & self.issued
        if self.command(COMMAND, "collect", self.archive, self.backup).returncode == 0:
            self.check(there <= entries_under(self.archive, self.shelf), "the restore exits 0 without some events")

    def rot(self) -> None:
        files = sorted([*self.archive.glob("segments/0*.db"), *self.archive.glob("segments/0*.open")])
        pages = [(file, page) for file in files for page in pages_of_rows(file)]
        if pages:
            bad_sector(*self.draw.choice(pages))

    def lose_the_disk(self) -> None:
        shutil.rmtree(self.archive, ignore_errors=True)
        shutil.rmtree(self.shelf, ignore_errors=True)

    def events(self, *options: str) -> tuple[int, list[str], Done]:
        done = run(COMMAND, "events", self.archive, *options)
        return done.returncode, [json.loads(line)["id"] for line in done.stdout.splitlines()], done

    def check(self, holds: object, otherwise: str) -> None:
        require(holds, "\n".join([f"{otherwise}, after:", *self.log[-25:]]))

    def consume(self) -> None:
        code, ids, done = self.events(*self.cursor)
        if code == 2 and self.cursor:
            self.cursor, self.had, self.is_warned = [], set(), False
            return self.consume()
        self.is_warned = self.is_warned or code == 1
        self.check(len({*ids} - self.had) == len(ids) or done.stderr, "an event comes again, with no warning")
        self.had |= {*ids}
        if ids:
            self.cursor = ["--after", json.loads(done.stdout.splitlines()[-1])["cursor"]]
        code, fresh, _ = self.events()
        self.check(self.is_warned or {*fresh} <= self.had, "a consumer lacks events that a fresh one gets")
        here = entries_under(self.archive / "segments") & self.issued
        self.check(code != 0 or here <= {*fresh} | self.unconfirmed, "`events` exits 0 without some that are there")
        self.judged["consumer"] += 1

    def copies(self) -> set[str]:
        """A scan can miss what a gateway moves meanwhile, but not twice in one order."""
        return self.issued & set().union(*(entries_under(self.gateway, self.archive, self.backup, self.shelf)
                                           for _ in range(2)))

    def step(self) -> None:
        faults = [self.rot] * 2 + [self.lose_the_disk]
        work: list[Callable[[], object]] = [
            *[self.stamp] * 6, *[self.mirror] * 5, *[self.relieve] * 3, *[self.back_up] * 3, *[self.restore] * 2,
            *[lambda: self.command(COMMAND, "segments", "mend", self.archive)] * 2,
            *[lambda: self.command(COMMAND, "segments", "retire", self.archive, self.shelf, "--keep-days", 0)] * 2,
            *[lambda: self.command(COMMAND, "segments", "attach", self.archive, self.shelf)] * 2]
        chosen, before = self.draw.choice(work + faults), self.copies()
        self.log.append(f"-- {chosen.__name__}")
        chosen()
        self.judged[chosen.__name__.strip("<>")] += 1
        self.check(chosen in faults or before <= self.copies(), "the last copy of an event was deleted")
        # A writer that was killed may have left a commit that the next will take up.
        is_cut = any(file.stat().st_size % 4096 != 8 for file in self.archive.glob("segments/0*.open"))
        self.unconfirmed = self.issued if is_cut else set()
        self.consume()

    def finish(self) -> None:
        """The manual's cures bring back every event of which any copy is left."""
        left = self.issued & entries_under(self.gateway, self.backup, self.shelf, self.archive / "segments")
        run(*mirror_words(self.mine, self.archive))
        for words in (("segments", "mend", self.archive), ("segments", "attach", self.archive, self.shelf),
                      ("collect", self.archive, self.backup)):
            self.log.append(f"{words}: {run(COMMAND, *words).stderr}")
        run(*mirror_words(self.mine, self.archive))
        self.check(left <= {*self.events()[1]}, "some events cannot be brought back")
        self.unconfirmed = set()
        self.consume()
        self.judged["event"] += len(left)


def case(folder: Path) -> None:
    judged = Counter[str]()
    for seed in SEEDS:
        (home := folder / str(seed)).mkdir()
        own_cache(home)
        history = History(home, seed, judged)
        history.log.append(f"seed {seed}")
        for _ in range(STEPS):
            history.step()
        history.finish()
        history.mine.stop()
        must("umount", history.disk)
    print("It judged", dict(judged))
    assert judged["whole mirror"] and judged["event"]
