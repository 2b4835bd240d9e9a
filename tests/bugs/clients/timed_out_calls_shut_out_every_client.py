"""A gateway's disk stalls. One thread of one program goes on stamping, and gives up on each call after 0.1 s.

Its connections are closed, so they must cost nothing: `wait` and the web server must still answer.
With CONTROL=1 the disk stalls, but the program stops after ten calls.
"""

import os
import subprocess
import urllib.request
from pathlib import Path

import meshtime
from rig import BUILD, Mine, require, run, until, within


def metrics() -> str:
    with urllib.request.build_opener(urllib.request.ProxyHandler({})).open("http://127.0.0.1:7625/metrics") as page:
        return str(page.read(), "utf-8")


def case(folder: Path) -> None:
    mine = Mine(folder, 5, reach=4, gateways=[0])
    mine.settings[0]["http"] = {"listen": "127.0.0.1:7625"}
    mine.settle()
    mine.client(3).stamp(meshtime.Event.of(b"CH4 2.1%", label="gas alarm", urgent=True))
    until(lambda: "gas alarm" in metrics(), "the alarm")

    stall = subprocess.Popen(["strace", "--follow-forks", f"--attach={mine.running[0].pid}", "--output=/dev/null",
                              "--trace=fsync,fdatasync", "--inject=fsync,fdatasync:delay_enter=600s"],
                             stderr=subprocess.PIPE)
    assert stall.stderr and b"attached" in stall.stderr.readline()
    sensor = mine.client(0)
    for number in range(10 if os.environ.get("CONTROL") == "1" else 300):
        sensor.stamp_all([meshtime.Event.of(b"%d" % number)], timeout_s=0.1)

    go = run(BUILD / "bin/meshtime", "--device", mine.devices[0], "wait", "--within-us", 1_000_000, "--timeout-s", 60)
    shown = within(20, lambda: "gas alarm" in metrics())
    require(go.returncode == 0 and shown,
            f"closed connections shut clients out: the alarm is {'in' if shown else 'gone from'} /metrics, "
            f"and `wait` says {go.stdout + go.stderr!r}")
