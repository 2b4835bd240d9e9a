"""A radio with no key tapes a few adverts of two gateways, which are then switched off. In a tunnel of 20 with a sound
gateway at one end, it plays one of each every 40 s to two devices near the other end. Five times a second it also
makes up a call, and answers it from the tape. It jams nothing.
A sensor that is out of its earshot, five hops from the sound gateway, raises an alarm.

The alarm must reach the gateway that works, by O191 within about two minutes. With CONTROL=1 the tape is not played.
"""

import contextlib
import threading
import time
from pathlib import Path

from rig import Mine, ask, require
from rig.faulty_device import ALARMS, CONTROL, RADIO_PORT, UPLINK, Radio, Reader, delivery_s, view

SENSOR, EARSHOT, STRANGER, TAPED = 13, (16, 17), 20, (21, 22)


def case(folder: Path) -> None:
    mine = Mine(folder, 23, gateways=[0, *TAPED], voters=range(20))
    for number in range(20):
        peers = mine.settings[number]["radio"]["peers"]
        peers[:] = [each for each in peers if not each.startswith(mine.address(STRANGER))]
        peers += [f"{mine.address(STRANGER)}:{RADIO_PORT}"] if number in EARSHOT else []
    stranger = Radio(mine, STRANGER, bytes.fromhex(ask("roster", "show", mine.roster)["authority"]))
    stranger.socket.settimeout(0.05)

    def notice() -> bytes:
        with contextlib.suppress(OSError, IndexError):
            frame = Reader(stranger.socket.recv(2048))
            if frame.word(1) & 0xF8 == 0x08:
                _, _, _, kind, _ = frame.raw(2), frame.varint(), frame.varint(), frame.word(1) >> 5, frame.varint()
                return frame.rest() if kind == UPLINK else b""
        return b""

    # Each start begins a round, which saves waiting 40 s for the next.
    tape: list[dict[int, bytes]] = []
    for _ in range(6):
        mine.start(*TAPED)
        tape.append({})
        while len(tape[-1]) < 2:
            if (heard := notice())[:1] == b"\0" and all(heard != each.get(heard[1]) for each in tape):
                tape[-1].setdefault(heard[1], heard)
        mine.stop()

    mine.start(*range(20))
    assert delivery_s(mine, 19, "first alarm", 120)
    print(f"in calm an alarm takes {delivery_s(mine, SENSOR, 'test alarm', 90):.2f} s")

    def say(message: bytes) -> None:
        for number in EARSHOT:
            stranger.send(number, message, UPLINK, ALARMS, name=19)

    def play() -> None:
        for adverts in () if CONTROL else tape:
            for advert in adverts.values():
                say(advert)
            for _ in range(200):
                say(b"\4\0")
                say(b"\5" + advert[1:])
                end = time.monotonic() + 0.2
                while time.monotonic() < end:
                    if notice()[:1] == b"\4":
                        say(b"\5" + advert[1:])

    threading.Thread(target=play, daemon=True).start()
    time.sleep(10)
    took = delivery_s(mine, SENSOR, "methane", 180)
    require(took, f"the alarm is not delivered in 180 s. The stranger has sent {stranger.sent // 1000} kB. "
                  f"The gateway says: {view(mine, 0)['summary']}")
    print(f"the alarm took {took:.2f} s")
