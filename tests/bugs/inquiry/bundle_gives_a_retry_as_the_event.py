"""A keyed "shot" is stamped, and the roof falls. Its two holders are buried, and 15 s later its issuer restarts on an
empty disk, with one neighbour in reach. A gas alarm is stamped elsewhere. The client then repeats the shot's request,
before its device has a time again. The cut heals, all disks are recovered, and the auditor follows docs/auditing.md:
collect, seal, reconcile, and a bundle of the 10 s around the alarm.

Right: the bundle agrees with the archive, in which the shot came about 20 s before the alarm.
CONTROL=1 leaves out `reconcile`.
"""

from pathlib import Path

from _timeless_retry import play
from rig import ask, require, rows, text
from rig.inquiry import CONTROL, meshtime_run, second_verifier, timeline


def case(folder: Path) -> None:
    (archive, retry, alarm), bundle = play(folder), folder / "bundle"
    text("seal", archive)
    if not CONTROL:
        text("reconcile", archive)
    truth = ask("compare", retry.id, alarm.id, "--archive", archive)
    assert truth["order"] == "before", truth
    assert "shot" not in [row["label"] for row in timeline(archive, "--around", alarm.id)[0]]
    print(text("bundle", archive, "--around", alarm.id, "--out", bundle))
    print(meshtime_run("compare", retry.id, alarm.id, "--archive", bundle / "excerpt").stdout)
    for row in (each for each in rows(bundle / "timeline.csv") if each["label"] == "shot"):
        require(False, f"the shot came {int(truth['gap_least_ns']) / 1e9:.1f} s before the alarm. The bundle has it "
                       f"{row['against_previous']} the alarm, at {row['utc']!r}, with the caution {row['caution']!r} "
                       f"and other_tries {row['other_tries']!r}. Its audit exits "
                       f"{meshtime_run('audit', bundle).returncode}, and the second verifier says "
                       f"{second_verifier(bundle)}")
