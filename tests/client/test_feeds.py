"""Anchors whose feeds or calendars are wrong, and the programs that take their time from the mine."""

import contextlib
import os
import re
import socket
import subprocess
import sys
import time
from collections.abc import Sequence
from datetime import datetime, timezone
from pathlib import Path
from unittest import mock

import meshtime
from feeds import SECOND, Bridge, Feed, NtpServer, true_posix_ns
from mine import (BUILD, LOOSE_US, PATIENCE_S, SOURCE, FolderTest, HostMine, ask, free_ports, must, run, status, text,
                  until, warned)

DAY = 86_400 * SECOND
CALENDAR_IN_1970 = """#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>
int clock_gettime(clockid_t clock, struct timespec* time) {
  const long result = syscall(SYS_clock_gettime, clock, time);
  if (clock == CLOCK_REALTIME) time->tv_sec -= SHIFT;
  return (int)result;
}"""
READ_MINISEED = """#include <libmseed.h>
int main(int count, char** words) {
  MSRecord* record = NULL;
  while (ms_readmsr(&record, words[count - 1], 0, NULL, NULL, 1, 1, 0) == MS_NOERROR)
    printf("%s %lld %g %lld %d %d %d\\n", record->channel, (long long)record->starttime, msr_samprate(record),
           (long long)record->numsamples, ((int*)record->datasamples)[1], record->Blkt1001->timing_qual,
           record->fsdh->dq_flags);
}"""


class FeedTest(FolderTest):
    def attach(self, mine: HostMine, feeds: Sequence[Feed]) -> None:
        for device, feed in zip(mine.devices, feeds):
            mine.add_config(device, self.enterContext(feed).config)

    def await_anchor(self, device: Path) -> None:
        until(lambda: status(device)["anchored"], "an anchor")
        before, bounds, after = true_posix_ns(), meshtime.Client(device).now().utc_interval, true_posix_ns()
        assert bounds is not None
        self.assertTrue(bounds.earliest_ns <= after and before <= bounds.latest_ns)


class WrongFeedTest(FeedTest):
    def test_servers_that_boot_in_1970_are_not_believed(self) -> None:
        mine = self.own_mine(5, anchors=3)
        servers = [NtpServer(600 * SECOND - true_posix_ns()) for _ in range(3)]
        self.attach(mine, servers)
        mine.settle()
        told = status(mine.devices[0])
        self.assertLess(abs(int(told["time_ns"]) - true_posix_ns()), DAY)
        self.assertEqual((told["anchored"], told["true_latest_ns"], told["feed_pulses"]), (False, None, 0))
        self.assertGreater(told["feed_pulses_dropped"], 0)
        self.assertIn("1970-01-01, is before the roster was sealed", mine.log(mine.devices[0]))
        for server in servers:
            server.wrong_ns = 0
        until(lambda: status(mine.devices[4])["true_latest_ns"], "true time")
        self.assertLess(abs(meshtime.to_posix(int(status(mine.devices[4])["true_latest_ns"])) - true_posix_ns()),
                        60 * SECOND)

    def test_calendars_in_1970_and_a_late_fix(self) -> None:
        mine = self.own_mine(5, anchors=3)
        bridges = [Bridge(device, None) for device in mine.devices[:3]]
        self.attach(mine, bridges)
        must("cc", "-shared", "-fPIC", f"-DSHIFT={int(time.time()) - 5}", self.write("calendar.c", CALENDAR_IN_1970),
             "-o", self.folder / "calendar.so")
        for device in mine.devices:
            mine.start(device, "env", f"LD_PRELOAD={self.folder}/calendar.so")
        mine.settle()
        told = status(mine.devices[0])
        self.assertLess(abs(int(told["time_ns"]) - true_posix_ns()), DAY)
        self.assertFalse(told["anchored"])
        until(lambda: warned(mine.devices[0], "no pulse comes"), "the warning")
        for bridge in bridges:
            bridge.wrong_ns = 0
        until(lambda: status(mine.devices[4])["true_latest_ns"], "true time")

    def test_a_mine_that_is_a_little_behind_says_how_long_it_will_be(self) -> None:
        mine = self.own_mine(3, anchors=1, tolerated=0)
        bridge = Bridge(mine.devices[0], None)
        self.attach(mine, [bridge])
        mine.settle()
        bridge.wrong_ns = int(status(mine.devices[0])["time_ns"]) - meshtime.from_posix(true_posix_ns()) + 5 * SECOND
        until(lambda: status(mine.devices[2])["advice"], "advice")
        self.assertRegex(status(mine.devices[2])["advice"], r"s behind true time.* not yet UTC.* takes \d{4,5} s")

    def test_a_go_says_that_the_whole_mine_is_being_slewed(self) -> None:
        mine = self.own_mine(3, anchors=1, tolerated=0)
        bridge = Bridge(mine.devices[0], None)
        self.attach(mine, [bridge])
        mine.settle()
        bridge.wrong_ns = 100 * SECOND
        wait = ["--device", mine.devices[2], "wait", "--group", "--within-us", LOOSE_US, "--timeout-s", PATIENCE_S]
        until(lambda: ask(*wait)["line_slew_ppm"] > 60, "the slew")
        self.assertTrue(ask(*wait)["slewing"])
        self.assertRegex(text(*wait), r"RUNNING, the whole mine at \+")
        self.assertIn("new-era", status(mine.devices[2])["advice"])

    def test_a_server_that_is_weeks_out_is_outvoted_flagged_and_told_of(self) -> None:
        mine = self.own_mine(5, anchors=3)
        self.attach(mine, [NtpServer(21 * DAY), NtpServer(), NtpServer()])
        mine.settle()
        self.await_anchor(mine.devices[4])
        until(lambda: status(mine.devices[4])["flagged"] == [0], "the flag")
        until(lambda: warned(mine.devices[0], "1.8e+06 s ahead"), "the warning")


