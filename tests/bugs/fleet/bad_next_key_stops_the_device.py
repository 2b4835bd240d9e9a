"""A device has made a key for a rotation that has not begun. That file is then damaged. Its live key is sound.

Right: it goes on saving the roster's updates, and starts again after a power cut.
With CONTROL=1, the file is left alone.
"""

import os
from pathlib import Path

from rig import Mine, ask, require, text, until, within


def case(folder: Path) -> None:
    mine = Mine(folder, 5)
    mine.settle()
    text("roster", "keygen", "--next", "--device", mine.devices[4])
    if os.environ.get("CONTROL") != "1":
        file = mine.devices[4] / "key.next"
        file.write_bytes(bytes(file.stat().st_size))
    text("roster", "move", "--mine", mine.authority, "post-1", "ramp")
    mine.install(0)
    saved = within(30, lambda: ask("roster", "show", mine.devices[4] / "roster")["version"] == 2)
    mine.stop(4)
    daemon = mine.launch(4)
    until(lambda: daemon.poll() is not None or mine.answers(4), "the daemon")
    require(daemon.poll() is None, f"the daemon exits {daemon.poll()}, and the update was {'' if saved else 'not '}"
            f"saved: {mine.log(4).splitlines()[-1]}")
    require(saved, "the update was not saved")
