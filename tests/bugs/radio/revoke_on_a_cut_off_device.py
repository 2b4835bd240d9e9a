"""The operator's device is cut off. `revoke` there does not take away the quorum that the rest of the mine has."""

from pathlib import Path

from rig import BUILD, Mine, require, run


def case(folder: Path) -> None:
    mine = Mine(folder, 7, reach=6)
    mine.settle()
    mine.cut([0], range(1, 7))
    done = run(BUILD / "bin/meshtime", "roster", "revoke", "--mine", mine.authority, "post-4", "post-5", "post-6",
               "--device", mine.devices[0])
    require(done.returncode != 0, f"three voters of seven are revoked: {done.stdout}{done.stderr}")
