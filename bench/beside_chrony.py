#!/usr/bin/env python3
"""Runs meshtime and chrony side by side on one chain of network namespaces, and compares their stated bounds.

Needs root. Host 0 has true time; each host has a veth link to every host within --reach of it. chrony runs on
every --reach-th host, so both cross the same number of hops. It runs with -x, and sets no clock.
"""

import argparse
import contextlib
import json
import os
import socket
import subprocess
import sys
import tempfile
import threading
import time
from collections import defaultdict
from pathlib import Path
from typing import Any

SOURCE = Path(__file__).resolve().parents[1]
FEED_ERROR_NS = 100
# The tuning that gave chrony its tightest bound at depth, at one exchange a second.
CHRONY_SERVER = "minpoll 0 maxpoll 0 copy extfield F323 maxdelaydevratio 2"
CHRONY_COMMON = "clockprecision 1e-7\nmaxslewrate 500\nmaxclockerror 1\ncmdport 0\nallow 10.0.0.0/8\n"
# Like maxclockerror 1, these allow for a rate that is suddenly 1 ppm off.
RATINGS = ["--offset-ppm", 50, "--shock-ppm", 1, "--wander-ppb-s", 10, "--tick-ns", 63]


def output(*words: object, check: bool = True) -> str:
    return subprocess.run([str(word) for word in words], stdout=subprocess.PIPE, text=True, check=check).stdout


def raw_ns() -> int:
    return time.clock_gettime_ns(time.CLOCK_MONOTONIC_RAW)


def spread(values: list[float]) -> str:
    ordered = sorted(values)
    return " / ".join(f"{ordered[min(len(ordered) - 1, int(len(ordered) * q))]:.0f}" for q in (0.5, 0.99))


class Chain:
    """Everything that it makes or starts is undone by `cleanup`."""

    def __init__(self, options: argparse.Namespace, home: Path, cleanup: contextlib.ExitStack) -> None:
        self.options = options
        self.home = home
        self.cleanup = cleanup
        self.hosts = range(options.hops * options.reach + 1)
        self.anchors = range(2 * options.tolerated_faults + 1)
        self.chrony = Path(output(SOURCE / "tests/host/find-chrony", options.build / "chrony").strip())
        self.truth_offset = time.time_ns() + 37 * 10**9 - raw_ns()
        self.pids: dict[tuple[str, int], int] = {}

    def space(self, host: int) -> str:
        return f"meshtime-bench-{os.getpid()}-{host}"

    def near(self, host: int) -> list[int]:
        return [other for other in self.hosts if 0 < abs(other - host) <= self.options.reach]

    def meshtime(self, *words: object) -> Any:
        return json.loads(output(self.options.build / "bin/meshtime", "--json", *words, check=False))

    def wire(self) -> None:
        for host in self.hosts:
            output("ip", "netns", "add", self.space(host))
            self.cleanup.callback(output, "ip", "netns", "delete", self.space(host))
        for host in self.hosts:
            for other in self.near(host):
                if other > host:
                    output("ip", "-n", self.space(host), "link", "add", f"to{other}", "type", "veth",
                           "peer", "name", f"to{host}", "netns", self.space(other))
                output("ip", "-n", self.space(host), "address", "add", f"10.{other}.{host}.1",
                       "peer", f"10.{host}.{other}.1", "dev", f"to{other}")
                output("ip", "-n", self.space(host), "link", "set", f"to{other}", "up")

    def launch(self, name: str, host: int, *words: object) -> None:
        with (self.home / f"{name}-{host}.log").open("wb") as log:
            child = subprocess.Popen(["ip", "netns", "exec", self.space(host), *map(str, words)], stderr=log)
        self.cleanup.callback(child.wait)
        self.cleanup.callback(child.terminate)
        self.pids[name, host] = child.pid

    def start_meshtime(self) -> None:
        mine = ["--mine", self.home / "mine"]
        self.meshtime("roster", "init", *mine, *RATINGS, "--tolerated-faults", self.options.tolerated_faults)
        for host in self.hosts:
            key = self.meshtime("roster", "keygen", "--device", self.home / str(host))["key"]
            self.meshtime("roster", "enrol", *mine, key, "--role", "anchor" if host in self.anchors else "fixed")
        self.meshtime("roster", "seal", *mine)
        for host in self.hosts:
            self.meshtime("roster", "install", self.home / "mine/roster", "--device", self.home / str(host))
            lines = [f'folder = "{host}"']
            if self.options.host_slew_ppm:
                lines.append(f"host_slew_ppm = {self.options.host_slew_ppm}")
            lines += ["[radio]", "interfaces = " + json.dumps([f"to{other}" for other in self.near(host)])]
            if host in self.anchors:
                lines += ["[anchor]", 'socket = "feed"']
            config = self.home / f"{host}.toml"
            config.write_text("\n".join(lines))
            self.launch("meshtime", host, self.options.build / "bin/meshtimed", "--config", config)
        threading.Thread(target=self.feed, daemon=True).start()

    def feed(self) -> None:
        with socket.socket(socket.AF_UNIX, socket.SOCK_DGRAM) as bridge:
            while True:
                raw = raw_ns()
                for host in self.anchors:
                    with contextlib.suppress(OSError):
                        bridge.sendto(f"pulse1 raw {raw} tai {raw + self.truth_offset} {FEED_ERROR_NS}".encode(),
                                      str(self.home / str(host) / "feed"))
                time.sleep(1)

    def start_chrony(self) -> None:
        for host in self.hosts[::self.options.reach]:
            source = f"server 10.{host}.{host - self.options.reach}.1 {CHRONY_SERVER}" if host else "local stratum 1"
            config = self.home / f"chrony-{host}.conf"
            config.write_text(f"{CHRONY_COMMON}{source}\npidfile {self.home}/chrony-{host}.pid\n"
                              f"bindcmdaddress {self.home}/chrony-{host}.sock\n")
            self.launch("chrony", host, self.chrony / "usr/sbin/chronyd", "-x", "-d", "-4", "-u", "root", "-f", config)

    def sample(self, host: int) -> dict[str, float]:
        """Half-widths in microseconds, infinite where none is stated."""
        before = raw_ns() + self.truth_offset
        answer = self.meshtime("--device", self.home / str(host), "now")
        after = raw_ns() + self.truth_offset
        widths = {}
        for name, prefix, claims_truth in (("mesh", "", answer["anchored"]), ("true", "true_", True)):
            earliest, latest = answer[prefix + "earliest_ns"], answer[prefix + "latest_ns"]
            widths[name] = (int(latest) - int(earliest)) / 2e3 if earliest else float("inf")
            if earliest and claims_truth and (int(earliest) > after or int(latest) < before):
                sys.exit(f"host {host} gave a wrong answer: {answer}")
        fields = output(self.chrony / "usr/bin/chronyc", "-c", "-n", "-h", self.home / f"chrony-{host}.sock",
                        "tracking").strip().split(",")
        widths["chrony"] = (float(fields[10]) / 2 + float(fields[11])) * 1e6 if fields[13] == "Normal" else float("inf")
        return widths

    def totals(self, host: int) -> dict[str, float]:
        """What a host has spent so far, by the kernel's count. Only meshtime sends multicast."""
        counts = {}
        for file in ("snmp", "netstat"):
            rows = [row.split() for row in Path(f"/proc/{self.pids['meshtime', host]}/net/{file}").open()]
            for names, values in zip(rows[::2], rows[1::2]):
                counts.update({names[0] + name: int(value) for name, value in zip(names[1:], values[1:])})
        totals: dict[str, float] = {
            "meshtime packets": counts["IpExt:OutMcastPkts"], "meshtime bytes": counts["IpExt:OutMcastOctets"],
            "chrony packets": counts["Udp:OutDatagrams"] - counts["IpExt:OutMcastPkts"],
            "chrony bytes": counts["IpExt:OutOctets"] - counts["IpExt:OutMcastOctets"]}
        for name in ("meshtime", "chrony"):
            tasks = Path(f"/proc/{self.pids[name, host]}/task").iterdir()
            totals[f"{name} CPU us"] = sum(int((task / "schedstat").read_text().split()[0]) for task in tasks) / 1e3
        return totals


