"""/etc/fstab is readable only by root, as on a host whose fstab has a share's password. The gateway and the mirror run
as a user of their own, as the packaged service does. No disk is missing, and fstab names none of their folders.

Right: the gateway archives and delivers alarms, and a mirror that relieves nobody is filled, as in 0.7.
With CONTROL=1 everybody may read /etc/fstab.
"""

import os
import time
from pathlib import Path

import meshtime
from rig import BUILD, Mine, archived, must, require, run, until, within

CONTROL = os.environ.get("CONTROL") == "1"
AS_A_USER = ("setpriv", "--reuid=65534", "--regid=65534", "--clear-groups")


def case(folder: Path) -> None:
    folder.chmod(0o755)
    mine = Mine(folder, 4, gateways=[0])
    mine.settings[0]["gateway"]["listen"] = "127.0.2.1"
    (folder / "fstab").write_text("//office/plans /mnt/plans cifs username=plans,password=made-up,noauto 0 0\n")
    (folder / "fstab").chmod(0o644 if CONTROL else 0o600)
    must("mount", "--bind", folder / "fstab", "/etc/fstab")
    (folder / "room").mkdir()
    must("cp", mine.roster, mine.collector / "roster")
    must("chown", "-R", "65534:65534", mine.devices[0], mine.archives[0].parent, mine.collector, folder / "room")
    mine.launch(0, *AS_A_USER)
    until(lambda: mine.answers(0), "the gateway")
    mine.start(1, 2, 3)
    mine.settle()
    alarm = mine.client(2).stamp(meshtime.Event.of(b"CH4 2.1%", label="gas", carry=True, urgent=True))
    kept = within(45, lambda: time.sleep(1) or "gas" in archived(mine.archives[0]))
    delivered = mine.client(2).wait_delivered(alarm.id, timeout_s=5)
    said = [line for line in mine.log(0).splitlines() if "fstab" in line][:1]

    # As root, so that the mirror has a sound gateway.
    mine.stop(0)
    mine.start(0)
    until(lambda: time.sleep(1) or "gas" in archived(mine.archives[0]), "the upload")
    done = run(*AS_A_USER, BUILD / "bin/meshtime", "mirror", folder / "room/all", "--key", mine.collector,
               "--gateway", "127.0.2.1")
    mirrored = "gas" in archived(folder / "room/all")
    require(kept and mirrored, f"the alarm is archived: {kept}, delivered: {delivered}. The gateway says {said}. The "
                               f"mirror is filled: {mirrored}. It exits {done.returncode}: {done.stdout}{done.stderr}")
