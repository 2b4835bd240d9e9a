"""A running mine is upgraded as the manual says: from 0.4 or 0.6 in one visit, and from 0.7 on at leisure."""

import json
import signal
import subprocess
import threading
import time
import unittest
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

from mine import BUILD, SOURCE, FolderTest, ask, must, run, status, text, until, warned
from tunnel import Tunnel

LATER = BUILD / "later"


class RunningMine(FolderTest):
    """Eight devices with no feed and no rated calendar. The first is a gateway, and the last may be another."""

    def released(self, release: str, commit: str) -> Path:
        folder = BUILD / f"released-{release}"
        built = subprocess.run([SOURCE / "tests/client/build-released", folder, commit], check=False)
        if built.returncode == 77:
            self.skipTest(f"this checkout's history does not reach version {release}")
        built.check_returncode()
        return folder / "build"

    def commission(self, build: Path, second_gateway: bool = False) -> None:
        def roster(*words: object) -> str:
            return must(build / "bin/meshtime", "roster", *words).strip()

        tunnel = self.tunnel = Tunnel(self.folder, 8, reach=4)
        self.addCleanup(tunnel.close)
        self.records: dict[str, Path] = {}
        self.gateways = [tunnel.devices[0], tunnel.devices[-1]] if second_gateway else tunnel.devices[:1]
        if second_gateway:
            tunnel.lay_cable(*self.gateways)
        self.sheet = self.write("devices.csv", "key,name,role\n" + "".join(
            f"{roster('keygen', '--device', device)},{device.name},{'gateway' * (device in self.gateways)}\n"
            for device in tunnel.devices))
        for command in (["init"], ["enrol", "--csv", str(self.sheet)], ["seal"]):
            roster(*command, "--mine", tunnel.authority, "--device", tunnel.devices[0])
        for device in tunnel.devices:
            roster("install", tunnel.roster, "--device", device)
            tunnel.start(device, build)
        for device in tunnel.devices:
            tunnel.await_time(device, build)

        self.clients = dict.fromkeys(tunnel.devices, build)
        self.answers = {device: [self.now(device)] for device in tunnel.devices}
        self.over = threading.Event()
        self.watching = self.enterContext(ThreadPoolExecutor()).submit(self.watch)
        self.addCleanup(self.over.set)

    def now(self, device: Path) -> Any:
        answer = json.loads(run(self.clients[device] / "bin/meshtime", "now", "--json", "--device", device).stdout)
        return {**answer, "asked": time.monotonic()}

    def watch(self) -> None:
        ends = False
        while not ends:
            ends = self.over.wait(0.5)
            for device, answers in self.answers.items():
                answers.append(self.now(device))

    def longest_outage_s(self) -> float:
        """Also checks that no time fell or leapt, and that no era began."""
        self.over.set()
        self.watching.result()
        gaps = []
        for answers in self.answers.values():
            timed = [answer for answer in answers if answer.get("time_ns")]
            self.assertEqual((timed[0], timed[-1]), (answers[0], answers[-1]))
            self.assertEqual({answer["era"] for answer in timed}, {0})
            times = [int(answer["time_ns"]) for answer in timed]
            self.assertEqual(times, sorted(times))
            self.assertAlmostEqual((times[-1] - times[0]) / 1e9, timed[-1]["asked"] - timed[0]["asked"], delta=5)
            synchronized = [answer["asked"] for answer in timed if answer["status"] == "synchronized"]
            gaps += [later - earlier for earlier, later in zip(synchronized, synchronized[1:])]
        return float(max(gaps))

    def stamp(self, device: Path, *more: str) -> Any:
        record = self.folder / f"{len(self.records)}.record"
        stamp = json.loads(must(self.clients[device] / "bin/meshtime", "stamp", self.write(record.stem), "--json",
                                "--out", record, "--device", device, *more))
        self.records[stamp["id"]] = record
        return stamp

    def check_records(self) -> None:
        archives, again = [gateway / "archive" for gateway in self.gateways], self.folder / "again"
        for stamp_id, record in self.records.items():
            text("verify", record, "--roster", self.tunnel.roster)
            text("get", stamp_id, "--out", again, "--device", self.tunnel.devices[int(stamp_id.split("-")[0])])
            self.assertEqual(again.read_bytes(), record.read_bytes())
            again.unlink()

        def archived() -> set[str]:
            time.sleep(1)
            return {json.loads(line)["id"] for archive in archives
                    for line in must(BUILD / "bin/meshtime", "events", archive).splitlines()}

        until(lambda: archived() >= set(self.records), "every stamp to reach an archive")
        for archive in archives:
            text("audit", archive)


