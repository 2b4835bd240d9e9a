"""Two devices had one number until a merge. One of them stamps before it has a time, which `reconcile` then dates.

Right: the second verifier accepts an honest bundle of the other one's stamps, as `audit` does.
CONTROL=1 leaves out the stamp with no time.
"""

import time
from pathlib import Path

from _one_number import merged
from rig import require, text, until
from rig.inquiry import CONTROL, meshtime_run, second_verifier

PUMP = 4


def case(folder: Path) -> None:
    began = int(time.time())
    mine, archive, _ = merged(folder)
    mine.install(*range(6))
    mine.heal()
    mine.start(PUMP)
    if not CONTROL:
        assert not mine.stamp(PUMP, "switched on")[0].answer.interval
    mine.start()
    until(lambda: mine.client(PUMP).now().interval, "a time in the new era")
    mine.stamp(PUMP, "running")
    mine.stop()
    text("collect", archive, *mine.devices)
    text("reconcile", archive)
    bundle = folder / "bundle"
    text("bundle", archive, "--devices", "fan", "--from", f"@{began}", "--to", f"@{began + 3600}", "--out", bundle)
    assert meshtime_run("audit", bundle).returncode == 0
    verdict = second_verifier(bundle)
    require(verdict.startswith("VERIFIED"), f"the second verifier says {verdict}")
