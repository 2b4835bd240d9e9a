"""Hosts with the default ratings reboot or stall. Five minutes later the mine is tight again."""

from pathlib import Path

from rig import BUILD, require, run


def case(_: Path) -> None:
    for seed in (2398, 1078):
        done = run(BUILD / "bin/meshtime-lab", "sweep", "--installed", "--seed", seed, timeout_s=None)
        assert done.returncode in (0, 1), done.stderr
        require(done.returncode == 0, done.stdout)
