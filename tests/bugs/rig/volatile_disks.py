"""Disks that lose what was not synced, and whose syncs can stall or fail. volatile.cpp is their file system."""

import contextlib
import functools
import os
import shutil
import subprocess
import tempfile
import uuid
from collections.abc import Iterator
from pathlib import Path

from rig import BUILD, Mine, must, run

COMMAND = BUILD / "bin/meshtime"
CONTROL = os.environ.get("CONTROL") == "1"


@functools.cache
def program() -> Path:
    if "VOLATILE" in os.environ:
        return Path(os.environ["VOLATILE"])
    built = Path(tempfile.mkdtemp(dir="/run"), "volatile")
    must("c++", "-std=c++20", "-O1", "-o", built, Path(__file__).with_name("volatile.cpp"))
    return built


class Disk:
    """It is mounted on `folder`, and begins with what that has."""

    def __init__(self, folder: Path, sync_s: float = 0.0, source: Path | None = None) -> None:
        self.folder, self.sync_s = folder, sync_s
        folder.mkdir(exist_ok=True)
        self.mount(source or folder)

    def mount(self, source: Path) -> None:
        self.server = subprocess.Popen([program(), self.folder, source], stdin=subprocess.PIPE, stdout=subprocess.PIPE,
                                       text=True)
        assert self.server.stdout.readline() == "ready\n"
        self.tell("latency", self.sync_s)

    def tell(self, *words: object) -> str:
        os.write(self.server.stdin.fileno(), " ".join(map(str, words)).encode() + b"\n")
        return self.server.stdout.readline().strip()

    def hold(self, pattern: str, skip: int = 0, times: int = 1) -> None:
        """A sync whose `NAME:UNSYNCED_PAGES` fits the pattern stalls, until `release` or a cut."""
        self.tell("arm", "hold", pattern, skip, times)

    def fail(self, pattern: str, skip: int = 0, times: int = 1) -> None:
        self.tell("arm", "fail", pattern, skip, times)

    @contextlib.contextmanager
    def short_of_room(self, name: str, pages: int) -> Iterator[None]:
        """That folder of its root may grow by only so much."""
        self.tell("room", name, pages)
        yield
        self.tell("room")

    def hits(self) -> int:
        return int(self.tell("hits"))

    def release(self, again: int = 0) -> None:
        """The syncs that stall end, and so many more that fit the pattern will stall."""
        self.tell("release", again)

    def image(self, to: Path, keeps: str = "none", seed: int = 0, instant: int = -1) -> Path:
        """Writes out what a cut would leave. `lose` in volatile.cpp says what `keeps` can be."""
        assert self.tell("image", instant, keeps, seed, to) == "done"
        return to

    def unmount(self) -> None:
        run("umount", "--lazy", "--no-canonicalize", self.folder)
        self.server.kill()
        self.server.wait()

    def power_on(self, keeps: str = "none", seed: int = 0) -> None:
        left = self.image(Path(tempfile.mkdtemp(dir="/run")), keeps, seed)
        self.unmount()
        self.mount(left)
        shutil.rmtree(left)


class Ext4(Disk):
    """The kernel's ext4, with its default options, on an image that lies on a `Disk`. Each flush is a sync of that."""

    def __init__(self, folder: Path) -> None:
        self.point, under = folder, folder.with_suffix(".disk")
        for each in (folder, under):
            each.mkdir(exist_ok=True)
        must("mkfs.ext4", "-q", "-b", 4096, "-d", folder, under / "image", "64M")
        super().__init__(under)

    def mount(self, source: Path) -> None:
        super().mount(source)
        must("mount", "-o", "loop", self.folder / "image", self.point)

    def unmount(self) -> None:
        run("umount", "--lazy", "--no-canonicalize", self.point)
        super().unmount()

    @contextlib.contextmanager
    def after_a_cut(self) -> Iterator[Path]:
        """A copy of the file system as it would be if the power failed now, and no block that was sent were lost."""
        copy = self.image(Path(tempfile.mkdtemp(dir="/run")), "all")
        must("mount", "-o", "loop", copy / "image", copy)
        try:
            yield copy
        finally:
            must("umount", copy)
            shutil.rmtree(copy)


def power_off(disks: list[Disk], programs: list[subprocess.Popen]) -> None:
    for disk in disks:
        disk.tell("freeze")
    for each in programs:
        each.kill()
    for disk in disks:
        disk.tell("off")
    for each in programs:
        each.wait()


def blackout(mine: Mine, disks: list[Disk], keeps: str = "none") -> None:
    """Cuts the power of a whole mine, and readies its hosts for a new boot."""
    power_off(disks, list(mine.running.values()))
    mine.running.clear()
    for file in Path("/dev/shm").glob("meshtime*"):
        file.unlink()
    name = mine.folder / f"boot-{uuid.uuid4()}"
    name.write_text(f"{uuid.uuid4()}\n")
    must("mount", "--bind", name, "/proc/sys/kernel/random/boot_id")
    for disk in disks:
        disk.power_on(keeps)
