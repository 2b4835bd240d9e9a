"""A faulty device sends the gateway one frame, with one entry of its own at the last place that a log can have.

`audit` and `bundle` must still end, on the gateway's archive and on a mirror. With CONTROL=1 the place is 2^39.
"""

import subprocess
from pathlib import Path

from rig import Mine, require
from rig.faulty_device import CONTROL, Entry, Key, Radio, command, delivery_s, inward, mirror, request, timeless_stamp


def case(folder: Path) -> None:
    mine = Mine(folder, 5, reach=4, gateways=[0], voters=[0, 1, 2, 3])
    mine.settings[0]["gateway"]["listen"] = "127.0.2.1"
    mine.start(0, 1, 2, 3)
    terms = Entry.of(mine.stamp(2, "first")[0].record).terms
    assert delivery_s(mine, 2, "methane", 90)
    entry = Entry([4, 1, 0], terms, 2**39
                  if CONTROL else 2**40 - 2, stamps=[timeless_stamp()]).signed(Key(mine.devices[4]))
    radio = Radio(mine, 4, terms[0])
    assert radio.ask(0, inward(0, request([entry])))
    assert mirror(mine).returncode == 0

    hung = []
    for words in (["audit", mine.archives[0]], ["audit", folder / "all"],
                  ["bundle", folder / "all", "--out", folder / "bundle"],
                  ["bundle", folder / "all", "--devices", "post-2", "--out", folder / "part"],
                  ["timeline", folder / "all", "--html", folder / "page.html"]):
        try:
            command(*words, timeout_s=20)
        except subprocess.TimeoutExpired:
            hung.append(" ".join(Path(word).name for word in words))
    require(not hung, f"after a frame of {radio.sent} bytes, these do not end in 20 s on 3 stamps: {hung}")
