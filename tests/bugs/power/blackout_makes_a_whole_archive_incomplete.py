"""A blackout stops a calm mine, and the inquiry collects every disk and the gateway's archive. Nothing is missing.

Linux writes a file that nobody syncs 30 to 35 s after it was changed. The cut comes 28 s after such a change.
Right: the audit says SOUND. With CONTROL=1 the cut loses nothing, as when daemons are killed.
"""

import time
from pathlib import Path

import meshtime
from rig import Mine, archived, must, require, run, text, until
from rig.volatile_disks import COMMAND, CONTROL, Disk, blackout


def case(folder: Path) -> None:
    mine = Mine(folder, 5, reach=4, gateways=[0])
    archive = mine.archives[0]
    disks = [Disk(each) for each in (*mine.devices, archive.parent)]
    mine.settle()
    time.sleep(12)
    must("sync", *(each for each in archive.rglob("*") if each.is_file()))
    written = (archive / "reached").read_text()
    until(lambda: (archive / "reached").read_text() != written, "the next change")
    changed = time.monotonic()
    time.sleep(28)
    stamp = mine.client(2).stamp(meshtime.Event.of(b"fall", label="fall", urgent=True))
    assert mine.client(2).wait_delivered(stamp.id) and time.monotonic() - changed < 30
    blackout(mine, disks, "all" if CONTROL else "none")

    inquiry = folder / "inquiry"
    text("collect", inquiry, archive, *mine.devices, "--roster", mine.roster)
    assert {"fall"} == set(archived(archive)) == set(archived(inquiry))
    audit = run(COMMAND, "audit", inquiry)
    said = [line for line in audit.stdout.splitlines() if line.startswith("INCOMPLETE") or "missing gateway" in line]
    require(not said, f"the gateway's archive has every stamp, but the audit says {said}")
