"""Asks devices the time and their verdicts. Each loop has a process to itself, which keeps the brackets narrow."""
import random
import time
from collections.abc import Callable

from host import Host
from protocol import ANSWER, CAPTURE, NOW, Line, Reply, request
from rows import Silent, Told, Watched

PATIENCE_S = 0.25


def ask_the_time(host: Host, per_device_s: float, stopped: Callable[[], bool]) -> None:
    out = host.writer("time")
    draw = random.Random(host.name)
    lines = {device: Line(host.folder(device), PATIENCE_S) for device in host.devices}
    wake, now = request(CAPTURE), request(NOW)
    while not stopped():
        for device in draw.sample(host.devices, len(host.devices)):
            time.sleep(draw.expovariate(per_device_s * len(host.devices) * host.speed))
            try:
                lines[device].call(wake)  # The next round trip is then a warm one.
                since = host.true()
                reply = lines[device].call(now)
                out.add(Told(device, since, host.true(), Reply(reply, ANSWER).answer()))
            except OSError:
                out.add(Silent(device, host.true()))
        out.sync()
    out.close()


def watch_flags(host: Host, every_s: float, stopped: Callable[[], bool]) -> None:
    out = host.writer("flags")
    while not stopped():
        for device in host.devices:
            time.sleep(every_s / len(host.devices) / host.speed)
            seen = host.meshtime("--device", host.folder(device), "neighbours", timeout_s=4 * PATIENCE_S)
            if "error" not in seen:
                flagged = [other["device"] for other in seen["neighbours"] if other["flagged"]]
                lately = sorted({flag["device"] for flag in seen["flags"]})
                out.add(Watched(device, host.true(), seen["device"], flagged, lately))
        out.sync()
    out.close()
