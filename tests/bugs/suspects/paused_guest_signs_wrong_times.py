"""A virtual machine in an anchored mine is paused for 10 s, and its kernel is not told. `guest.c` models its clocks.

Right: it signs no interval that misses true time. HOW=one pauses one device. HOW=cut, the default, pauses one that has
lost its network, as a migration may. HOW=all pauses every device, but not the NTP servers.
With CONTROL=1 the clocks run on through the pause.
"""

import os
import time
from pathlib import Path

from rig import NtpServer, require
from rig.hosts import CONTROL, Guests, command, half_width_us, misses_by, say, timeline

HOW = os.environ.get("HOW", "cut")
PAUSE_S = float(os.environ.get("PAUSE_S", 10))
WATCH_S = int(os.environ.get("WATCH_S", 90))
SIZE, SENSOR = 7, 6


def case(folder: Path) -> None:
    mine = Guests(folder, SIZE, reach=SIZE - 1, anchors=range(3))
    with NtpServer() as one, NtpServer() as two, NtpServer() as three:
        for number, server in enumerate((one, two, three)):
            mine.feed(number, server)
        mine.survey()
        mine.await_anchor()
        time.sleep(45)
        if HOW == "cut":
            mine.cut([SENSOR], range(SENSOR))
        with mine.frozen(range(SIZE) if HOW == "all" else [SENSOR], clocks_too=not CONTROL):
            time.sleep(PAUSE_S)
        woke, stamps, last = time.monotonic(), [], None
        say("wait:", mine.at(SENSOR, "wait", "--within-us", 1000, "--timeout-s", 0).stdout.splitlines()[:2])
        while (age := time.monotonic() - woke) < WATCH_S:
            stamps.append(stamp := mine.timed_stamp(SENSOR, f"reading {len(stamps)}") | {"age": age})
            state = stamp["status"], stamp["anchored"], round(misses_by(stamp), 1), round(misses_by(stamp, "true_"), 1)
            if state != last:
                say(f"{age:.1f} s after waking: status, anchored, seconds off, seconds off UTC =", last := state,
                    stamp["reason"] or "")
            time.sleep(0.05 if age < 2 else 1)
        if HOW == "cut":
            mine.heal()
            time.sleep(45)
        say("at the end:", [mine.json(number, "now")["status"] for number in range(SIZE)])
        mine.stop()
    command("collect", folder / "archive", *mine.devices, "--roster", mine.roster)
    wrong = {stamp["id"]: stamp for stamp in stamps if misses_by(stamp, "true_")}
    proven = [row for row in timeline(folder / "archive")
              if row["id"] in wrong and row["true_earliest_ns"] and not row["caution"]]
    say("audit:", [line for line in command("audit", folder / "archive").stdout.splitlines() if "SOUND" in line])
    if wrong:
        first, final = min(wrong.values(), key=lambda each: each["age"]), max(each["age"] for each in wrong.values())
        require(False, f"{len(wrong)} stamps, until {final:.1f} s after waking, miss UTC by {misses_by(first):.3f} s. "
                       f"The first is {first['status']}, +-{half_width_us(first)} us. The inquiry gives {len(proven)} "
                       "of them a UTC, with no caution")