class InOneVisit(RunningMine):
    def test_from_0_4(self) -> None:
        self.upgrade("0.4", "42c1d7e")

    def test_from_0_6(self) -> None:
        self.upgrade("0.6", "241ade16")

    def upgrade(self, release: str, commit: str) -> None:
        self.commission(self.released(release, commit))
        tunnel = self.tunnel
        for device in tunnel.devices:
            self.stamp(device)
        text("seal", tunnel.devices[0] / "archive")
        for device in tunnel.devices[::-1]:
            self.stamp(device)
            self.assertEqual(tunnel.stop(device, signal.SIGTERM, signal.SIGINT), 0)
            self.clients[device] = BUILD
            tunnel.start(device)
            tunnel.await_daemon(device)
            if device == tunnel.devices[-1]:
                until(lambda: warned(device, "another version"), "the old neighbours to be reported")
        for device in tunnel.devices:
            tunnel.await_time(device)

        header, *rows = self.sheet.read_text().splitlines()
        self.sheet.write_text(f"{header},zones\n" + "".join(f"{row},level-1\n" for row in rows))
        tunnel.sign("enrol", "--csv", self.sheet)
        tunnel.sign("survey", *(f"--together={device.name}" for device in tunnel.devices[:5]))
        version = ask("roster", "install", tunnel.roster, "--device", tunnel.devices[0])["version"]
        for device in tunnel.devices:
            until(lambda: status(device)["roster_version"] == version, "the roster to spread")
            self.assertEqual(self.stamp(device)["copies"], 3)
        self.check_records()
        outage_s = self.longest_outage_s()
        print(f"the time was away for {outage_s:.0f} s")
        self.assertLess(outage_s, 120)


class ADeviceAtATime(RunningMine):
    def test_from_0_7(self) -> None:
        self.commission(self.released("0.7", "d00d2e9d"), second_gateway=True)
        devices = self.tunnel.devices
        for device in devices[::-2]:
            self.upgrade(device)

        # Each end has a gateway of one version, and beside it a device of the other.
        alarms = sorted(self.stamp(device, "--urgent", "--wait-delivered")["id"] for device in devices[1::5])
        for gateway in self.gateways:
            until(lambda: sorted(each["id"] for each in self.view(gateway)["alarms"]) == alarms, "both alarms")
            until(lambda: [each["status"] for each in self.view(gateway)["devices"]] == ["synchronized"] * len(devices),
                  "every device's report")
        for device in devices:
            self.assertFalse(warned(device, "another version"))

        for device in devices[-2::-2]:
            began = time.monotonic()
            self.upgrade(device)
        shown = self.view(devices[0])["alarms"]
        self.assertEqual(sorted(each["id"] for each in shown), alarms)
        self.assertGreater(min(each["age_s"] for each in shown), time.monotonic() - began, "an alarm rings again")
        self.check_records()
        for device in devices:
            self.assertEqual((status(device)["status"], status(device)["flagged"]), ("synchronized", []))
        outage_s = self.longest_outage_s()
        print(f"the time was away for {outage_s:.0f} s")
        self.assertLess(outage_s, 60)

    def view(self, gateway: Path) -> Any:
        time.sleep(1)
        return json.loads(run(self.clients[gateway] / "bin/meshtime", "mine", "--json", "--device", gateway).stdout)

    def upgrade(self, device: Path) -> None:
        """As the package does it. Old and new then hold each other's copies."""
        self.assertEqual(self.tunnel.stop(device), 0)
        self.clients[device] = BUILD
        self.tunnel.start(device)
        self.tunnel.await_time(device)
        for each in self.tunnel.devices:
            self.assertEqual(self.stamp(each)["copies"], 3)


class ToALaterVersion(RunningMine):
    def test_old_and_new_work_together(self) -> None:
        self.commission(BUILD)
        tunnel = self.tunnel
        gateway, far = tunnel.devices[0], tunnel.devices[-1]
        for device in (gateway, tunnel.devices[-2], far):
            tunnel.stop(device)
            tunnel.start(device, LATER)
            tunnel.await_time(device)
        for device in tunnel.devices:
            self.assertEqual(self.stamp(device)["copies"], 3)
        self.check_records()
        for news in ("a frame's field", "a new kind of frame", "a new kind of message"):
            until(lambda: news in far.with_suffix(".log").read_text(), news)
        # The gateway hears only devices of this version, so they have passed the field on.
        self.assertRegex(gateway.with_suffix(".log").read_text(), r"a packet's field from device [1-4]\.")
        for device in tunnel.devices:
            self.assertEqual((status(device)["status"], status(device)["flagged"]), ("synchronized", []))
            self.assertFalse(warned(device, "another version"))
        self.assertLess(self.longest_outage_s(), 60)


if __name__ == "__main__":
    unittest.main()
