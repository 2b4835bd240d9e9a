"""`events` leaves an index in the archive. `collect` does not take that for a device's store."""

from pathlib import Path

from rig import BUILD, Mine, require, run, text


def case(folder: Path) -> None:
    mine = Mine(folder, 5, reach=4)
    mine.settle()
    text("--device", mine.devices[4], "stamp", __file__, "--retry-key", "first", "--out", folder / "record")
    mine.stop()
    text("collect", first := folder / "first", *mine.devices)
    text("events", first)
    assert (first / "tries.db").exists()
    done = run(BUILD / "bin/meshtime", "collect", folder / "second", first)
    require(done.returncode == 0, f"a sound archive is not collected in full: {done.stdout}{done.stderr}")