def measure(chain: Chain, options: argparse.Namespace) -> None:
    hops = sorted({1, options.hops // 2, options.hops})
    # A host that is never asked the time, so that its costs are those of an idle one.
    idle = (options.hops // 2 + 1) * options.reach
    samples: dict[tuple[int, str], list[float]] = defaultdict(list)
    began, spent = time.monotonic(), chain.totals(idle)
    while time.monotonic() - began < options.seconds:
        for hop in hops:
            for name, width in chain.sample(hop * options.reach).items():
                samples[hop, name].append(width)
        time.sleep(0.37)
    print(f"Stated half-width in us, p50 / p99 of {len(samples[1, 'mesh'])} samples")
    print(f"{'hop':>4}{'meshtime: interval':>24}{'meshtime: true time':>24}{'chrony':>16}")
    for hop in hops:
        print(f"{hop:>4}{spread(samples[hop, 'mesh']):>24}{spread(samples[hop, 'true']):>24}"
              f"{spread(samples[hop, 'chrony']):>16}")
    print(f"Each second, at host {idle}, over its {len(chain.near(idle))} links")
    for name, total in chain.totals(idle).items():
        print(f"{name:>20}{(total - spent[name]) / (time.monotonic() - began):10.1f}")
    status = Path(f"/proc/{chain.pids['meshtime', idle]}/status").read_text()
    print("meshtime's private memory:", *status.split("RssAnon:")[1].split()[:2])


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--build", type=lambda path: Path(path).resolve(), default=SOURCE / "build")
    parser.add_argument("--hops", type=int, default=14, choices=range(4, 41), metavar="4..40")
    parser.add_argument("--reach", type=int, default=1, choices=range(1, 5))
    parser.add_argument("--tolerated-faults", type=int, default=0, choices=(0, 1))
    parser.add_argument("--host-slew-ppm", type=int, help="as in meshtimed's configuration")
    parser.add_argument("--settle-s", type=float, default=180)
    parser.add_argument("--seconds", type=float, default=180)
    options = parser.parse_args()
    if os.geteuid() != 0:
        parser.error("making network namespaces needs root")
    with contextlib.ExitStack() as cleanup:
        chain = Chain(options, Path(cleanup.enter_context(tempfile.TemporaryDirectory(prefix="beside-"))), cleanup)
        chain.wire()
        chain.start_meshtime()
        chain.start_chrony()
        print(f"Logs are in {chain.home} while this runs. Settling for {options.settle_s:.0f} s.", flush=True)
        time.sleep(options.settle_s)
        measure(chain, options)


if __name__ == "__main__":
    main()
