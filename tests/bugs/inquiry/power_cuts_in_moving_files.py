"""The power fails at each step of migrating, retiring and attaching, and takes all that was not synced."""

import contextlib
import itertools
import shutil
from collections.abc import Callable, Iterator
from pathlib import Path

from rig import BUILD, SOURCE, must, require, run

COMMAND = BUILD / "bin/meshtime"


@contextlib.contextmanager
def mounted(folder: Path, source: str, images: str) -> Iterator[None]:
    """Mounts copies of both disks. A copy of one that is mounted has only what has reached it."""
    for disk in ("main", "shelf"):
        must("cp", "--sparse=always", folder / f"{disk}.{source}", folder / f"{disk}.{images}")
        must("mount", "-o", "loop,commit=600,noauto_da_alloc", folder / f"{disk}.{images}", folder / disk)
    try:
        yield
    finally:
        must("umount", folder / "main", folder / "shelf")
        for image in folder.glob(f"*.{images}"):
            image.rename(image.with_suffix(".last"))


def cut_at_each_step(folder: Path, words: tuple[object, ...], check: Callable[[str], None]) -> None:
    cuts = 0
    for calls in ("fsync", "fdatasync", "rename,renameat,renameat2", "unlink,unlinkat"):
        # Long runs of steps repeat themselves, for one device after another.
        for step in (each + max(0, each - 8) ** 2 for each in itertools.count(1)):
            with mounted(folder, "start", "live"):
                failed = run("strace", "-fo", "/dev/null", "-e", f"trace={calls}", "-e",
                             f"inject={calls}:signal=KILL:when={step}", COMMAND, *words).returncode
                if "sync" not in calls:  # Another program's sync takes new names to the disk, but not their data.
                    must("dd", "if=/dev/zero", f"of={folder}/main/other", "count=1", "conv=fsync")
                with mounted(folder, "live", "cut"):
                    check(f"{words[1]}, at {calls} {step}")
            if not failed:
                break
            cuts += 1
            assert step < 2000
    assert cuts > 4
    for image in folder.glob("*.last"):
        image.rename(image.with_suffix(".start"))


def case(folder: Path) -> None:
    shutil.unpack_archive(SOURCE / "tests/released/version-0.4.tar.xz", folder / "old")
    archive, shelf = folder / "main/archive", folder / "shelf/old"
    shutil.copytree(min(mark.parent for mark in (folder / "old").rglob("format")), archive)
    shelf.parent.mkdir()
    for disk in ("main", "shelf"):
        must("mkfs.ext4", "-qd", folder / disk, folder / f"{disk}.start", "32M")
    with mounted(folder, "start", "live"):
        must(COMMAND, "segments", "confirm", shelf)
    for image in folder.glob("*.last"):
        image.rename(image.with_suffix(".start"))
    whole = run(COMMAND, "timeline", archive).stdout
    assert whole.count("\n") > 100

    def check(where: str) -> None:
        said = run(COMMAND, "timeline", archive)
        if "retired segment" in said.stderr:
            run(COMMAND, "segments", "attach", archive, shelf)
            said = run(COMMAND, "timeline", archive)
        require(said.stdout == whole and "FAULT" not in said.stderr, f"{where}: {said.stderr}")

    for words in (("mend", archive, "--jobs", 1), ("retire", archive, shelf, "--keep-days", 0),
                  ("attach", archive, shelf)):
        cut_at_each_step(folder, ("segments", *words), check)
