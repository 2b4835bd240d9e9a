"""Parts, pauses and restarts whole hosts of one mine. The argument is the folder of programs."""

import json
import os
import signal
import subprocess
import time
import unittest
from pathlib import Path

from processes_test import BIN, PATIENCE_S, SECOND, Labs, Report, until

SPEED = 10
FAST_WALL_CLOCK_S = 0.4


def clock(share: Path) -> dict[str, str]:
    return dict(json.loads((share / "clock").read_text())) if (share / "clock").exists() else {}


def nft(rules: str) -> None:
    interfaces = subprocess.check_output(["ip", "-oneline", "link", "show", "up"]).splitlines()
    assert len(interfaces) == 1, "run this under tests/client/in-namespaces, as it changes the firewall"
    subprocess.run(["nft", "-f", "-"], input=rules, text=True, check=True)


class HostFaults(Labs):
    def test_a_partition_and_a_pause_are_judged_as_such_and_the_clocks_come_together(self) -> None:
        hosts = self.hosts(3)
        last = hosts.read_text().split()[-1]
        shares = [self.folder / f"share{host}" for host in range(3)]
        words = ["run", self.scenario(900), "--speed", SPEED, "--hosts", hosts]
        labs = [self.launch(*words, "--out", shares[host], "--host", host) for host in range(3)]
        until(lambda: clock(shares[0]), "the start")

        def wait_until_s(at_s: float) -> float:
            """Returns the true time that it then is."""
            origin = int(clock(shares[0])["origin_ns"])
            time.sleep(max(at_s / SPEED - (time.monotonic_ns() - origin) / SECOND, 0))
            return (time.monotonic_ns() - origin) * SPEED / SECOND

        parted = wait_until_s(60)
        nft(f"table ip parted {{ chain out {{ type filter hook output priority 0; "
            f"ip saddr {last} ip daddr != {last} drop; ip saddr != {last} ip daddr {last} drop; }}; }}")
        wait_until_s(100)
        labs[2].kill()
        labs[2].wait()
        # Alone, it must take true time from its wall clock.
        labs[2] = subprocess.Popen(
            ["faketime", "--exclude-monotonic", "-m", "-f", f"+{FAST_WALL_CLOCK_S}s", BIN / "meshtime-lab",
             *map(str, words), "--out", shares[2], "--host", "2", "--quiet"], stdout=subprocess.DEVNULL)
        self.addCleanup(labs[2].kill)

        def spread_s() -> float:
            origins = [int(clock(share)["origin_ns"]) for share in shares]
            return (max(origins) - min(origins)) / SECOND

        healed = wait_until_s(700)
        self.assertGreater(spread_s(), FAST_WALL_CLOCK_S / 2)
        nft("delete table ip parted")
        paused = wait_until_s(780)
        self.assertLess(spread_s(), 0.002)
        frozen = [labs[1].pid, *(int(file.read_text()) for file in shares[1].glob("devices/*/pid"))]
        for pid in frozen:
            os.kill(pid, signal.SIGSTOP)
        resumed = wait_until_s(paused + 40)
        for pid in frozen:
            os.kill(pid, signal.SIGCONT)
        self.assertEqual([lab.wait(PATIENCE_S) for lab in labs], [0, 0, 0])

        out = self.folder / "out"
        self.expect(0, "merge", *shares, "--out", out)
        report = Report(out)

        def parts(start: float, end: float) -> int:
            return len({row["component"] for row in report.rows("answers", None, start, end)})

        self.assertEqual([parts(0, parted - 10), parts(300, healed - 10), parts(healed + 20, 900)], [1, 2, 1])
        start = int(report.figures["start_ns"])
        events = json.loads((out / "run.json").read_text())["events"]
        self.assertLess(max(event["to_ns"] - event["from_ns"] for event in events if event["action"] == "pause"),
                        100 * SECOND, "the time before a restart is no pause")
        self.assertTrue(any(
            event["action"] == "pause" and event["devices"] == [5, 6, 7, 8]
            and event["from_ns"] < start + (paused + 10) * SECOND and event["to_ns"] >= start + resumed * SECOND
            for event in events))
        self.assertEqual({row["recovered"] for row in report.rows("stamps") if row["issued_ns"]}, {"1"})


if __name__ == "__main__":
    unittest.main()
