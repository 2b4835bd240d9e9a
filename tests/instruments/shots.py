"""Four of the lab's controllers fire by deadline, and `meshtime shots` proves it. The lab's true time bears it out.

Each one's hardware timer is taken to fire at the very reading that it was armed with.
"""

import bisect
import contextlib
import json
import os
import subprocess
import time
from pathlib import Path

import meshtime
from rig import BUILD, ask, require, rows, run, text, until

SCENARIO = 'layout = "drift.csv"\nduration_s = 100000\nsample_s = 0.5\nseed = {}\n[anchor]\nwhere = "portal"\n'
CONTROLLERS = (3, 9, 14, 20)
SHOTS, LEAD_NS = int(os.environ.get("SHOTS", "3")), 400_000_000
Shot = tuple[int, list[meshtime.Deadline], list[Path]]


def fire(folder: Path, clients: list[meshtime.Client]) -> Shot | None:
    """None if the host was so slow that the time had passed before all were armed."""
    target = (clients[0].now().time_ns or 0) + LEAD_NS
    try:
        deadlines = [client.counter_at(target) for client in clients]
    except meshtime.Refused:
        return None
    records = [folder / f"{target}-{number}.record" for number in CONTROLLERS]
    for client, deadline, record in zip(clients, deadlines, records):
        until(lambda: client.capture().counter_ns > deadline.at.counter_ns, "the timer")
        record.write_bytes(client.stamp(meshtime.Event.of(b"shot", deadline.at, label="shot")).record)
    return target, deadlines, records


def true_time(answers: list[dict[str, str]], device: int, counter_ns: int) -> int:
    readings = [(int(row["counter_ns"]), int(row["true_ns"])) for row in answers
                if int(row["device"]) == device and row["counter_ns"]]
    after = bisect.bisect(readings, (counter_ns, 0))
    (first, then), (last, later) = readings[after - 1], readings[after]
    return then + (counter_ns - first) * (later - then) // (last - first)


def check_the_command(mine: Path, shot: Shot, limit_us: float) -> None:
    target, _, records = shot

    def shots(*words: object, code: int, at: int = target, within: float = limit_us) -> list[object]:
        said = ask("shots", "--roster", mine / "roster", "--at", at, "--within-us", within, *words, code=code)
        return [said["within"], said["missing"], *(each["verdict"] for each in said["shots"])]

    require(shots("--controllers", 4, *records, "--group", code=0)[0] == 4, "they are not proven by group time")
    require(shots("--controllers", 3, *records[:1] * 3, code=1) == [1, 2, "within"], "one record counts as three")
    require(shots("--controllers", 4, *records[1:], code=1)[:2] == [3, 1], "a silent controller is overlooked")
    require(shots("--controllers", 4, *records, code=1, at=target + 10**8)[2:] == ["outside"] * 4, "all were early")
    require(shots("--controllers", 4, *records, code=1, within=0.01)[0] == 0, "more is claimed than is proven")
    archive = mine.with_name("archive")
    run(BUILD / "bin/meshtime", "collect", archive, *mine.glob("devices/*"), "--roster", mine / "roster")
    ids = [ask("verify", record, "--roster", mine / "roster")["id"] for record in records]
    require(shots("--controllers", 4, "--archive", archive, *ids, code=0)[0] == 4, "they are not proven by their ids")
    require(shots("--controllers", 2, "--archive", archive, ids[0], records[0], code=1)[0] == 1, "one counts as two")
    words = ("shots", "--roster", mine / "roster", "--at", target, "--within-us", limit_us, *records)
    require("PROVEN: 4 of 4" in text(*words, "--controllers", 4), "the verdict is not shown")
    require("of 4 devices" in text(*words, "--controllers", 3, code=2), "a stranger's record makes up the number")
    damaged = bytearray(records[0].read_bytes())
    damaged[-1] ^= 1
    records[0].write_bytes(damaged)
    require("PROVEN: 4" not in text(*words, "--controllers", 4, code=1), "a forged record counts")


def case(folder: Path) -> None:
    (folder / "drift.csv").write_text("tunnel,from,to,length_m\ndrift,portal,,600\n")
    (folder / "drift.toml").write_text(SCENARIO.format(os.environ.get("SEED", "1")))
    mine, shots = folder / "mine", list[Shot]()
    lab = subprocess.Popen([BUILD / "bin/meshtime-lab", "up", folder / "drift.toml", "--dir", mine, "--speed", "4",
                            "--quiet"], stdout=subprocess.DEVNULL)
    clients = [meshtime.Client(mine / f"devices/{number}") for number in CONTROLLERS]
    assert all(client.wait(200, 240) for client in clients)
    until(lambda: all(client.now().anchored for client in clients), "an anchor")
    with contextlib.suppress(meshtime.Refused):
        clients[0].span_of(time.CLOCK_MONOTONIC_RAW, time.clock_gettime_ns(time.CLOCK_MONOTONIC_RAW), 0)
        require(False, "a timestamp of the host's is placed on an emulated oscillator")
    while len(shots) < SHOTS:
        until(lambda: bool(shots.extend(filter(None, [fire(folder, clients)])) or shots), "a shot")
    until(lambda: clients[0].now().surely_after(shots[-1][0] + 10 * 10**9), "the lab to note the truth")
    lab.terminate()
    lab.wait()
    run(BUILD / "bin/meshtime-lab", "merge", mine, "--out", folder / "out")
    answers, figures, limit = rows(folder / "out/answers.csv"), [], 0.0

    for target, deadlines, records in shots:
        limit = max(max(-each.late.earliest_ns, each.late.latest_ns) for each in deadlines) / 1000
        done = run(BUILD / "bin/meshtime", "--json", "shots", "--roster", mine / "roster", "--at", target,
                   "--controllers", 4, "--within-us", limit, *records)
        require(done.returncode == 0, f"they were not within the {limit} us that was foreseen: {done.stdout}")
        by_boot = {int(each["ids"][0].split("-")[1], 16): (int(each["late_least_ns"]), int(each["late_most_ns"]))
                   for each in json.loads(done.stdout)["shots"]}
        proven = [by_boot[each.at.boot] for each in deadlines]
        truly = [true_time(answers, number, each.at.counter_ns) for number, each in zip(CONTROLLERS, deadlines)]
        for bounds in (proven, [each.late for each in deadlines]):
            # One instant of true time must fit all four. A microsecond allows for the reading between rounds.
            require(max(at - most for at, (_, most) in zip(truly, bounds))
                    <= min(at - least for at, (least, _) in zip(truly, bounds)) + 1000, f"{truly} breaks {bounds}")
        figures.append(((max(truly) - min(truly)) / 1000, max(map(abs, sum(proven, ()))) / 1000, limit))
    for name, values in zip(("truly apart", "proven within", "foreseen within"), zip(*figures)):
        print(f"{name}: median {sorted(values)[len(values) // 2]:.0f} us, worst {max(values):.0f} us")
    check_the_command(mine, shots[-1], limit)
