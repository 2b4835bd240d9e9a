"""Three hosts of one mine lose power, stand still and are parted in a burst, while clients and a mirror run."""
import json
import os
import signal
import subprocess
import sys
import tempfile
import time
import unittest
from collections.abc import Callable
from contextlib import suppress
from pathlib import Path

from share import HERE

SCENARIO = """
layout = "row.csv"
duration_s = 640
settle_s = 80
load.stamps_per_s = 2
anchor.where = "portal"
gateways.where = ["portal", "main@120", "main@330", "main@600"]
event = [
  {at_s = 90, do = "burst", share = 0.1, stamps_each = 1, within_s = 20, urgent = true, every_s = 20, times = 5},
  {at_s = 110, do = "burst", share = 0.5, stamps_each = 30, within_s = 60},
  {at_s = 240, do = "kill", devices = [6]},
]
"""
HOSTS = [f"127.0.0.{host + 2}" for host in range(3)]


def family_of(pid: int) -> list[int]:
    """Parents come before their children."""
    parents = {}
    for stat in Path("/proc").glob("[0-9]*/stat"):
        with suppress(OSError):
            parents[int(stat.parent.name)] = int(stat.read_text().rsplit(") ", 1)[1].split()[1])
    found = [pid]
    for each in found:
        found += [child for child, parent in parents.items() if parent == each]
    return found


def nft(rules: str) -> None:
    interfaces = subprocess.check_output(["ip", "-oneline", "link", "show", "up"]).splitlines()
    assert len(interfaces) == 1, "run this under tests/client/in-namespaces, as it changes the firewall"
    subprocess.run(["nft", "-f", "-"], input=rules, text=True, check=True)


class Machines:
    def __init__(self, folder: Path, *options: object) -> None:
        self.folder = folder
        self.options = options
        (folder / "hosts").write_text("\n".join(HOSTS))
        self.shares = [self.share(host) for host in range(len(HOSTS))]

    def script(self, name: str, host: int, *words: object) -> "subprocess.Popen[bytes]":
        return subprocess.Popen([*map(str, (sys.executable, "-B", HERE / name, *words, "--hosts", self.folder / "hosts",
                                            "--host", host, "--mine", self.folder / f"mine{host}"))])

    def share(self, host: int) -> "subprocess.Popen[bytes]":
        return self.script("share.py", host, *self.options, "--results", self.folder / f"results{host}",
                           "--mirror-on", 0)

    def start(self, host: int) -> None:
        self.shares[host].wait()
        self.shares[host] = self.share(host)

    def signal(self, host: int, number: int) -> None:
        for each in (signal.SIGSTOP, number):  # None may start another meanwhile.
            for pid in family_of(self.shares[host].pid):
                with suppress(ProcessLookupError):
                    os.kill(pid, each)

    def at(self, true_s: float, action: Callable[[], None]) -> None:
        while self.shares[2].poll() is None:
            with suppress(FileNotFoundError):
                clock = json.loads((self.folder / "mine2/clock").read_text())
                if (time.monotonic() - int(clock["origin_ns"]) / 1e9) * clock["speed"] >= true_s:
                    return action()
            time.sleep(0.05)

    def fail_from(self, true_s: float) -> None:
        self.at(true_s, lambda: self.signal(0, signal.SIGKILL))
        self.at(true_s + 10, lambda: self.start(0))
        self.at(true_s + 25, lambda: self.signal(1, signal.SIGSTOP))
        self.at(true_s + 45, lambda: self.signal(1, signal.SIGCONT))
        self.at(true_s + 50, lambda: nft(
            "table ip parted { chain out { type filter hook output priority 0; ip saddr 127.0.0.4 ip daddr "
            "127.0.0.1-127.0.0.3 drop; ip saddr 127.0.0.1-127.0.0.3 ip daddr 127.0.0.4 drop; }; }"))
        self.at(true_s + 85, lambda: nft("delete table ip parted"))

    def judge(self) -> list[int]:
        """Returns the exit code of every script."""
        codes = [share.wait() for share in self.shares]
        gathers = [self.script("gather.py", host, self.folder / f"results{host}",
                               *([] if host else ["--into", self.folder / "all"])) for host in range(len(HOSTS))]
        return codes + [each.wait() for each in gathers]


class Share(unittest.TestCase):
    def test_no_event_is_lost_doubled_or_altered(self) -> None:
        folder = Path(self.enterContext(tempfile.TemporaryDirectory()))
        (folder / "row.csv").write_text("tunnel,from,to,length_m\nmain,portal,,600\n")
        (folder / "row.toml").write_text(SCENARIO)
        machines = Machines(folder, folder / "row.toml", "--speed", 4, "--quiet", "--clients-from-s", 80,
                            "--clients-until-s", 300, "--stamps-per-s", 0.05, "--watch-every-s", 30)
        machines.fail_from(120)
        codes = machines.judge()
        texts = [(folder / "all/verdicts" / name).read_text() for name in ("lab.txt", "witness.json")]
        self.assertEqual(set(codes), {0}, "".join(texts))
        self.assertIn("not_clear=0 ", texts[0])
        verdict = json.loads(texts[1])
        self.assertEqual(set(verdict["faults"]), {"power", "pause", "cut", "empty"})
        self.assertGreater(verdict["stamps_issued"], 100)
        self.assertEqual(verdict["records_verified"], verdict["stamps_issued"])
        self.assertEqual(verdict["stream"]["of_clients"], verdict["stamps_issued"])
        self.assertGreater(verdict["stream"]["owed"], 1000)


if __name__ == "__main__":
    unittest.main()
