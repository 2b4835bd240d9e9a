"""A mirror of 0.6 has relieved its gateway for some time. Once it started without its disk, and rightly relieved none.
The mirror's host is upgraded first, with the disk mounted. Before the gateway's turn comes, that host again starts
without the disk, which /etc/fstab lists.

Right (docs/archive.md, Retention): nothing is given up to an archive that was begun on a mount point with no disk.
Both releases refuse that by themselves. With CONTROL=1 the gateway has been upgraded too.
"""

import json
import signal
from pathlib import Path

from _days import a_day, stamps_of
from rig import BUILD, Mine, must, require, run, until, within
from rig.archives import CONTROL, GATEWAY, own_cache, states
from rig.disks import real_disk
from rig.old_release import released, use


def case(folder: Path) -> None:
    own_cache(folder)
    old = released("0.6")
    use(old)
    mine = Mine(folder, 4, gateways=[0])
    mine.settings[0]["gateway"] |= {"listen": GATEWAY, "keep_days": 0}
    disk, point = folder / "disk", folder / "srv"
    point.mkdir()
    real_disk(disk, size_mb=64)
    must("mount", "--bind", disk, point)
    (folder / "fstab").write_text(f"LABEL=archive {point} ext4 nofail 0 2\n")
    must("mount", "--bind", folder / "fstab", "/etc/fstab")

    def relieve(build: Path) -> "tuple[int, dict[str, object]]":
        done = run(build / "bin/meshtime", "--json", "mirror", point / "archive", "--key", mine.collector, "--roster",
                   mine.roster, "--gateway", GATEWAY, "--relieve")
        return done.returncode, json.loads(done.stdout)

    def relieved(build: Path) -> bool:
        relieve(build)
        return within(8, lambda: "here" not in states(mine.archives[0]))

    mine.settle()
    a_day(mine, "monday")
    until(lambda: relieved(old), "the relief by 0.6")
    must("umount", point)
    assert "not mounted" in str(relieve(old)[1]["remarks"])
    must("mount", "--bind", disk, point)
    if CONTROL:
        mine.stop(how=signal.SIGKILL)
        use(BUILD)
        mine.settle()
    assert relieve(BUILD)[0] == 0

    must("umount", point)
    a_day(mine, "tuesday")
    code, said = relieve(BUILD)
    emptied = within(30, lambda: "here" not in states(mine.archives[0]))
    must("mount", "--bind", disk, point)
    later = relieve(BUILD)[1]
    has = stamps_of("tuesday", point / "archive")
    require(not emptied and has == 100,
            f"with its disk away the mirror exits {code}, remarks {said['remarks']}, and the gateway gives its records "
            f"up. Once the disk is back the archive has {has} of that day's 100 stamps: {later['lacking']}")
