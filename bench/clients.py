"""Times each call through the command line, C and Python, against five daemons on loopback.

Run as `PYTHONPATH=python python3 bench/clients.py`, after building `bench_calls`.
"""

import statistics
import time
from collections.abc import Callable

from meshtime import Client, Event
from mine import BUILD, run, shared_mine, text


def report(name: str, call: Callable[[], object], rounds: int, repeats: int = 1) -> None:
    spans = []
    for _ in range(rounds):
        start = time.perf_counter()
        for _ in range(repeats):
            call()
        spans.append((time.perf_counter() - start) / repeats)
    print(f"{name:<28} {statistics.median(spans) * 1e6:10.2f} us")


def main() -> None:
    mine = shared_mine()
    mine.settle()
    device = mine.devices[0]
    print(run(BUILD / "bench/bench_calls", device).stdout, end="")

    client = Client(device)
    stamp = client.stamp(Event.of(b"event"))
    report("python now", lambda: client.now().interval, 21, 1000)
    report("python capture", client.capture, 21, 1000)
    report("python stamp", lambda: client.stamp(Event.of(b"event")), 101)
    report("python stamp 1000", lambda: client.stamp_all([Event.of(b"event")] * 1000), 11)
    report("python get", lambda: client.get(stamp.id), 101)

    folder = device.parent / "events"
    folder.mkdir()
    files = [folder / str(number) for number in range(1000)]
    for file in files:
        file.write_text(file.name)
    record = folder / "record"
    report("an empty program", lambda: run("true"), 51)
    for command in ("now", "capture", "status", "neighbours", "metrics"):
        report(f"command {command}", lambda: text("--device", device, command), 51)
    report("command wait", lambda: text("--device", device, "wait", "--within-us", 1e6), 51)
    report("command stamp", lambda: text("--device", device, "stamp", files[0], "--out", record), 51)
    report("command stamp 1000", lambda: text("--device", device, "stamp", *files, "--out-dir", folder), 5)
    report("command get", lambda: text("--device", device, "get", stamp.id, "--out", record), 51)
    report("command verify", lambda: text("verify", record, "--roster", mine.roster), 51)


if __name__ == "__main__":
    main()
