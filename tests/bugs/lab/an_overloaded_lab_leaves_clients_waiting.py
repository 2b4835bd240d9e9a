"""Devices whose host has too little processor for them still give clients an interval, however wide."""

import os
import subprocess
import time
from contextlib import ExitStack
from pathlib import Path

from rig import BUILD, require, run, until

SCENARIO = """
layout = "row.csv"
duration_s = 3000
[radio]
timestamps = "mac"
"""


def case(folder: Path) -> None:
    (folder / "row.csv").write_text("tunnel,from,to,length_m\nmain,portal,,360\n")
    (folder / "row.toml").write_text(SCENARIO)
    core = {max(os.sched_getaffinity(0))}

    def has_time() -> bool:
        return run(BUILD / "bin/meshtime", "--device", folder / "mine/devices/6", "now").returncode == 0

    with ExitStack() as stack:
        def start(*words: object) -> int:
            program = stack.enter_context(subprocess.Popen([*map(str, words)]))
            stack.callback(program.kill)
            return program.pid

        start(BUILD / "bin/meshtime-lab", "up", folder / "row.toml", "--dir", folder / "mine", "--speed", 10, "--quiet")
        until(has_time, "a time")
        for pid in (int(file.read_text()) for file in folder.glob("mine/devices/*/pid")):
            os.sched_setaffinity(pid, core)
            os.sched_setscheduler(pid, os.SCHED_IDLE, os.sched_param(0))
        os.sched_setaffinity(start("sh", "-c", "while :; do :; done"), core)
        time.sleep(5)
        asked = time.monotonic()
        require(has_time() and time.monotonic() - asked < 2, "a client had no interval within 2 s")
