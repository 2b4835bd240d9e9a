"""With no feed, a lone device stamps. It is then revoked by a clock that is behind the mine's. Its record verifies."""

from datetime import datetime, timedelta, timezone
from pathlib import Path

from rig import BUILD, Mine, require, run, text


def case(folder: Path) -> None:
    mine = Mine(folder, 6, reach=5)
    mine.settle()
    mine.cut([5], range(5))
    (stamp,) = mine.stamp(5, "roof fall")
    mine.stop()
    (folder / "record").write_bytes(stamp.record)
    date = datetime.now(timezone.utc) - timedelta(seconds=120)
    text("roster", "revoke", "--mine", mine.authority, "post-5", "--date", date.isoformat(timespec="seconds"),
         *(f"--alive=post-{each}" for each in range(5)))
    done = run(BUILD / "bin/meshtime", "verify", folder / "record", "--roster", mine.roster)
    require(done.returncode == 0, f"a later revocation fails it: {done.stdout}")
