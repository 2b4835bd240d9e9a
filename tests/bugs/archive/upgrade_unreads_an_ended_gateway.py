"""Under 0.5, a gateway is switched off and at once retired. All archives are collected and sealed, and are SOUND.

Right: they are SOUND after the upgrade too, at least once collected again as the change log says.
With CONTROL=1 the gateway is switched off only after it has the update.
"""

import time
from pathlib import Path

from rig import BUILD, Mine, ask, require, text, until
from rig.archives import CONTROL, command, uploaded
from rig.old_release import released, use


def case(folder: Path) -> None:
    use(released("0.5"))
    mine, archive = Mine(folder, 5, reach=4, gateways=[0, 4], voters=range(4)), folder / "all"
    mine.settle()
    uploaded(mine, "before")
    until((mine.archives[4] / "reached").exists, "its note")
    if not CONTROL:
        mine.stop(4)
    text("roster", "retire", "--mine", mine.authority, "post-4", "--for-good")
    mine.install(0)
    time.sleep(40)
    mine.stamp(2, "after")
    time.sleep(8)
    mine.stop()
    text("collect", archive, *mine.archives.values())
    root = ask("seal", archive)["root"]
    assert ask("audit", archive)["sound"]
    use(BUILD)
    bundled = command("bundle", archive, "--out", folder / "bundle")
    text("collect", archive, *mine.archives.values())
    require(root in bundled.stdout and ask("audit", archive)["sound"],
            f"`bundle` exits {bundled.returncode}: {bundled.stdout}{bundled.stderr}"
            f"After collecting again: {text('audit', archive)}")
