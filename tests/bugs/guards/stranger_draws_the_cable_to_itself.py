"""A host with no key, which sees none of the cable's traffic, sends each of two gateways two bytes in the other's name.
Whatever it is sent, it passes on to the other. One gateway is restarted. A sensor then stamps a reading.

The stranger must get no records, and a mirror must read both gateways. With CONTROL=1 the host sends two other bytes.
"""

import contextlib
import socket
import threading
import time
from pathlib import Path

import meshtime
from rig import Mine, require, until
from rig.faulty_device import CABLE_PORT, CONTROL, delivery_s, mirror, view


def case(folder: Path) -> None:
    mine = Mine(folder, 7, gateways=[0, 6])
    mine.start()
    until(lambda: not view(mine, 0)["gateways_out_of_touch"], "the cable")
    stranger, got, calling = socket.socket(type=socket.SOCK_DGRAM), [], True
    stranger.bind(("127.0.9.9", CABLE_PORT))

    def call() -> None:
        while calling:
            for to, name in ((0, 6), (6, 0)):
                stranger.sendto(bytes([6, 3 if CONTROL else name]), (f"127.0.2.{to + 1}", CABLE_PORT))
            time.sleep(0.05)

    def relay() -> None:
        while True:
            with contextlib.suppress(OSError):
                data, (sender, _) = stranger.recvfrom(65536)
                got.append(data)
                stranger.sendto(data, ("127.0.2.7" if sender == "127.0.2.1" else "127.0.2.1", CABLE_PORT))

    for work in (call, relay):
        threading.Thread(target=work, daemon=True).start()
    mine.stop(6)
    time.sleep(15)
    mine.start(6)
    until(lambda: not view(mine, 0)["gateways_out_of_touch"], "the cable")
    calling = False
    time.sleep(20)
    mine.client(3).stamp(meshtime.Event.of(b"CH4 4.7% before the blast", carry=True))
    assert delivery_s(mine, 3, "methane", 90)
    time.sleep(20)
    read, done = any(b"CH4 4.7%" in each for each in got), mirror(mine)
    require(not read and done.returncode == 0,
            f"the stranger got {len(got)} datagrams{', one with the reading' if read else ''}. Out of touch: "
            f"{view(mine, 0)['gateways_out_of_touch']}. The mirror exits {done.returncode}: {done.stdout}{done.stderr}")
