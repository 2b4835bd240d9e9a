"""A retry reaches an archive before its first try. A consumer of version 0.5 reads both, and leaves its index.

Right: after the upgrade, `events` cautions the retry, as it does with no index. With CONTROL=1 there was no consumer.
"""

from pathlib import Path

from _late_retry import HOLDERS, ISSUER, OTHERS, play
from rig import must, require, run
from rig.inquiry import CONTROL
from rig.old_release import released
from rig.surface import events


def case(folder: Path) -> None:
    old, archive = released("0.5") / "bin/meshtime", folder / "old"
    mine, _, retry, _ = play(folder)
    for devices in ((*OTHERS, ISSUER), HOLDERS):
        run(old, "collect", archive, *(mine.devices[each] for each in devices))
    if not CONTROL:
        must(old, "events", archive)
    line, = (each for each in events(archive)[1] if each["label"] == "shot")
    require(line["id"] != retry.id or line["caution"], "`events` gives the retry's time, with no caution")
