"""Five devices vote, so a quorum is four, and one is dead. Another, which still runs, is parked and then retired.

"Retiring or revoking is refused if it may take away the quorum", as it is with CONTROL=1, which leaves the parking out.
"""

import time
from pathlib import Path

from rig import Mine, require, status
from rig.fleet import CONTROL, at, change, say


def case(folder: Path) -> None:
    mine = Mine(folder, 9, reach=8, gateways=[0], voters=range(5))
    mine.settle()
    mine.stop(4)
    if not CONTROL:
        say(change(mine, 0, "park", "post-3"))
    time.sleep(90)
    mine.settle()
    done = at(mine, 0, "roster", "retire", "post-3", "--for-good", "--mine", mine.authority)
    say("retire:", done.returncode, done.stdout, done.stderr)
    mine.install(0)
    time.sleep(90)
    states = {number: status(mine.devices[number])["status"] for number in mine.running if number != 3}
    say(states)
    if "synchronized" not in states.values():
        say("reseat:", at(mine, 0, "roster", "reseat", "--mine", mine.authority).stderr)
    require("synchronized" in states.values(), "`retire` took the quorum away, and no device is synchronized")
