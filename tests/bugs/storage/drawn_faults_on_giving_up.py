"""Drawn histories in which a gateway, a device and an archive are told to give up copies to the wrong storage: a bare
mount point, a container's bare or scratch volume, memory, an old copy, or their own folder under another name. That
storage is then thrown away, as by a reboot. Keys may be read-only, and the giver's disk may be full.

Right: every stamp is always in the gateway's archive, the true archive or its shelf. And with the right storage each
job does give up its copies. SEEDS lists the histories to draw.
"""

import contextlib
import os
import random
import shutil
import time
from collections import Counter
from collections.abc import Iterator
from pathlib import Path

from _disks import surface
from rig import confirmed, eventually, must, require, text, until, within
from rig.archives import GATEWAY, command, states, timeline, uploaded
from rig.disks import MAKE, fill_for_good, real_disk

SEEDS = [int(each) for each in os.environ.get("SEEDS", "1 2 3").split()]
STEPS = int(os.environ.get("STEPS", "20"))
JOBS = ("relieve", "keep days", "free", "retire")
WRONG = ("bare", "container", "scratch", "tmpfs", "ramfs", "overlay", "old copy", "link", "bind")
RIGHT = ("sound", "full", "new disk")


class History:
    def __init__(self, folder: Path, seed: int) -> None:
        self.folder, self.draw, self.log = folder, random.Random(seed), [f"seed {seed}"]
        self.kind = sorted(MAKE)[seed % len(MAKE)]
        self.mine = surface(folder, keep_days=0)
        self.gateway, self.issued = self.mine.archives[0], set[str]()
        real_disk(self.gateway.parent, self.kind)
        self.disks = {name: self.new_disk() for name in ("srv", "nas")}
        for name, disk in self.disks.items():
            (folder / name).mkdir()
            must("mount", "--bind", disk, folder / name)
        self.archive, self.shelf = confirmed(folder / "srv/all"), confirmed(folder / "nas/all")
        self.mine.settle()
        until((self.gateway / "segments/keep-days").exists, "the upkeep")

    def new_folder(self) -> Path:
        (made := self.folder / f"{self.draw.getrandbits(32):08x}").mkdir()
        return made

    def new_disk(self) -> Path:
        real_disk(disk := self.new_folder(), self.kind)
        return disk

    def check(self, holds: object, otherwise: str) -> None:
        require(holds, "\n".join([f"{otherwise}, after:", *self.log]))

    def run(self, job: str) -> bool:
        """Whether it met no objection."""
        key = ("--key", self.mine.collector, "--roster", self.mine.roster)
        done = command(*{"relieve": ("mirror", self.archive, *key, "--gateway", GATEWAY, "--relieve"),
                         "keep days": ("collect", self.archive, self.gateway, "--keep-days", 0),
                         "free": ("collect", self.archive, self.mine.devices[2], *key, "--free"),
                         "retire": ("segments", "retire", self.archive, self.shelf, "--keep-days", 0)}[job])
        self.log.append(f"   {done.returncode} {done.stdout!r} {done.stderr!r}")
        return done.returncode == 0 and "gives nothing up" not in done.stdout

    @contextlib.contextmanager
    def wrong(self, fault: str, job: str) -> Iterator[None]:
        name = "nas" if job == "retire" else "srv"
        point, other = self.folder / name, self.new_folder()
        own = (self.archive if job == "retire" else self.gateway) / "segments"
        records = point / ("all" if job == "retire" else "all/segments")
        mounts = []

        def mount(*words: object) -> None:
            must("mount", *words)
            mounts.append(words[-1])

        must("umount", point)
        if fault == "container":
            mount("--bind", point, point)
        elif fault == "scratch":
            (self.disks[name] / other.name).mkdir()
            mount("--bind", self.disks[name] / other.name, point)
        elif fault in ("tmpfs", "ramfs"):
            mount("-t", fault, fault, point)
        elif fault == "overlay":
            mount("-t", "tmpfs", "tmpfs", other)
            must("mkdir", other / "upper", other / "work")
            mount("-t", "overlay", "-o", f"lowerdir={self.disks[name]},upperdir={other}/upper,workdir={other}/work",
                  "overlay", point)
        elif fault != "bare":
            must("cp", "-a", self.disks[name] / "all", point)
        if fault in ("link", "bind"):
            # On the right disk, so that only the folder is wrong.
            must("mv", point / "all", (inner := self.disks[name] / other.name))
            mount("--bind", self.disks[name], point)
            mount("--bind", inner, point / "all")
            if fault == "link" and job != "retire":
                shutil.rmtree(records)
                records.symlink_to(own)
            else:
                mount("--bind", own, records)
        yield
        if job == "relieve":
            time.sleep(1.5)  # The gateway looks once a second.
        must("umount", *reversed(mounts)) if mounts else None
        must("rm", "-rf", point / "all", self.disks[name] / other.name)
        must("mount", "--bind", self.disks[name], point)

    def move_to_a_new_disk(self, name: str) -> None:
        disk = self.new_disk()
        must("cp", "-a", self.disks[name] / "all", disk)
        must("umount", self.folder / name)
        must("mount", "--bind", disk, self.folder / name)
        self.disks[name] = disk
        text("segments", "confirm", self.folder / name / "all")

    def check_that_relief_waits(self) -> None:
        """A moved archive that is confirmed only once could still be a trial's."""
        command("mirror", self.archive, "--key", self.mine.collector, "--roster", self.mine.roster, "--gateway",
                GATEWAY, "--relieve")
        self.check(self.issued <= self.shelved(), "an archive that is confirmed once is not filled")
        self.check(not within(3, lambda: "here" not in states(self.gateway)), "one confirmation empties the gateway")

    def right(self, fault: str, job: str) -> None:
        giver = self.archive if job == "retire" else self.gateway
        if fault == "new disk":
            self.move_to_a_new_disk("nas" if job == "retire" else "srv")
        if fault == "new disk" and job == "relieve":
            self.check_that_relief_waits()
            text("segments", "confirm", self.archive)
        filler = fill_for_good(giver.parent) if fault == "full" and job != "free" else None
        self.check(self.run(job), "sound work is refused")
        if job != "free":
            eventually(60, lambda: "here" not in states(giver), "\n".join(["nothing is given up, after:", *self.log]))
        if filler:
            filler.unlink()
            must("sync", "-f", giver)
        # These need only one confirmation, but a later relief needs the second.
        if fault == "new disk" and job in ("keep days", "free"):
            text("segments", "confirm", self.archive)

    def shelved(self) -> set[str]:
        """What the true archive has, with its shelf."""
        shutil.copytree(self.archive, copy := self.new_folder() / "all")
        command("segments", "attach", copy, self.shelf)
        return timeline(copy)[1]

    def step(self, job: str, fault: str) -> None:
        self.log.append(f"{job}, {fault}")
        self.issued |= {each.id for each in self.mine.stamp(2, *map(str, range(self.draw.randint(1, 30))))}
        uploaded(self.mine, f"step {len(self.log)}")
        text("segments", "mend", self.gateway)
        if job == "retire":
            self.check(self.run("keep days"), "sound work is refused")
            text("segments", "mend", self.archive)
        # A device has no folder of segments to be confused with.
        fault = "old copy" if job == "free" and fault in ("link", "bind") else fault
        is_read_only = len(self.log) > 20 and self.draw.random() < 0.3 and fault != "new disk"
        if is_read_only := is_read_only and (job != "free" or fault in WRONG):
            must("mount", "--bind", "-o", "ro", self.mine.collector, self.mine.collector)
        if fault in RIGHT:
            self.right(fault, job)
        else:
            with self.wrong(fault, job):
                is_done = self.run(job)
            self.check(not is_done, "nothing objects")
        if is_read_only:
            must("umount", self.mine.collector)
        self.check(self.issued <= timeline(self.gateway)[1] | self.shelved(), "a stamp has no lasting copy")


def case(folder: Path) -> None:
    judged = Counter[str]()
    for seed in SEEDS:
        (home := folder / str(seed)).mkdir()
        history = History(home, seed)
        for job in JOBS:
            history.step(job, "sound")
        for job, fault in history.draw.sample([(job, fault) for job in JOBS for fault in WRONG + RIGHT], STEPS):
            history.step(job, fault)
            judged[fault] += 1
        history.mine.stop()
    print("It judged", dict(judged))
