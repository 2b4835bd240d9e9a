"""A merge gives `fan` another number, and it loses its disk. Its client retries an event before it has a time again,
and `reconcile` dates that retry.

Right: a bundle of the retry's time agrees with the archive, in which the event came earlier.
CONTROL=1 leaves out `reconcile`.
"""

import time
from pathlib import Path

from _one_number import merged
from rig import require, rows, text, until
from rig.inquiry import CONTROL, meshtime_run, second_verifier, timeline

FAN = 5


def case(folder: Path) -> None:
    mine, archive, ids = merged(folder)
    mine.wipe(FAN)
    mine.install(*range(6))
    mine.heal()
    time.sleep(5)
    span = ("--from", f"@{time.time():.3f}", "--to", f"@{time.time() + 3600:.3f}")
    mine.start(FAN)
    retry, = mine.stamp(FAN, "started", keyed=True)
    assert retry.id != ids["fan"][0] and not retry.answer.interval
    mine.start()
    until(lambda: mine.client(FAN).now().interval, "a time in the new era")
    mine.stamp(FAN, "running")
    mine.stop()
    text("collect", archive, *mine.devices)
    if not CONTROL:
        text("reconcile", archive)
    assert [row["label"] for row in timeline(archive, *span)[0]] == ["running"]
    bundle = folder / "bundle"
    text("bundle", archive, *span, "--out", bundle)
    for row in rows(bundle / "timeline.csv"):
        require(row["id"] != retry.id,
                f"the event was first stamped as {ids['fan'][0]}. The bundle has it at {row['time']}, with other_tries "
                f"{row['other_tries']!r}. Its audit exits {meshtime_run('audit', bundle).returncode}, and the second "
                f"verifier says {second_verifier(bundle)}")
