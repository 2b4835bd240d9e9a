"""A relieving mirror runs on a host of its own, with its archive on that host's root disk. The archive is collected
onto a new disk, which is mounted over it, listed in /etc/fstab and confirmed. One day that disk is not mounted, so the
mirror finds the old archive. That happens after one confirmation, and again after two.

Right (docs/archive.md, Retention): "one on the root disk once another disk has been used" is refused.
With CONTROL=1 the mirror runs on the gateway's own host.
"""

import json
import shutil
from pathlib import Path

from _days import a_day, stamps_of
from rig import BUILD, Mine, must, require, run, until, within
from rig.archives import COMMAND, CONTROL, GATEWAY, own_cache, states
from rig.disks import real_disk


def another_host(root: Path, folder: Path) -> None:
    """A root disk with this host's programs. `folder` is an empty folder there."""
    real_disk(root, size_mb=64)
    for shared in map(Path, ("/usr", "/bin", "/lib", "/lib64", "/dev", "/proc", "/sys", (BUILD / "bin").resolve())):
        if shared.exists():
            (root / shared.relative_to("/")).mkdir(parents=True, exist_ok=True)
            must("mount", "--rbind", shared, root / shared.relative_to("/"))
    for own in (Path("/etc"), Path("/tmp"), folder):
        (root / own.relative_to("/")).mkdir(parents=True, exist_ok=True)
    (root / "etc/machine-id").write_text("5" * 32 + "\n")


def case(folder: Path) -> None:
    own_cache(folder)
    mine = Mine(folder, 4, gateways=[0])
    mine.settings[0]["gateway"] |= {"listen": GATEWAY, "keep_days": 0}
    root, home = Path("/") if CONTROL else folder / "host", folder / "surface"
    if not CONTROL:
        another_host(root, folder)
    outside = root / home.relative_to("/")
    for each in ("srv", "new"):
        (outside / each).mkdir(parents=True)
    shutil.copytree(mine.collector, outside / "collector")
    shutil.copy(mine.roster, outside / "roster")
    archive, disk = home / "srv/archive", folder / "disk"

    def there(*words: object) -> "tuple[int, str]":
        done = run("chroot", root, COMMAND.resolve(), *words)
        return done.returncode, (done.stdout + done.stderr).strip()

    def relieve() -> "tuple[int, str]":
        return there("--json", "mirror", archive, "--key", home / "collector", "--roster", home / "roster",
                     "--gateway", GATEWAY, "--relieve")

    def relieved() -> bool:
        relieve()
        return within(8, lambda: "here" not in states(mine.archives[0]))

    def require_no_loss_with_the_disk_away(day: str) -> None:
        must("umount", outside / "srv")
        a_day(mine, day)
        code, said = relieve()
        emptied = within(30, lambda: "here" not in states(mine.archives[0]))
        must("mount", "--bind", disk, outside / "srv")
        later = json.loads(relieve()[1].splitlines()[0])
        has = stamps_of(day, disk / "archive")
        require(not emptied and has == 100,
                f"with its disk away the mirror exits {code}, remarks {json.loads(said)['remarks']}, and the gateway "
                f"gives its records up. Once the disk is back the archive has {has} of {day}'s 100 stamps: "
                f"{later['lacking']}")

    mine.settle()
    a_day(mine, "monday")
    until(lambda: relieve()[0] == 0, "the mirror")
    assert there("segments", "confirm", archive)[0] == 0
    until(relieved, "the first relief")

    real_disk(disk, size_mb=64)
    must("mount", "--bind", disk, outside / "new")
    assert there("collect", home / "new/archive", archive)[0] == 0
    must("umount", outside / "new")
    must("mount", "--bind", disk, outside / "srv")
    if not CONTROL:
        (root / "etc/fstab").write_text(f"LABEL=archive {home / 'srv'} ext4 nofail 0 2\n")
    # After the first, it could still be a trial, so no relief is owed yet.
    assert there("segments", "confirm", archive)[0] == 0
    relieve()
    require_no_loss_with_the_disk_away("tuesday")

    assert there("segments", "confirm", archive)[0] == 0
    a_day(mine, "wednesday")
    until(relieved, "the relief by the new disk")
    require_no_loss_with_the_disk_away("thursday")