class LeapTest(FeedTest):
    def test_utc_needs_a_list_of_leap_seconds_that_covers_it(self) -> None:
        year = time.gmtime().tm_year + 3  # No real list reaches it.
        new_year, from_1900 = int(datetime(year, 1, 1, tzinfo=timezone.utc).timestamp()), 2_208_988_800
        listed = self.folder / "leap-seconds.list"
        self.enterContext(mock.patch.dict(os.environ, MESHTIME_LEAP_LIST=str(listed)))
        early, mine = (self.own_mine(4, anchors=3) for _ in range(2))
        ahead = (new_year + 36_000) * SECOND - true_posix_ns()
        for each in (early, mine):
            self.attach(each, [Bridge(anchor, ahead) for anchor in each.devices[:3]])
        early.start(early.devices[0])
        until(lambda: warned(early.devices[0], "feed socket: UTC is not known"), "the feed to be refused")
        steps = re.findall(r"^(\d+)\s+(\d+)", Path("/usr/share/zoneinfo/leap-seconds.list").read_text(), re.M)
        lead = int(steps[-1][1]) + 1
        listed.write_text(f"#@ {new_year + from_1900 + 180 * 86_400}\n"
                          + "".join(f"{at} {ahead}\n" for at, ahead in [*steps, (new_year + from_1900, lead)]))
        until(lambda: status(early.devices[0])["feed_pulses"], "the running daemon to see the list")
        device = mine.devices[3]
        mine.settle()
        until(lambda: status(device)["anchored"], "an anchor")
        issued = ask("--device", device, "stamp", self.write("event"), "--out", self.folder / "record")
        verify = ["verify", self.folder / "record", "--roster", mine.roster]
        second = datetime.fromtimestamp(int(issued["time_ns"]) // SECOND - lead, timezone.utc).isoformat()[:19]
        self.assertRegex(text(*verify), rf"(?s){second}\.\d+Z.*UTC is in the interval")
        listed.unlink()
        for said in (text(*verify), text("--device", device, "now"), text("--device", device, "status")):
            self.assertNotRegex(said, rf"{year}\S+Z|UTC is in the interval")
            self.assertIn("Update tzdata", said)


class ConsumerTest(FeedTest):
    def start_chrony(self, mine: HostMine) -> int:
        """With the shipped configuration, and with -x, so that it sets no clock. Gives its NTP port."""
        home = mine.roster.parent
        home.chmod(0o700)
        self.root = Path(must(SOURCE / "tests/host/find-chrony", BUILD / "chrony").strip())
        self.command_socket = home / "command"
        port = free_ports(1)[0]
        config = self.write("chrony.conf", (SOURCE / "packaging/chrony.conf").read_text().replace("/run", str(home))
                            + f"port {port}\nbindaddress 127.0.0.1\nallow 127.0.0.1\ncmdport 0\n"
                            f"bindcmdaddress {self.command_socket}\npidfile {home}/pid\n")
        chronyd = self.enterContext(subprocess.Popen(
            [self.root / "usr/sbin/chronyd", "-x", "-d", "-4", "-U", "-u", home.owner(), "-f", config],
            stderr=subprocess.DEVNULL))
        self.addCleanup(chronyd.terminate)
        mine.add_config(mine.devices[0], f'[chrony]\nutc_socket = "{home}/chrony.meshtime-utc.sock"\n'
                                         f'mesh_socket = "{home}/chrony.meshtime-mesh.sock"')
        return port

    def check_chrony_follows(self, device: Path, source: str) -> float:
        """Gives the error that chrony states, in seconds."""
        def tracking() -> list[str]:
            return run(self.root / "usr/bin/chronyc", "-c", "-h", self.command_socket, "tracking").stdout.split(",")

        until(lambda: source in tracking(), f"chrony to select {source}")
        host_before, mesh, host_after = time.time_ns(), meshtime.Client(device).now().time_ns, time.time_ns()
        assert mesh is not None
        corrected = meshtime.to_posix(mesh) - float(tracking()[4]) * SECOND
        self.assertTrue(host_before - 2e7 < corrected < host_after + 2e7)
        return float(tracking()[10]) / 2 + float(tracking()[11])

    def served(self, port: int) -> bool:
        """Whether chrony tells an NTP client that it has a time."""
        with contextlib.closing(socket.socket(type=socket.SOCK_DGRAM)) as client:
            client.settimeout(60)
            client.sendto(b"\x23" + bytes(47), ("127.0.0.1", port))
            reply = client.recv(99)
        return reply[0] >> 6 != 3 and 1 <= reply[1] <= 15

    def record_miniseed(self, device: Path) -> list[list[str]]:
        must("cc", self.write("read.c", READ_MINISEED), "-lmseed", "-o", self.folder / "read")
        trace = self.folder / "trace.mseed"
        source, sink = os.pipe()
        with open(source, "rb") as stdin, open(sink, "wb", buffering=0) as samples:
            samples.write(b"0\n" * 100)
            child = subprocess.Popen([sys.executable, SOURCE / "examples/miniseed.py", device, trace], stdin=stdin)
            until(lambda: trace.exists() and trace.stat().st_size, "the example to listen")
            # The driver dates both ends of the first record, which it hands over late, and none of the second.
            self.taken = time.clock_gettime_ns(time.CLOCK_MONOTONIC_RAW)
            time.sleep(1.3)
            lines = (f"{-sample} {self.taken + sample * 10**7} 5000" if sample in (0, 99) else str(-sample)
                     for sample in range(150))
            samples.write("\n".join(lines).encode())
        self.assertEqual(child.wait(), 0)
        early, *records = (line.split() for line in must(self.folder / "read", trace).splitlines())
        self.assertEqual(early[5:], ["0", "128"], "nothing says when samples came that were waiting at the start")
        return records

    def test_with_an_anchor_the_time_is_passed_on_as_utc(self) -> None:
        mine = self.own_mine(3, anchors=1, tolerated=0)
        ahead = 300_000_000
        self.attach(mine, [Bridge(mine.devices[0], ahead)])
        port = self.start_chrony(mine)
        mine.settle()
        self.assertGreaterEqual(self.check_chrony_follows(mine.devices[0], "MUTC"), 0.001)
        self.assertTrue(self.served(port))

        first, second = self.record_miniseed(mine.devices[0])
        began, claimed_ns = true_posix_ns(self.taken) + ahead, 10_000 * 10 ** ((100 - int(first[5])) / 20)
        self.assertLessEqual(abs(int(first[1]) * 1000 - began), claimed_ns)
        self.assertTrue(int(first[1]) * 1000 < int(second[1]) * 1000 < true_posix_ns() + ahead + 1e7)
        self.assertEqual(second[5:], ["0", "128"], "nothing says how long those samples took to come")
        self.assertEqual((first[0], first[2:5], second[3:5]), ("HHZ", ["100", "100", "-1"], ["50", "-101"]))
        self.assertEqual((int(first[5]) > 50, first[6]), (True, "0"))

        for example in ([f"{BUILD}/examples/example_now"], [sys.executable, f"{SOURCE}/examples/now.py"]):
            said = run(*example, mine.devices[0]).stdout
            self.assertRegex(said, r"20\d\d-.*Z .* 20\d\d-.*Z")
            self.assertNotIn("not UTC", said)

    def test_without_one_it_is_followed_but_never_called_utc(self) -> None:
        mine = self.own_mine(3, tolerated=0)
        port = self.start_chrony(mine)
        mine.settle()
        self.assertGreaterEqual(self.check_chrony_follows(mine.devices[0], "MESH"), 1, "any sample may be so far out")
        self.assertFalse(self.served(port))
        self.assertEqual(self.record_miniseed(mine.devices[0])[0][5:], ["0", "128"])
