"""As gateway_begins_under_a_listed_disk.py, but the gateway runs as docs/install.md says for an archive on another
disk: with ReadWritePaths=-MOUNT_POINT. The first time that it starts with that setting, the disk is not mounted.

Right (docs/gateways.md): "It always waits for a disk that `/etc/fstab` lists", so no device erases on its word.
With CONTROL=1 it runs with no such sandbox.
"""

from pathlib import Path

from rig import Mine, archived, must, require, until, within
from rig.archives import CONTROL, on_no_device, own_cache, run_short_of_room
from rig.disks import real_disk


def case(folder: Path) -> None:
    own_cache(folder)
    mine = Mine(folder, 4, gateways=[0], disks_mb=dict.fromkeys(range(4), 24))
    mine.settings[0]["gateway"]["collector_key"] = str(mine.collector / "key")
    archive, disk = mine.archives[0], folder / "disk"
    real_disk(disk, size_mb=64)
    (folder / "fstab").write_text(f"LABEL=archive {archive.parent} ext4 nofail 0 2\n")
    must("mount", "--bind", folder / "fstab", "/etc/fstab")
    # What systemd does for ReadWritePaths: it binds the folder onto itself, in the service's own namespace.
    sandbox = ("unshare", "--mount", "--propagation", "slave", "sh", "-ec", 'mount --rbind "$0" "$0"; exec "$@"')
    mine.launch(0, *(() if CONTROL else (*sandbox, archive.parent)))
    until(lambda: mine.answers(0), "the gateway")
    mine.start()
    mine.settle()
    issued = {stamp.id for each in range(20) for stamp in mine.stamp(2, f"gas {each}")}
    run_short_of_room(mine)
    erased = on_no_device(mine, issued)

    mine.stop(0)
    must("mount", "--bind", disk, archive.parent)
    for device in mine.devices:
        (device / "filler").unlink()
    mine.start(0)

    def lacking() -> set[str]:
        return issued - {each for ids in archived(archive).values() for each in ids}

    within(60, lambda: not lacking())
    require(not lacking(), f"the gateway began an archive under the mount point, and on its word {len(erased)} of "
                           f"20 stamps were erased on every device. With the disk mounted it lacks {len(lacking())}")
