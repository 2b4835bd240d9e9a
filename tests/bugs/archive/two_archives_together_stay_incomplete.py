"""An inquiry spans a finished archive and the next, so the auditor collects both into a new one.

Right: that has every record, and does not say that it lacks any. One that skips a month does say so, in any order.
With CONTROL=1 the gateway was never relieved.
"""

from pathlib import Path

from rig import Mine, archived, confirmed, require, run, text, until
from rig.archives import CONTROL, GATEWAY, command, uploaded, verdict
from rig.surface import events, mirror_once, mirror_words


def case(folder: Path) -> None:
    mine, both = Mine(folder, 4, gateways=[0]), folder / "both"
    first, second, kept = folder / "2027-01", folder / "2027-02", mine.archives[0]
    mine.settings[0]["gateway"] |= {"listen": GATEWAY, "keep_days": 0}
    mine.settle()
    uploaded(mine, "january")
    text("segments", "mend", kept)
    until(lambda: run(*mirror_words(mine, confirmed(first)), *["--relieve"] * (not CONTROL)).returncode == 0
          and (CONTROL or "january" not in archived(kept)), "the first archive")
    text("collect", january := folder / "backup", first)
    uploaded(mine, "february")
    mirror_once(mine, second)
    text("collect", both, first, second)
    code, lines, warning = events(both)
    assert {each["label"] for each in lines} == {"january", "february"}
    require(code == 0, f"nothing is missing, but `events` says {warning}; {verdict(command('audit', both))}")
    if CONTROL:
        return
    text("segments", "mend", kept)
    until(lambda: run(*mirror_words(mine, confirmed(first)), "--relieve") and "february" not in archived(kept),
          "the relief")
    uploaded(mine, "march")
    mirror_once(mine, third := folder / "2027-03")
    for source in (third, january):
        command("collect", folder / "ends", source)
    code, lines, _ = events(folder / "ends")
    assert {each["label"] for each in lines} == {"january", "march"}
    require(code == 1, "a month is missing, and `events` does not say so")
