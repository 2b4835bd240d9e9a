"""With no feed, the mine's clock leads the computer's, on which `--effective` is read. An earlier record verifies."""

from datetime import datetime, timedelta, timezone
from pathlib import Path

from rig import BUILD, Mine, require, run


def case(folder: Path) -> None:
    mine, record = Mine(folder, 6, reach=5, voters=range(4)), folder / "record"
    mine.settle()
    record.write_bytes(mine.stamp(5, "roof fall")[0].record)
    now = (datetime.now(timezone.utc) - timedelta(seconds=120)).isoformat()
    revoked = run(BUILD / "bin/meshtime", "roster", "revoke", "--mine", mine.authority, "post-5",
                  "--device", mine.devices[0], "--date", now, "--effective", now)
    assert revoked.returncode == 0 and "ahead of this computer's" in revoked.stderr, revoked
    done = run(BUILD / "bin/meshtime", "verify", record, "--roster", mine.roster)
    require(done.returncode == 0, f"a record from before --effective is void: {done.stdout}")
