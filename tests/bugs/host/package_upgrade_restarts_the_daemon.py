"""The package's script restarts a daemon that runs, and its service does not wait for the network.

One with an earlier radio is signalled first, so that it does not wait to hand over.
`systemctl` is a stand-in that notes what it is told.
"""

import os
from pathlib import Path

from rig import SOURCE, must, require, run


def script(file: Path, body: str) -> None:
    file.parent.mkdir(parents=True, exist_ok=True)
    file.write_text(f"#!/bin/sh\n{body}\n")
    file.chmod(0o755)


def case(folder: Path) -> None:
    told, programs = folder / "told", folder / "bin"
    script(folder / "share/meshtime/setup-host", "true")
    must("mount", "-t", "overlay", "-o", f"lowerdir={folder}/share:/usr/share", "overlay", "/usr/share")
    Path("/run/systemd/system").mkdir(parents=True)
    for earlier, code in (("0.3.9", 0), ("0.4.0", 0), ("0.10.0", 1), ("", 0)):
        script(programs / "systemctl", f'echo "$@" >> {told}; exit {code}')
        told.write_text("")
        done = run("env", f"PATH={programs}:{os.environ['PATH']}", "sh", SOURCE / "packaging/debian/postinst",
                   "configure", earlier)
        require(done.returncode == 0, f"from {earlier!r}, the install fails: {done.stderr}")
        hurry = "kill --kill-who=main meshtimed.service\n" if earlier in ("0.3.9", "0.4.0") else ""
        require(told.read_text() == hurry + "try-restart meshtimed.service\n",
                f"from {earlier!r}, systemd is told {told.read_text()!r}")
    unit = (SOURCE / "packaging/meshtimed.service").read_text().splitlines()
    require("Restart=always" in unit, "nothing starts a daemon that has died")
    require(not any("network-online" in line for line in unit if not line.startswith("#")), "it waits for the network")
