"""0.5 let a name hold U+202A, which Windows puts before text that is copied from its dialogues.

Right: an honest bundle that 0.5 made of such a mine still verifies, as the change log says.
With CONTROL=1 the name has no such mark.
"""

import os
import shutil
from pathlib import Path

from rig import SOURCE, must, require
from rig.inquiry import CONTROL, second_verifier
from rig.old_release import released


def case(folder: Path) -> None:
    old = Path(os.environ.get("OLD") or released("0.5")) / "bin/meshtime"
    shutil.unpack_archive(SOURCE / "tests/released/version-0.5.tar.xz", folder)
    os.chdir(folder / "daemons")
    must(old, "roster", "rename", "--mine", "authority", "post-2", "fan-2" if CONTROL else "\u202afan-2")
    must(old, "collect", "all", "surface0", "surface1", "--roster", "authority/roster")
    must(old, "bundle", "all", "--out", folder / "bundle")
    must("env", "-C", folder / "bundle", "/usr/bin/python3", "-m", "verifier.bundle", ".")
    verdict = second_verifier(folder / "bundle")
    require(verdict.startswith("VERIFIED"), f"its own verifier passes it, and today's says {verdict}")
