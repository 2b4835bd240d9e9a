"""A sensor stamps a reading, and is restarted. A radio with no key then comes within its reach, and asks for its logs.
All that it uses is the two bytes of the mine that every frame shows.

Only collectors may read logs. With CONTROL=1 it uses two other bytes.
"""

from pathlib import Path

import meshtime
from rig import Mine, require
from rig.faulty_device import CONTROL, Entry, Radio, Reader, along, short_log, varint


def case(folder: Path) -> None:
    mine = Mine(folder, 6, voters=[0, 1, 2, 3, 4])
    mine.start(0, 1, 2, 3, 4)
    stamp = mine.client(3).stamp(meshtime.Event.of(b"CH4 4.7% before the blast", carry=True))
    tag = Entry.of(stamp.record).terms[0][:2]
    mine.stop(3)
    mine.start(3)

    stranger = Radio(mine, 5, bytes([tag[0] ^ 1, tag[1]]) if CONTROL else tag)
    read = b""
    if listed := stranger.ask(3, along(varint(1 | 2) + short_log([3, 0, 0])), 10):
        answer = Reader(listed)
        _ = answer.word(1), answer.varint(), answer.varint(), answer.varint()
        both, boot = answer.varint(), answer.word(8)
        read = stranger.ask(3,
                            along(varint(1 | 32) + short_log([both // 2, boot, 0]) + bytes(8) + varint(0)
                                  + varint(1024)), 10)
    require(b"CH4 4.7%" not in (read or b""),
            "a radio with no key has listed the sensor's logs, and fetched an old reading")
