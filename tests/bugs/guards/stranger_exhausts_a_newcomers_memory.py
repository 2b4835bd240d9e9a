"""A new unit asks to join. Its daemon may have 128 MB. A radio with a key of its own making
offers it a roster of 250 MB, and sends zeros.

The unit must go on asking, and start once it is admitted. With CONTROL=1 the false roster has 1 MB.
"""

import shutil
import time
from pathlib import Path

from rig import Mine, ask, eventually, require, text
from rig.faulty_device import CONTROL, Key, Radio, Reader, siphash, varint

NEW, STRANGER, PIECE = 4, 5, 1_400
KNOCK = b"\x03"


def case(folder: Path) -> None:
    mine = Mine(folder, 6, gateways=[0], voters=[0, 1, 2, 3])
    mine.start(0, 1, 2, 3)
    shutil.rmtree(mine.devices[NEW])
    authority = ask("roster", "show", mine.roster)["authority"]
    unit = ask("--device", mine.devices[NEW], "join", "--authority", authority)["key"]
    text("roster", "keygen", "--device", folder / "stranger")
    key, radio = Key(folder / "stranger"), Radio(mine, STRANGER, b"")
    daemon = mine.launch(NEW, "prlimit", f"--data={128 << 20}", "--core=0")

    def heard(kind: int) -> Reader:
        while not (frame := radio.socket.recv(2048)).startswith(KNOCK + bytes([kind])):
            pass
        return Reader(frame[6:])

    theirs, tag = heard(0).raw(32), 2_166_136_261
    for byte in theirs:
        tag = (tag ^ byte) * 16_777_619 % 2**32
    size, held, began = PIECE * (700 if CONTROL else 180_000), 0, time.monotonic()
    radio.socket.connect((mine.address(NEW), 7623))
    radio.socket.settimeout(5)
    radio.frame(NEW, KNOCK + b"\2\0\0\0\1" + tag.to_bytes(4, "big") + key.public + varint(size) + varint(PIECE))
    try:
        while held < size:
            offsets = range(held, min(size, held + 16 * PIECE), PIECE)
            for offset in offsets:
                body = b"\4\0\0\0\1" + varint(offset == offsets[-1]) + varint(offset) + bytes(PIECE)
                radio.frame(NEW, KNOCK + body + siphash(key.agree(theirs), body)[4:])
            want = heard(3)
            _, held = want.varint(), want.varint()
    except OSError:
        time.sleep(2)
    print(f"the unit took {held // 10**6} MB in {time.monotonic() - began:.0f} s")
    require(daemon.poll() is None,
            f"the unit's daemon has ended with {daemon.poll()}: {mine.log(NEW).splitlines()[-1]}")
    assert held == size
    text("--device", mine.devices[0], "roster", "admit", "--mine", mine.authority, unit, "--name", "gas-7")
    eventually(90, lambda: mine.answers(NEW), "the unit does not start")
