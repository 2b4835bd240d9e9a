"""What the cases about ended gateways share."""

import json
from pathlib import Path

from rig import Mine, run
from rig.archives import COMMAND, own_cache, uploaded


def two_gateways(folder: Path) -> Mine:
    own_cache(folder)
    mine = Mine(folder, 7, reach=4, gateways=[0, 6])
    mine.settle()
    uploaded(mine, "before")
    return mine


def on_another_day(shift: str, *words: object) -> tuple[int, dict]:
    """Shows one command another date, in place of waiting."""
    done = run("env", "NO_FAKE_STAT=1", "FAKETIME_DONT_FAKE_MONOTONIC=1", "faketime", "-f", shift,
               COMMAND, "--json", *words)
    return done.returncode, json.loads(done.stdout)


def gateways_owed(audit: dict) -> list[str]:
    return [each["detail"] for each in audit["findings"] + audit["uncovered"] if each["kind"] == "missing gateway"]
