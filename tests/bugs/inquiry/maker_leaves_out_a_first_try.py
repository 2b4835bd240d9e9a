"""A bundle's maker keeps a retry that a note dates, and leaves out the event's first try, as version 0.5 did.

Right: the bundle does not verify under the archive's root.
"""

from pathlib import Path

from _timeless_retry import play
from rig import must, require, rows
from rig.inquiry import second_verifier
from rig.old_release import released, store_as_0_5_did


def case(folder: Path) -> None:
    maker, bundle = released("0.5") / "bin/meshtime", folder / "bundle"
    archive, _, alarm = play(folder)
    store_as_0_5_did(archive)
    for words in (["seal"], ["reconcile"], ["bundle", "--around", alarm.id, "--out", bundle]):
        must(maker, *words, archive)
    assert "shot" in [row["label"] for row in rows(bundle / "timeline.csv")]
    require(second_verifier(bundle) != "VERIFIED", "a bundle with the shot after the alarm is VERIFIED")
