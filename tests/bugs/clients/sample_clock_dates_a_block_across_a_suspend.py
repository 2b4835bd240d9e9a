"""A recorder's host is suspended for 10 s, and its digitizer with it. The daemon is stopped before and started after,
as the packaged service is, so the digitizer's first block comes before the daemon does. The recorder ties that block
once the daemon answers, and dates it. In the model, the monotonic clocks stand still, and the others go on.

Right (docs/instruments.md): after a suspend a tie with no time cannot be checked, "so samples past the last good tie
have no answer until the next". With CONTROL=1 the first block comes after the daemon has started.
"""

import os
import runpy
import signal
import struct
import subprocess
import sys
import time
from pathlib import Path

from rig import Mine, must, require, until

CONTROL = os.environ.get("CONTROL") == "1"
HOST, PERIOD_NS = 4, 10**6
MODEL = runpy.run_path(str(Path(__file__).with_name("miniseed_claims_a_time_across_a_suspend.py")))["MODEL"]
RECORDER = """
import sys, time, meshtime
device = meshtime.Client(sys.argv[1])
clock = meshtime.SampleClock(device, 1000, 50)
for line in sys.stdin:
    sample, taken_ns = map(int, line.split())
    outcome, bounds = "taken", ()
    try:
        clock.tie(sample, device.span_of(time.CLOCK_MONOTONIC_RAW, taken_ns, 5000))
    except meshtime.Error as error:
        outcome = type(error).__name__
    try:
        bounds = clock.answer(sample).interval or ()
    except meshtime.Error:
        pass
    print(outcome, *bounds, flush=True)
"""


def raw_ns() -> int:
    return time.clock_gettime_ns(time.CLOCK_MONOTONIC_RAW)


def case(folder: Path) -> None:
    def newest(slept: int) -> int:
        return (raw_ns() - slept - began) // PERIOD_NS

    def record(sample: int) -> list[str]:
        print(sample, began + sample * PERIOD_NS, file=recorder.stdin, flush=True)
        return recorder.stdout.readline().split()

    (folder / "model.c").write_text(MODEL)
    (folder / "slept").write_bytes(bytes(8))
    must("cc", "-O2", "-shared", "-fPIC", "-o", folder / "model.so", folder / "model.c")
    host = ("env", f"LD_PRELOAD={folder / 'model.so'}", f"SLEPT={folder / 'slept'}")
    mine = Mine(folder, 5, reach=4, voters=range(4))
    mine.settle()
    recorder = subprocess.Popen([*host, sys.executable, "-c", RECORDER, mine.devices[HOST]],
                                stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
    began = raw_ns()
    until(lambda: record(newest(0))[0] == "taken", "a tie")
    mine.stop(HOST, how=signal.SIGTERM)
    asleep = raw_ns()
    time.sleep(10)
    before = mine.client(0).now().interval
    slept = raw_ns() - asleep
    with (folder / "slept").open("r+b") as file:
        file.write(struct.pack("q", slept))
    time.sleep(0.1)
    sample = newest(slept)
    mine.launch(HOST, *host)
    until(lambda: mine.answers(HOST), "the daemon")
    outcome, *bounds = record(newest(slept) - 1 if CONTROL else sample)
    print(outcome, bounds)
    if bounds:
        earliest, latest = map(int, bounds)
        require(latest >= before.earliest_ns,
                f"the first tie after a suspend is only {outcome}, and its sample is dated "
                f"{(before.earliest_ns - latest) / 1e9:.1f} s early, within {(latest - earliest) / 2e6:.1f} ms")
