"""Members of a young mine's datum lie in turn. They move its rate by at most 1 ppm."""

from pathlib import Path

from rig import BUILD, require, run


def case(_: Path) -> None:
    done = run(BUILD / "bin/meshtime-lab", "sweep", "--seed", 9940071, timeout_s=None)
    assert done.returncode in (0, 1), done.stderr
    require(done.returncode == 0, done.stdout)
