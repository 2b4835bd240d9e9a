"""A consumer of 0.5 follows a mirror's archive. The package is upgraded, and the mirror is started again.

Right: the consumer goes on getting events, or ends, so that its service starts the new program.
With CONTROL=1 the consumer is of this version.
"""

import subprocess
from pathlib import Path

from rig import archived, eventually, must, until
from rig.archives import COMMAND, CONTROL, uploaded
from rig.old_release import released
from rig.surface import follow, mirror_words, one_gateway


def case(folder: Path) -> None:
    old, archive, out = released("0.5") / "bin/meshtime", folder / "all", folder / "out"
    mine = one_gateway(folder, 4)
    uploaded(mine, "before")
    must(old, *mirror_words(mine, archive)[1:])
    with out.open("wb") as lines:
        consumer = subprocess.Popen([COMMAND if CONTROL else old, "events", archive, "--follow"], stdout=lines)
    until(lambda: '"before"' in out.read_text(), "the consumer")
    follow(mine, archive)
    uploaded(mine, "gas")
    until(lambda: "gas" in archived(archive), "the mirror")
    eventually(60, lambda: '"gas"' in out.read_text() or consumer.poll() is not None,
               "the consumer runs on, and gets no event")
