"""Drawn lives of a gateway with two mirrors, of which the later relieves it. Each begins under 0.7, and is upgraded a
host at a time. Each day draws a few of: a disk that is away or new, a restore, a lost archive or note at the gateway,
a mirror that is off, a trial, a full disk, a revocation, and kills.

Right: at each day's end both archives that the operator meant have every stamp, and the gateway has been relieved.
A revoked key reads nothing. SEEDS lists the lives to draw.
"""

import contextlib
import os
import random
import shutil
import subprocess
import time
from collections import Counter
from collections.abc import Iterator
from pathlib import Path

from _disks import surface
from rig import BUILD, archived, must, require, run, status, text, until, within
from rig.archives import COMMAND, GATEWAY, states, uploaded
from rig.disks import fill_for_good, real_disk
from rig.histories import enrol
from rig.old_release import released, use

SEEDS = [int(each) for each in os.environ.get("SEEDS", "1 2").split()]
DAYS = int(os.environ.get("DAYS", "8"))
CHANGES = ("new_disk", "restore", "lose_archive", "lose_notes")
SLIPS = ("disk_away", "office_off", "trial", "revoke", "kill_mirror", "kill_gateway")


class Life:
    def __init__(self, folder: Path, seed: int) -> None:
        self.folder, self.draw, self.log = folder, random.Random(seed), [f"seed {seed}"]
        use(old := released("0.7"))
        self.program = old / "bin/meshtime"
        real_disk(folder / "device0", size_mb=96)
        self.mine = mine = surface(folder, keep_days=0)
        self.gateway = mine.archives[0] = mine.devices[0] / "archive"
        mine.settings[0]["gateway"]["archive"] = str(self.gateway)
        self.office_key, self.visitor = folder / "office-key", folder / "visitor"
        for key in (self.office_key, self.visitor):
            enrol(mine.authority, key)
        mine.install(*range(4))
        self.point, self.office = folder / "srv", folder / "office"
        self.archive, self.issued = self.point / "all", set[str]()
        self.point.mkdir()
        (self.point / "README").touch()
        self.disk: Path | None = None
        mine.settle()

    def new_folder(self) -> Path:
        return self.folder / f"{self.draw.getrandbits(32):08x}"

    def story(self, what: str) -> str:
        return "\n".join([f"{what}, after:", *self.log])

    def words(self, archive: Path, key: Path, *more: object) -> list[str]:
        trust = () if "--roster" in more else ("--roster", self.mine.roster)
        return [*map(str, (self.program, "--json", "mirror", archive, "--key", key, "--gateway", GATEWAY, *trust,
                           *more))]

    def mirror(self, archive: Path, key: Path, *more: object) -> bool:
        done = run(*self.words(archive, key, *more))
        self.log.append(f"   {archive.name} {done.returncode} {done.stdout[:700]!r} {done.stderr!r}")
        return done.returncode == 0

    def relieve(self) -> bool:
        return self.mirror(self.archive, self.mine.collector, "--relieve")

    def is_emptied(self, patience_s: float = 3) -> bool:
        """The gateway looks once a second."""
        return bool(within(patience_s, lambda: "here" not in states(self.gateway)))

    def new_disk(self) -> None:
        """What was at that place stays under it."""
        real_disk(disk := self.new_folder(), size_mb=64)
        must("cp", "-a", self.archive, disk)
        if self.disk:
            must("umount", self.point)
        must("mount", "--bind", disk, self.point)
        self.disk = disk
        must(self.program, "segments", "confirm", self.archive)
        uploaded(self.mine, label := f"moved {len(self.log)}")
        self.issued.add(label)
        text("segments", "mend", self.gateway)
        self.mirror(self.office, self.office_key)
        self.relieve()
        require(label in archived(self.archive), self.story("an archive that is confirmed once is not filled"))
        require(not self.is_emptied(), self.story("what could still be a trial on a copy empties the gateway"))
        must(self.program, "segments", "confirm", self.archive)

    def restore(self) -> None:
        must(self.program, "collect", backup := self.new_folder(), self.archive)
        shutil.rmtree(self.archive)
        must(self.program, "collect", self.archive, backup)

    def lose_archive(self) -> None:
        self.mine.stop(0)
        shutil.rmtree(self.gateway)
        self.mine.start(0)

    def lose_notes(self) -> None:
        self.mine.stop(0)
        for name in ("keepers", "mirrors"):
            (self.mine.devices[0] / name).unlink(missing_ok=True)
        self.mine.start(0)

    def disk_away(self) -> None:
        self.mirror(self.office, self.office_key)
        if self.disk:
            must("umount", self.point)
        self.relieve()
        self.is_emptied()
        if self.disk:
            must("mount", "--bind", self.disk, self.point)

    def office_off(self) -> None:
        self.relieve()
        self.is_emptied()

    def trial(self) -> None:
        """Its owner does as the refusal says."""
        self.mirror(self.office, self.office_key)
        must(COMMAND, "segments", "confirm", scratch := self.new_folder())
        self.mirror(scratch, self.draw.choice((self.visitor, self.mine.collector)), "--relieve")
        self.is_emptied()
        shutil.rmtree(scratch)

    def revoke(self) -> None:
        enrol(self.mine.authority, key := self.new_folder())
        shutil.copy(self.mine.roster, stolen := self.new_folder())
        text("roster", "revoke", "--mine", self.mine.authority, key.name)
        self.mine.install(1)
        version = status(self.mine.devices[1])["roster_version"]
        until(lambda: status(self.mine.devices[0])["roster_version"] == version, "the update")
        if self.draw.random() < 0.5:
            self.kill_gateway()
        must(COMMAND, "segments", "confirm", loot := self.new_folder())
        self.mirror(loot, key, "--roster", stolen, "--relieve")
        require(not archived(loot), self.story("a revoked key has read stamps"))

    @contextlib.contextmanager
    def during_a_relief(self) -> Iterator[subprocess.Popen[bytes]]:
        with subprocess.Popen(self.words(self.archive, self.mine.collector, "--relieve"), stdout=subprocess.DEVNULL,
                              stderr=subprocess.DEVNULL) as mirror:
            time.sleep(self.draw.expovariate(8))
            yield mirror

    def kill_mirror(self) -> None:
        with self.during_a_relief() as mirror:
            mirror.kill()

    def kill_gateway(self) -> None:
        with self.during_a_relief():
            self.mine.stop(0)
        self.mine.start(0)

    def upgrade_mirror(self) -> None:
        self.program = COMMAND

    def upgrade_gateway(self) -> None:
        self.mine.stop(0)
        use(BUILD)
        self.mine.start(0)

    def day(self, changes: list[str], slips: list[str], fills: bool = False) -> None:
        self.log.append(f"{changes}, {slips}{', full' * fills}")
        for change in changes:
            getattr(self, change)()
        labels = [f"day {len(self.log)} {each}" for each in range(self.draw.randint(1, 30))]
        self.mine.stamp(2, *labels)
        uploaded(self.mine, labels[0] + " last")
        self.issued |= {*labels}
        text("segments", "mend", self.gateway)
        if fills:
            until((self.gateway / "segments/reserve.6").exists, "the archive's reserve")
        filler = fill_for_good(self.mine.devices[0]) if fills else None
        for slip in slips:
            getattr(self, slip)()

        def is_done() -> bool:
            self.mirror(self.office, self.office_key)
            self.relieve()
            return self.is_emptied()

        require(within(90, is_done), self.story("the gateway is not relieved"))
        for meant in (self.office, self.archive):
            lacked = self.issued - set(archived(meant))
            require(not lacked, self.story(f"{meant.name} lacks {len(lacked)} stamps"))
        if filler:
            filler.unlink()


def case(folder: Path) -> None:
    judged = Counter[str]()
    for seed in SEEDS:
        (home := folder / str(seed)).mkdir()
        life = Life(home, seed)
        life.day([], [])
        for upgrade in ("upgrade_mirror", "upgrade_gateway")[::1 if seed % 2 else -1]:
            life.day([upgrade], [life.draw.choice(("kill_mirror", "kill_gateway"))])
        life.day(["new_disk"], [])
        # Each comes up before any comes again.
        changes = [each for _ in range(DAYS) for each in life.draw.sample(CHANGES, len(CHANGES))]
        slips = [each for _ in range(DAYS) for each in life.draw.sample(SLIPS, len(SLIPS))]
        for day in range(DAYS):
            fills = life.draw.random() < 0.4
            life.day(changes[day:day + 1], slips[2 * day:2 * day + 2], fills)
            judged.update([changes[day], *slips[2 * day:2 * day + 2], *["full"] * fills])
        life.mine.stop()
    print("It judged", dict(judged))
