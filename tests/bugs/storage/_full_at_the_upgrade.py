"""A gateway of 0.6 that runs without privileges, as the package's does."""

from pathlib import Path

from _days import a_day
from rig import Mine, must, until
from rig.archives import GATEWAY, own_cache
from rig.disks import real_disk
from rig.old_release import released, use


def start_as_the_service(mine: Mine) -> None:
    mine.launch(0, "setpriv", "--reuid=1234", "--regid=1234", "--clear-groups")
    mine.start(1, 2, 3)
    until(lambda: mine.answers(0), "the service")


def old_gateway(folder: Path) -> Mine:
    """Its own folder and its archive each have an ext4 disk. The archive has one closed segment."""
    own_cache(folder)
    use(released("0.6"))
    real_disk(folder / "device0", size_mb=64)
    mine = Mine(folder, 4, gateways=[0])
    mine.settings[0]["gateway"] |= {"listen": GATEWAY, "keep_days": 0}
    archive = mine.archives[0]
    real_disk(archive.parent)
    folder.chmod(0o755)
    must("chown", "-R", "1234:1234", mine.devices[0], archive.parent)
    start_as_the_service(mine)
    a_day(mine, "old")
    until(lambda: (archive / "segments/keep-days").exists() and (archive / "segments/reserve").exists(), "the upkeep")
    return mine
