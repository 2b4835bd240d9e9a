"""A host's disk is btrfs. Its subvolume `@` is mounted, and `@/var` on that one's `var`, as /etc/fstab says. That is
how openSUSE lays a disk out with no snapshots. The gateway's archive is in `var`.

Right (docs/gateways.md): a gateway waits only for a disk that is not mounted. With CONTROL=1 the subvolume is `@var`.
With RELEASE=0.7 the mine runs that release.
"""

import os
from pathlib import Path

from rig import Mine, archived, must, require, status, within
from rig.archives import CONTROL, own_cache
from rig.disks import real_disk
from rig.old_release import released, use


def case(folder: Path) -> None:
    own_cache(folder)
    if "RELEASE" in os.environ:
        use(released(os.environ["RELEASE"]))
    top, root, inner = folder / "top", folder / "root", "@var" if CONTROL else "@/var"
    real_disk(top, "btrfs", size_mb=200)
    disk = must("findmnt", "-n", "-o", "SOURCE", top).strip()
    for name in ("@", inner):
        must("btrfs", "subvolume", "create", top / name)
    for point, name in ((root, "@"), (root / "var", inner)):
        point.mkdir(exist_ok=True)
        must("mount", "-o", f"subvol={name}", disk, point)
    (folder / "fstab").write_text(f"{disk} {root} btrfs subvol=/@ 0 0\n{disk} {root}/var btrfs subvol=/{inner} 0 0\n")
    must("mount", "--bind", folder / "fstab", "/etc/fstab")

    mine = Mine(folder, 4, gateways=[0])
    mine.settings[0]["gateway"]["archive"] = str(archive := root / "var/archive")
    mine.settle()
    mine.stamp(2, "roof fall")
    require(within(40, lambda: "roof fall" in archived(archive)),
            f"with its disk mounted, the gateway archives nothing: {status(mine.devices[0])['warnings']}")
