"""An archive is kept on a share: SFTP through sshfs, with its cached names and its dates in whole seconds."""

import socket
import subprocess
from pathlib import Path

from _other_disks import keep_an_archive_on
from rig import run, until


def case(folder: Path) -> None:
    served, disk = folder / "served", folder / "disk"
    served.mkdir()
    disk.mkdir()
    for end, words in zip(socket.socketpair(), (["/usr/lib/openssh/sftp-server"],
                                                ["sshfs", "-f", "-o", "passive", f":{served}", str(disk)])):
        subprocess.Popen(words, stdin=end.fileno(), stdout=end.fileno())
    until(disk.is_mount, "the share")
    try:
        keep_an_archive_on(disk, folder)
    finally:
        run("umount", disk)
