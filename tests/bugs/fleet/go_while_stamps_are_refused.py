"""A battery device on 802.15.4 is asked for more stamps than its radio carries, as in a swarm of tremors, and
refuses some.

"A device is a no-go if it is ... refusing stamps". So no GO may come within a second of a refusal.
With CONTROL=1 there is no swarm.
"""

import subprocess
import threading
import time
from pathlib import Path

import meshtime
from rig import BUILD, require, run, until
from rig.fleet import CONTROL, say

SCENARIO = """
layout = "row.csv"
duration_s = 3000
[radio]
bit_rate = 250_000
max_frame_bytes = 116
timestamps = "mac"
channels = 16
[power]
[gateways]
where = ["portal"]
"""


def case(folder: Path) -> None:
    (folder / "row.csv").write_text("tunnel,from,to,length_m\nmain,portal,,270\n")
    (folder / "row.toml").write_text(SCENARIO)
    subprocess.Popen([BUILD / "bin/meshtime-lab", "up", folder / "row.toml", "--dir", folder / "mine", "--quiet"])
    gateway, device = folder / "mine/devices/0", folder / "mine/devices/6"

    def goes() -> bool:
        return run(BUILD / "bin/meshtime", "--device", gateway, "mine", "lab-6").returncode == 0

    refusals: list[float] = []

    def swarm() -> None:
        client = meshtime.Client(device)
        while not time.sleep(0.1):
            began = time.monotonic()
            if "faster than" in str(client.stamp_all([meshtime.Event.of(b"tremor")] * 50, timeout_s=60)[-1]):
                refusals.append(began)

    until(lambda: time.sleep(2) or goes(), "a GO")
    for _ in range(0 if CONTROL else 20):
        threading.Thread(target=swarm, daemon=True).start()
    given = failed = 0
    for _ in range(12):
        time.sleep(4)
        began = time.monotonic()
        go = goes()
        blast = run(BUILD / "bin/meshtime", "--device", device, "stamp", "-", "--out", folder / "record", stdin="blast")
        refusing = any(began - 1 < each < began for each in refusals)
        say(f"refusing: {refusing}; GO: {go}; the blast's stamp: {blast.stderr.strip() or 'issued'}")
        given += go and refusing
        failed += go and refusing and "faster than" in blast.stderr
    require(not given, f"{given} GOs came while it was refusing stamps, and after {failed} the blast's own was refused")
