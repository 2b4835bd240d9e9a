"""A daemon refuses a store that it had in another mine, and says what to do."""

from pathlib import Path

from rig import Mine, eventually, require


def case(folder: Path) -> None:
    trial, mine = Mine(folder / "trial", 3), Mine(folder / "real", 3)
    trial.start(0)
    trial.stamp(0, "test")
    trial.stop()
    for file in trial.devices[0].glob("store.db*"):
        file.rename(mine.devices[0] / file.name)
    daemon = mine.launch(0)
    eventually(30, lambda: daemon.poll() == 2, "it runs on another mine's store")
    require("of another mine" in mine.log(0), "the cause is not named")
    mine.wipe(0)
    mine.start(0)
