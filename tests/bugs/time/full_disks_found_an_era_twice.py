"""A mine began an hour early, and its disks are full. The authority enrols 100 devices, and starts a new era on the
right date. The daemons follow it, though they cannot save the roster. Then they all restart, with no reboot.

Right: stamps that name one era fit one time line.
With CONTROL=1, the disks have room. With SPARE=1, one device's disk has room, and so keeps the roster.
"""

import os
import time
from datetime import datetime, timezone
from pathlib import Path

import meshtime
from rig import BUILD, Mine, require, run, text, until, within
from rig.full_disks import enrol_more, use_up

SIZE = 5


def case(folder: Path) -> None:
    mine = Mine(folder, SIZE, reach=4, disks_mb=dict.fromkeys(range(SIZE), 32))
    mine.settle()
    answers: list[tuple[int, meshtime.Answer, int]] = []

    def note() -> None:
        answers.append((time.monotonic_ns(), mine.client(1).now(), time.monotonic_ns()))

    (folder / "first").write_bytes(mine.stamp(1, "first")[0].record)
    note()
    if os.environ.get("CONTROL") != "1":
        for number in range(os.environ.get("SPARE") == "1", SIZE):
            use_up(mine, number)
    enrol_more(mine)
    date = datetime.fromtimestamp(time.time() + 3600, timezone.utc).strftime("%Y-%m-%dT%H:%M:%SZ")
    text("roster", "new-era", "--mine", mine.authority, "--device", mine.devices[0], "--date", date,
         *(f"--alive=post-{number}" for number in range(SIZE)))
    until(lambda: all(mine.client(number).now().era == 1 for number in range(SIZE)) and mine.synchronized(), "era 1")
    time.sleep(5)
    note()
    mine.stop()
    time.sleep(40)
    mine.start()
    if not within(120, mine.synchronized):
        return print("the mine gives no time")
    note()
    for device in mine.devices:
        (device / "filler").unlink(missing_ok=True)
    time.sleep(10)
    (folder / "last").write_bytes(mine.stamp(1, "last")[0].record)
    print(f"stamps {(time.monotonic_ns() - answers[0][0]) / 1e9:.0f} s apart:")
    print(run(BUILD / "bin/meshtime", "compare", folder / "first", folder / "last", "--roster", mine.roster).stdout)
    began, last, ended = answers.pop()
    for before, answer, after in answers:
        assert answer.interval and last.interval
        off = max(last.interval.earliest_ns - answer.interval.latest_ns - (ended - before) * 10005 // 10000,
                  answer.interval.earliest_ns + (began - after) * 9995 // 10000 - last.interval.latest_ns)
        require(off <= 0 or answer.era_name != last.era_name,
                f"an answer of +-{last.interval.half_width_ns // 1000} us is {off / 1e9:.1f} s off the time line "
                f"of an earlier one of era {last.era}, with the same name")
