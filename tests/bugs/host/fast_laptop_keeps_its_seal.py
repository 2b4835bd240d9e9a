"""One laptop, an hour fast, collects, seals and then revokes with `--date`. Its seal protects a lone stamp."""

import json
from datetime import datetime, timezone
from pathlib import Path

from rig import BUILD, Bridge, Mine, must, require, run, until


def case(folder: Path) -> None:
    mine, archive = Mine(folder, 6, reach=5, anchors=[0, 1, 2]), folder / "archive"
    laptop = ("faketime", "--exclude-monotonic", "-f", "+3600s", BUILD / "bin/meshtime")
    with Bridge(mine.devices[0]), Bridge(mine.devices[1]), Bridge(mine.devices[2]):
        mine.settle()
        until(lambda: all(mine.client(number).now().anchored for number in mine.running), "an anchored mine")
        last_seen = datetime.now(timezone.utc).isoformat(timespec="seconds")
        mine.cut([5], range(5))
        (stamp,) = mine.stamp(5, "roof fall")
        must(*laptop, "collect", archive, mine.devices[5], "--key", mine.collector, "--roster", mine.roster)
        mine.stop(5)
        must(*laptop, "seal", archive)
        must(*laptop, "roster", "revoke", "--mine", mine.authority, "post-5", "--device", mine.devices[0],
             "--effective", last_seen, "--date", datetime.now(timezone.utc).isoformat(timespec="seconds"))
    done = run(BUILD / "bin/meshtime", "--json", "verify", stamp.id, "--archive", archive, "--roster", mine.roster)
    require(done.returncode == 0 and not json.loads(done.stdout)["in_doubt"],
            f"a stamp that was sealed before the revocation is in doubt: {json.loads(done.stdout).get('caution')}")
    (archive / "roster").write_bytes(mine.roster.read_bytes())
    said = run(BUILD / "bin/meshtime", "audit", archive).stdout
    require("covers it, under a roster" in said and "before its issuer was revoked" not in said,
            f"a seal that only the signer's clock puts first is said to be first: {said}")
