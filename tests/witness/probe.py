"""Asks devices the time, forecasts and verdicts. Each loop has a process to itself, which keeps the brackets narrow."""
import random
import time
from collections.abc import Callable

from host import Host, edges_in
from protocol import ANSWER, CAPTURE, NOW, Line, Reply, request
from rows import Assured, Silent, Surveyed, Told, Watched

PATIENCE_S = 0.25
LIMITS_US = (50, 100, 200, 200, 500, 2000, 20000)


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


def ask_for_a_go(host: Host, every_s: float, stopped: Callable[[], bool]) -> None:
    out = host.writer("forecasts")
    draw = random.Random(host.name)
    while not stopped():
        for device in host.devices:
            time.sleep(every_s / len(host.devices) / host.speed)
            limit_us, scale = draw.choice(LIMITS_US), draw.choice(("", "group_"))
            said = host.meshtime("--device", host.folder(device), "wait", "--timeout-s", 0, "--within-us", limit_us,
                                 *(["--group"] if scale else []), timeout_s=4 * PATIENCE_S)
            if said.get("go"):
                edges = edges_in(said, scale)
                out.add(Assured(device, host.true(), int(said["boot"], 16), int(said["counter_ns"]),
                                int(said["group"], 16) if scale else 0, edges[1] - edges[0] if edges else None,
                                1000 * limit_us, int(said["assured_ns"] or 0)))
        out.sync()
    out.close()


def watch_health(host: Host, every_s: float, stopped: Callable[[], bool]) -> None:
    out = host.writer("health")
    candidates = set(host.devices)
    while not stopped():
        time.sleep(every_s / host.speed)
        for device in sorted(candidates):
            since = host.true()
            shown = host.meshtime("--device", host.folder(device), "mine", timeout_s=4 * PATIENCE_S)
            if "devices" in shown:
                silent = [other["device"] for other in shown["devices"] if "silent" in other["problems"]]
                unknown = [other["device"] for other in shown["devices"] if other["status"] == "unknown"]
                out.add(Surveyed(device, since, host.true(), silent, unknown))
            elif shown.get("exit_code") == 2 and "gateway" in shown["error"]:
                candidates.remove(device)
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
                heard = [other["device"] for other in seen["neighbours"] if other["verdict"] != "silent"]
                out.add(Watched(device, host.true(), seen["device"], flagged, lately, heard))
        out.sync()
    out.close()
