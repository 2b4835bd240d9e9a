"""A client saves a capture and a retry key, as docs/retries.md says, and can only send the request 170 s later.
The device has made another stamp just before that.

Right: the late stamp has no time, and verifies. The audit of this sound mine finds no fault.
CONTROL=1 sends the request after 100 s.
"""

import time
from pathlib import Path

from rig import Mine, ask, require, text
from rig.inquiry import CONTROL, collected, meshtime_run, second_verifier


def case(folder: Path) -> None:
    mine = Mine(folder, 5, reach=4)
    mine.settle()
    time.sleep(10)
    device, alarm = ["--device", mine.devices[2]], folder / "alarm.txt"
    alarm.write_text("CH4 2.1%")
    mine.stamp(2, "before")
    at = text("capture", *device).strip()
    time.sleep(100 if CONTROL else 170)
    mine.stamp(2, "routine reading")
    late = ask("stamp", alarm, "--at", at, "--retry-key", "alarm 17", "--out", folder / "alarm.record", *device)
    print("the late stamp:", late["id"], late["status"], late["reason"])
    time.sleep(45)
    archive = collected(mine)
    audit = meshtime_run("audit", archive)
    verify = meshtime_run("verify", late["id"], "--archive", archive)
    bundle = meshtime_run("bundle", archive, "--from", "2020-01-01", "--out", folder / "bundle")
    print(audit.stdout, verify.stdout.splitlines()[0], bundle.stdout, second_verifier(folder / "bundle"), sep="\n")
    require(audit.returncode == verify.returncode == bundle.returncode == 0,
            f"a sound device is charged with backdating: audit, verify and bundle exit {audit.returncode}, "
            f"{verify.returncode} and {bundle.returncode}: {verify.stdout.splitlines()[0]}")
