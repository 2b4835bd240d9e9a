"""A running device is revoked while its lease lasts. `wait` there says NO GO, and why."""

from pathlib import Path

from rig import BUILD, Mine, require, run, status, text, until


def case(folder: Path) -> None:
    mine = Mine(folder, 7, reach=6)
    mine.settle()
    words = (BUILD / "bin/meshtime", "--device", mine.devices[6], "wait", "--within-us", 100_000, "--timeout-s", 0)
    until(lambda: run(*words).returncode == 0, "a GO")
    version = status(mine.devices[6])["roster_version"]
    text("roster", "revoke", "--mine", mine.authority, "post-6")
    mine.install(0)
    until(lambda: status(mine.devices[6])["roster_version"] > version, "the revocation")
    done = run(*words)
    require(done.returncode == 1 and "revoked" in done.stdout, f"it says {done.stdout}")
