"""A keyed shot is retried five minutes later, from an empty disk. The archive is sealed, and in time the segment with
the first try is retired. An auditor bundles an alarm that came just before the retry.

Right: the bundle verifies, or `bundle` says that a retired segment is needed.
With CONTROL=1 the seal is made after the retiring.
"""

import time
from pathlib import Path

from _late_retry import HOLDERS, play
from rig import confirmed, require, text
from rig.archives import at_another_time, states, verdict
from rig.inquiry import CONTROL, meshtime_run, second_verifier


def case(folder: Path) -> None:
    mine, _, _, alarm = play(folder, lambda _: time.sleep(300))
    archive, bundle = folder / "kept", folder / "bundle"
    text("collect", archive, *(mine.devices[each] for each in HOLDERS), "--roster", mine.roster)
    text("segments", "mend", archive)
    at_another_time("+1d", "collect", archive, *mine.devices)
    if not CONTROL:
        text("seal", archive)
    text("segments", "retire", archive, confirmed(folder / "shelf"), "--keep-days", 0)
    assert states(archive).count("retired") == 1
    text("seal", archive)
    assert meshtime_run("audit", archive).returncode == 0
    made = meshtime_run("bundle", archive, "--around", alarm.id, "--out", bundle)
    audit, second = meshtime_run("audit", bundle), second_verifier(bundle)
    require("retired" in made.stderr or (audit.returncode == 0 and second.startswith("VERIFIED")),
            f"a sound archive's bundle is {second}: {verdict(audit)}")
