"""An installer runs `meshtime join`, sees that a neighbour has passed the request on, and switches the unit off.

The packaged units are enabled by the real `systemctl`, with no manager running. This script stands in for the manager:
it starts the daemon for `--now`. The unit's disk has /etc/systemd/system and /var/lib/meshtime in one file system.
Right: "The service goes on asking, even across power cuts" (docs/install.md), so it is still enabled.
With CONTROL=1 the installer runs `sync` first.
"""

import os
import shutil
import subprocess
from pathlib import Path

from rig import SOURCE, Mine, ask, must, require, run, until
from rig.volatile_disks import COMMAND, CONTROL

UNITS, DEVICE = Path("/etc/systemd/system"), Path("/var/lib/meshtime")


def case(folder: Path) -> None:
    mine = Mine(folder, 5, reach=4, gateways=[0])
    mine.devices.append(DEVICE)
    mine.settings = [mine._settings(number, 5, False) if number else mine.settings[0] for number in range(6)]
    mine.start(*range(5))
    mine.settle()

    root, image, after = folder / "root", folder / "image", folder / "after"
    for each in ("etc/systemd/system/multi-user.target.wants", "var/lib/meshtime"):
        (root / each).mkdir(parents=True)
    for unit in (SOURCE / "packaging").glob("*.service"):
        shutil.copy(unit, root / "etc/systemd/system")
    must("mkfs.ext4", "-q", "-b", 4096, "-d", root, image, "64M")
    must("mount", "-o", "loop", image, root)
    must("mount", "--bind", root / "var/lib", DEVICE.parent)
    Path("/run/systemd/system").mkdir(parents=True)
    systemctl, started = shutil.which("systemctl"), folder / "started"
    (folder / "bin").mkdir()
    (folder / "bin/systemctl").write_text(f'#!/bin/sh\n{systemctl} --root={root} "$1" "$2" "$4" && touch {started}\n')
    (folder / "bin/systemctl").chmod(0o755)

    def is_enabled(disk: Path) -> str:
        return run(systemctl, f"--root={disk}", "is-enabled", "meshtimed.service").stdout.strip()

    join = subprocess.Popen([COMMAND, "join", "--authority", ask("roster", "show", mine.roster)["authority"]],
                            env=os.environ | {"PATH": f"{folder}/bin:{os.environ['PATH']}"})
    until(started.exists, "the service to be enabled")
    mine.launch(5)
    assert join.wait() == 0 and is_enabled(root) == "enabled"
    if CONTROL:
        must("sync", "--file-system", root)
    must("cp", image, folder / "cut")
    mine.stop(5)
    must("umount", DEVICE.parent)

    after.mkdir()
    must("mount", "-o", "loop", folder / "cut", after)
    assert (after / "var/lib/meshtime/authority").exists()
    require(is_enabled(after) == "enabled", f"`join` exited 0, but after the cut its service is {is_enabled(after)}")
