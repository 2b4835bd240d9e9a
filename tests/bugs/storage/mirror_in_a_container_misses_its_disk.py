"""A relieving mirror runs in a container, whose volume is a folder on the archive's disk. After a reboot the container
starts before that disk is mounted, so its volume is the bare folder on the host's root disk.

Right: it relieves no gateway, as it would not outside a container. With CONTROL=1 there is no container.
"""

from pathlib import Path

from _disks import a_day, mirror, surface
from rig import archived, confirmed, must, require, until, within
from rig.archives import CONTROL, states
from rig.disks import real_disk


def case(folder: Path) -> None:
    mine = surface(folder, keep_days=0)
    disk, point, image = folder / "disk", folder / "mnt", folder / "container"
    for each in (disk, point, image):
        each.mkdir()
    real_disk(disk)
    must("mount", "-t", "tmpfs", "tmpfs", image)
    (image / "data").mkdir()

    def relieve() -> tuple[int, list[str]]:
        """A runtime binds the host's folder into the container's own file system at each start."""
        must("mount", "--bind", point, image / "data")
        code, said = mirror(mine, (point if CONTROL else image / "data") / "archive", "--relieve")
        must("umount", image / "data")
        return code, said["remarks"] + [each["why"] for each in said.get("lacking", ())]

    mine.settle()
    must("mount", "--bind", disk, point)
    confirmed(point / "archive")
    until(lambda: relieve()[0] == 0 and (mine.archives[0] / "segments/keep-days").exists(), "the mirror")
    must("umount", point)
    a_day(mine, "gas")
    code, said = relieve()
    emptied = within(40, lambda: "retired" in states(mine.archives[0]))
    must("mount", "--bind", disk, point)
    later = relieve()
    require(not emptied and "gas" in archived(point / "archive"),
            f"with its disk away the mirror exits {code}, remarks {said}, and the gateway gives its records up. "
            f"Once the disk is back the archive has {len(archived(point / 'archive'))} of 301 stamps: {later}")
