"""One bit of a device's roster flips while it is stopped. It starts all the same, with no visit."""

from pathlib import Path

from rig import Mine, require, until


def case(folder: Path) -> None:
    mine = Mine(folder, 3)
    mine.start()
    mine.stop(0)
    damaged = bytearray(mine.roster.read_bytes())
    damaged[len(damaged) // 2] ^= 4
    (mine.devices[0] / "roster").write_bytes(damaged)
    daemon = mine.launch(0)
    until(lambda: daemon.poll() is not None or mine.answers(0), "the daemon")
    require(daemon.poll() is None, "the daemon does not start")
    require((mine.devices[0] / "roster").read_bytes() == mine.roster.read_bytes(), "the roster is not mended")
    mine.stop(0)
    (mine.devices[0] / "roster").write_bytes(damaged[:8].ljust(len(damaged), b"\0"))
    daemon = mine.launch(0)
    until(lambda: daemon.poll() is not None or mine.answers(0), "the daemon")
    require(daemon.poll() is None, "zeros are taken for another mine's roster")
