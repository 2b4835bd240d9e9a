"""A faulty device sends a gateway 200 messages of 16 kB. Each has 55 entries that share the 240 kB of evidence which it
has sent before. The gateway's daemon may have 512 MB, and usually needs 15.

It must go on running. With CONTROL=1 the entries have no evidence.
"""

import contextlib
import time
from pathlib import Path

from rig import Mine, require, until
from rig.faulty_device import CONTROL, Entry, Key, Radio, delivery_s, inward, megabytes, request


def case(folder: Path) -> None:
    mine = Mine(folder, 5, reach=4, gateways=[0], voters=[0, 1, 2, 3])
    for number in range(4):
        mine.launch(number, "prlimit", f"--data={512 << 20}", "--core=0")
        until(lambda: mine.answers(number), "the daemon")
    terms = Entry.of(mine.stamp(2, "first")[0].record).terms
    assert delivery_s(mine, 2, "test alarm", 90)

    key, radio, known = Key(mine.devices[4]), Radio(mine, 4, terms[0]), set()
    parts = [] if CONTROL else [bytes([fill]) * 16_000 for fill in range(15)]
    for count in range(1, 16):
        assert radio.ask(0,
                         inward(0,
                                request([Entry([4, 1, 0], terms, count, parts=parts[:count]).signed(key)],
                                        known=known)))
    body = request([Entry([4, 1, 0], terms, 256 * count, parts=parts).signed(key) for count in range(1, 56)],
                   known=known)
    peak = 0
    for count in range(400):
        if count < 200 and mine.running[0].poll() is None:
            radio.send(0, inward(0, body, serial=count))
        time.sleep(0.02)
        with contextlib.suppress(OSError, StopIteration):
            peak = megabytes(mine.running[0].pid, "VmHWM")
    print(f"the faulty device sent {radio.sent // 1000} kB; the gateway's peak was {peak} MB")
    require(mine.running[0].poll() is None, f"the gateway has ended: {mine.log(0).splitlines()[-1]}")
