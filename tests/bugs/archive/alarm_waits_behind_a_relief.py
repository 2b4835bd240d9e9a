"""A mirror on a slow link relieves a gateway of forty segments. An alarm comes once the first is released.

It must reach the mirror before the last is.
"""

import subprocess
import time
from pathlib import Path

import meshtime
from rig import Mine, archived, confirmed, require, text, until
from rig.archives import GATEWAY, states, uploaded
from rig.surface import mirror_words

SEGMENTS = 40


def case(folder: Path) -> None:
    mine, archive = Mine(folder, 4, gateways=[0]), folder / "all"
    mine.settings[0]["gateway"] |= {"listen": GATEWAY, "keep_days": 0}
    mine.settle()
    kept = mine.archives[0]
    for each in range(SEGMENTS):
        uploaded(mine, f"old {each}")
        text("segments", "mend", kept)
    time.sleep(2)
    slow = ("strace", "-f", "-o", "/dev/null", "-e", "trace=write,sendto",
            "-e", "inject=write,sendto:delay_enter=700000")
    subprocess.Popen([*slow, *mirror_words(mine, confirmed(archive)), "--follow", "--relieve"],
                     stdout=subprocess.DEVNULL)
    until(lambda: "retired" in states(kept), "the relief")
    mine.client(2).stamp(meshtime.Event.of(b"CH4=2.1%", label="gas", urgent=True))
    until(lambda: "gas" in archived(archive), "the alarm")
    done = states(kept).count("retired")
    require(done < SEGMENTS - 5, f"the alarm has waited until {done} segments were relieved")
