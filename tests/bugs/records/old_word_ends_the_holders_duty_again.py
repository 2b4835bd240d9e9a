"""A radio with no key records what an issuer tells its holders while its stamp is clear. The far copy is then lost, and
the issuer tells them so, and is destroyed. The radio plays the old messages again.

The holders must send the stamp on, or report it as exposed. With CONTROL=1 nothing is played again.
"""

import socket
import threading
import time
from pathlib import Path

from _relapse import clear_stamp, lose_the_far_copy, require_heirs, tunnel
from rig import Mine
from rig.faulty_device import CONTROL, RECORD, Entry, Radio, Reader


def listen(heard: list[tuple[int, bytes]], enough: threading.Event) -> None:
    """Notes device 0's requests that fit one frame, on the loopback of this case's own namespace."""
    with socket.socket(socket.AF_INET, socket.SOCK_RAW, socket.IPPROTO_UDP) as air:
        while not enough.is_set():
            packet = air.recv(2048)
            frame = Reader(packet[28:])
            if packet[12:16] != socket.inet_aton(Mine.address(0)) or frame.word(1) & 0xF8 != 0x08:
                continue
            _, _, to, kind, place = frame.raw(2), frame.varint(), frame.varint(), frame.word(1) // 32, frame.varint()
            message = to - 1, frame.rest()
            if kind == RECORD and place < 32 and place % 2 and frame.rest()[0] % 4 == 0 and message not in heard:
                heard.append(message)


def case(folder: Path) -> None:
    mine = tunnel(folder)
    heard: list[tuple[int, bytes]] = []
    enough = threading.Event()
    threading.Thread(target=listen, args=(heard, enough), daemon=True).start()
    stamp = clear_stamp(mine)
    enough.set()
    lose_the_far_copy(mine, stamp)
    mine.stop(0)
    stranger = Radio(mine, 0, Entry.of(stamp.record).terms[0])
    for to, message in [] if CONTROL else heard:
        stranger.send(to, message)
        time.sleep(0.2)
    print(f"the stranger heard {len(heard)} requests, and sent {stranger.sent} bytes")
    require_heirs(mine, stamp)
