"""The bridge keeps up with a busy mine through a default Mosquitto that is 100 ms away, and no alarm waits.

Its pace is also played against mines of other shapes, on a clock of the test's own.
"""

import socket
import subprocess
import sys
import threading
import time
from pathlib import Path

import meshtime
from rig import SOURCE, Mine, must, require, until, within

sys.path.append(str(SOURCE / "tests/stream"))
from alarms import long_line  # noqa: E402

RATE, SECONDS = 60, 90
# Each has what comes in each second, when that was made, and how many a second its subscriber takes.
PLAY = """
from to_mqtt import Pace
def play(name, comes, made, takes, most_left, are_alarms=False, seconds=3600):
    pace, waiting, queued, worst = Pace(0), 0, 0, 0
    for now in range(seconds):
        for place in range(comes(now)):
            pace.note(made(now, place), now)
        waiting += comes(now)
        for tick in range(5):
            sent = min(waiting, pace.allowed(now + tick / 5)[not are_alarms])
            pace.credit, waiting, queued = pace.credit - sent, waiting - sent, max(queued + sent - takes / 5, 0)
            worst = max(worst, queued)
    assert worst < 1000 and waiting <= most_left, f"{name}: the broker had {worst}, and {waiting} are left"
live = lambda now, _: now * 10**9
play("steady", lambda now: 200, live, 280, 0)
play("with lulls", lambda now: 100 * (now % 70 >= 10), live, 155, 0)
play("with no times", lambda now: 100, lambda *_: None, 155, 0)
play("all on the minute", lambda now: 4000 * (now % 60 == 0), live, 115, 0)
play("one batch", lambda now: 40_000 * (now == 9), live, 30, 0)
play("alarms", lambda now: 5000 * (now == 9), live, 30, 0, are_alarms=True)
play("a week's archive", lambda now: 2000 * (now < 40), lambda now, place: (now * 2000 + place) * 7 * 10**9, 30, 0)
play("a cut heals", lambda now: 100 * (now < 600), lambda now, place: (now * 100 + place) * 10**9, 30, 0)
play("mirrored every 20 minutes", lambda now: 40 * 1200 * (now % 1200 == 0),
     lambda now, place: (now * 40 + place) * 10**9 // 40, 80, 0, seconds=3 * 3600)
"""


def case(folder: Path) -> None:
    def start(name: str, *words: object) -> None:
        with (folder / name).open("ab") as out:
            subprocess.Popen([*map(str, words)], stdout=out, stderr=out)

    def has(name: str, words: str) -> bool:
        return words in (folder / name).read_text()

    must("/usr/bin/python3", "-c", f"import sys; sys.path.append({str(SOURCE / 'examples')!r})" + PLAY)
    mine = Mine(folder, 4, gateways=[0])
    mine.settle()
    (folder / "conf").write_text("user root\nlistener 1883 127.0.0.1\nallow_anonymous true\n")
    start("broker", "/usr/sbin/mosquitto", "-c", folder / "conf")
    until(lambda: has("broker", "running"), "the broker")
    start("heard", "mosquitto_sub", "-h", "127.0.0.1", "-t", "mine/#", "-q", "1", "-c", "-i", "room")
    until(lambda: has("broker", " as room"), "the room")
    threading.Thread(target=long_line, args=(socket.create_server(("127.0.0.1", 1884)),), daemon=True).start()
    start("said", "/usr/bin/python3", SOURCE / "examples/to_mqtt.py", mine.archives[0], folder / "cursor", "127.0.0.1",
          1884)
    began, readings = time.monotonic(), list[str]()
    for second in range(SECONDS):
        time.sleep(max(began + second - time.monotonic(), 0))
        events = [meshtime.Event.of(b"%d %d" % (second, each), carry=True) for each in range(RATE)]
        readings += [each.id for each in mine.client(1).stamp_all(events, timeout_s=200)]
        if second == 25:  # The pace has not yet risen, so the backlog is near its longest.
            alarm = mine.client(2).stamp(meshtime.Event.of(b"CH4 2.1%", carry=True, urgent=True)).id
            before_it = readings[-2 * RATE]
    assert mine.client(1).wait_delivered(readings[-1], 200)
    ended = time.monotonic()
    require(within(30, lambda: has("heard", f'"{readings[-1]}"')), "the bridge is over 30 s behind")
    print(f"the last reading came {time.monotonic() - ended:.1f} s after the archive had it")
    heard = (folder / "heard").read_text()
    require(all(f'"{each}"' in heard for each in readings), "a reading is lost")
    require(heard.index(f'"{alarm}"') < heard.index(f'"{before_it}"'), "the alarm waited behind the readings")
