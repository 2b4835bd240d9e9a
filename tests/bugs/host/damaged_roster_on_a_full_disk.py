"""A daemon starts on a full disk with a damaged roster, and a sound copy. It runs, then and once there is room."""

from pathlib import Path

from rig import Mine, fill, require, within


def case(folder: Path) -> None:
    mine = Mine(folder, 3, disks_mb={2: 8})
    mine.start()
    mine.stamp(2, "shift begins")
    mine.stop(2)
    with (mine.devices[2] / "roster").open("r+b") as file:
        file.seek(300)
        file.write(b"rot")
    filler = fill(mine.devices[2])
    mine.launch(2)
    require(within(30, lambda: mine.answers(2)), "it does not start on a full disk")
    mine.stop(2)
    filler.unlink()
    mine.launch(2)
    require(within(30, lambda: mine.answers(2)), f"it does not start, with room and a sound copy: {mine.log(2)}")
