"""Sound disks are collected after a power cut, which empties /dev/shm. `collect` finds nothing wrong with them."""

from pathlib import Path

from rig import BUILD, Mine, archived, require, run


def case(folder: Path) -> None:
    mine, archive = Mine(folder, 5, reach=4), folder / "archive"
    mine.settle()
    mine.stamp(4, "roof fall")
    mine.stop()
    for device in mine.devices:
        (device / "page").resolve().unlink()
    done = run(BUILD / "bin/meshtime", "collect", archive, *mine.devices)
    assert "roof fall" in archived(archive)
    require(done.returncode == 0, f"collect faults sound disks: exit {done.returncode}\n{done.stdout}{done.stderr}")
