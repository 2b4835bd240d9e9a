"""Devices join a running mine of real daemons, as docs/install.md says."""

import os
import signal
import socket
import threading
import time
import unittest
from pathlib import Path
from typing import Any

from mine import FolderTest, ask, text, until
from tunnel import Tunnel

FOUNDERS = 14


class JoiningTest(FolderTest):
    """The tests run in order, and each goes on from the last."""

    tunnel: Tunnel
    authority: str
    told_of_install: str

    @classmethod
    def setUpClass(cls) -> None:
        super().setUpClass()
        tunnel = cls.tunnel = Tunnel(cls.folder, FOUNDERS + 7, reach=3)
        cls.addClassCleanup(tunnel.close)
        cls.authority = tunnel.sign("init")["authority"]
        tunnel.lay_cable(tunnel.devices[0], tunnel.devices[4])
        for number, device in enumerate(tunnel.devices[:FOUNDERS]):
            tunnel.sign("enrol", cls.visit(device)["key"], "--name", device.name,
                        "--role", "gateway" if number in (0, 4) else "fixed")
        tunnel.sign("seal")
        until((tunnel.devices[0] / "joining").exists, "the first daemon to ask")
        cls.told_of_install = text("roster", "install", tunnel.roster, "--device", tunnel.devices[0])
        ask("join", "--wait", "--device", tunnel.devices[FOUNDERS - 1])
        tunnel.await_time(tunnel.devices[FOUNDERS - 1])

    @classmethod
    def visit(cls, device: Path, authority: str = "") -> Any:
        shown = ask("join", "--authority", authority or cls.authority, "--device", device)
        cls.tunnel.start(device)
        return shown

    def pending(self, gateway: int = 0) -> set[str]:
        time.sleep(0.3)
        listed = ask("roster", "pending", "--device", self.tunnel.devices[gateway])["pending"]
        return {request["fingerprint"] for request in listed}

    def refused(self, *words: object, code: int = 2) -> str:
        before = self.tunnel.roster.read_bytes()
        error: str = self.tunnel.sign(*words, code=code)["error"]
        self.assertEqual(self.tunnel.roster.read_bytes(), before)
        return error

    def await_log(self, device: Path, words: str) -> None:
        until(lambda: words in device.with_suffix(".log").read_text(), words)

    def stamp(self, device: Path, name: str) -> Path:
        ask("join", "--wait", "--device", device)
        self.tunnel.await_time(device)
        record = self.folder / f"{name}.record"
        ask("stamp", self.write(name), "--out", record, "--device", device)
        text("verify", record, "--roster", self.tunnel.roster)
        return record

    def test_0_a_waiting_daemon_is_not_called_stopped(self) -> None:
        self.assertIn("Its daemon has it", self.told_of_install)

    def test_1_one_device_after_a_wrong_authority_and_a_kill(self) -> None:
        device = self.tunnel.devices[FOUNDERS]
        other = ask("roster", "init", "--mine", self.folder / "other")["authority"]
        fingerprint = self.visit(device, other)["fingerprint"]
        self.await_log(device, "another authority")
        self.assertEqual(ask("join", "--timeout-s", 0, "--device", device, code=1)["state"], "other_mine")
        for command in ("status", "now", "wait --within-us 200 --timeout-s 0"):
            self.assertIn("not joined", text(*command.split(), "--device", device, code=1))
        self.assertIn("no request", self.refused("admit", fingerprint, code=1))

        asked = ask("join", "--authority", self.authority, "--device", device)
        self.assertEqual((asked["state"], asked["fingerprint"]), ("asked", fingerprint))
        self.tunnel.stop(device, signal.SIGKILL)
        until(lambda: self.pending() == self.pending(4) == {fingerprint}, "both gateways to list it")
        mistyped = "01"[fingerprint[0] == "0"] + fingerprint[1:]
        self.assertIn("mistyped", self.refused("admit", mistyped))
        self.assertIn("six groups", self.refused("admit", fingerprint[:9]))
        for more in ((), ("--replaces", "post-1")):
            self.assertIn("not of a device", self.refused("admit", f" {self.authority}", *more))
        admitted = self.tunnel.sign("admit", fingerprint.upper().replace("-", " "), "--name", "gas-7")
        self.assertEqual((admitted["devices"], admitted["installed"]), ([FOUNDERS], True))
        self.assertEqual(self.pending(), set())
        self.tunnel.start(device)
        self.stamp(device, "old-unit")

        self.assertEqual(self.tunnel.sign("admit", fingerprint, "--name", "gas-7")["version"], admitted["version"])
        self.assertEqual(ask("join", "--authority", self.authority, "--device", device)["state"], "joined")
        self.assertIn("belongs to", text("join", "--authority", other, "--device", device, code=2))

    def test_2_a_new_heading_from_a_spreadsheet(self) -> None:
        heading = self.tunnel.devices[FOUNDERS + 1:FOUNDERS + 5]
        rows = [f"{self.visit(device)['fingerprint']};{device.name};east\r\n" for device in heading]
        twice = f"key;name;zones\n{ask('join', '--device', heading[0])['key']};{heading[-1].name}\n{rows[-1]}"
        self.assertIn("already that of", self.refused("admit", "--csv", self.write("twice.csv", twice)))
        sheet = self.write("heading.csv", "Fingerprint;Name;Zones\r\n" + "".join(rows))
        self.assertEqual(len(self.tunnel.sign("admit", "--csv", sheet, "--timeout-s", 200)["devices"]), 4)
        self.stamp(heading[-1], "heading")

        self.tunnel.sign("retire", heading[0].name, "--for-good")
        sheet.write_text(sheet.read_text().replace(f"{heading[1].name};east", "fan;west"))
        told = text("roster", "admit", "--csv", sheet, "--new-zone", "west", "--mine", self.tunnel.authority,
                    "--device", self.tunnel.devices[0])
        self.assertIn("has been retired", told)
        until(lambda: "fan" in text("join", "--device", heading[1]), "the new name to arrive")

    def test_3_a_replaced_unit_admitted_away_from_the_mine(self) -> None:
        device = self.tunnel.devices[FOUNDERS]
        self.tunnel.stop(device, signal.SIGKILL)
        old = device.rename(self.folder / "taken-out")
        fingerprint = self.visit(device)["fingerprint"]
        until(lambda: fingerprint in self.pending(), "the request")
        self.assertEqual(self.tunnel.stop(device), 0)
        self.tunnel.start(device)
        requests = self.folder / "requests.csv"
        text("roster", "pending", "--csv", requests, "--device", self.tunnel.devices[0])
        self.assertIn("anybody can ask", self.refused("admit", "--csv", requests))
        self.assertIn("already that of", self.refused("admit", fingerprint, "--name", "gas-7"))
        replaced = ask("roster", "admit", fingerprint, "--replaces", "gas-7", "--pending", requests,
                       "--mine", self.tunnel.authority, "--device", self.folder / "none")
        self.assertEqual((replaced["devices"], replaced["installed"]), ([FOUNDERS], False))
        text("roster", "install", self.tunnel.roster, "--device", self.tunnel.devices[0])
        self.stamp(device, "new-unit")
        text("verify", self.folder / "old-unit.record", "--roster", self.tunnel.roster)
        self.assertIn("once was", self.refused("admit", ask("join", "--device", old)["key"], "--replaces", "gas-7"))

    def test_4_a_request_gets_through_a_flood_of_keys(self) -> None:
        """A stranger's radio is at the last place but one, and knocks twenty times as often as the newcomer."""
        tag = 2_166_136_261
        for byte in bytes.fromhex(self.authority):
            tag = (tag ^ byte) * 16_777_619 % 2**32
        radio = self.enterContext(socket.socket(type=socket.SOCK_DGRAM))
        radio.bind(("127.0.0.1", self.tunnel.ports[-2]))
        over = threading.Event()

        def flood() -> None:
            while not over.wait(0.025):
                knock = b"\x03\0" + tag.to_bytes(4, "big") + os.urandom(32) + b"\0"
                for port in self.tunnel.ports[-5:-2]:
                    radio.sendto(knock, ("127.0.0.1", port))

        stranger = threading.Thread(target=flood)
        stranger.start()
        self.addCleanup(stranger.join)
        self.addCleanup(over.set)
        until(lambda: len(self.pending()) > 2, "the flood to be heard")
        device = self.tunnel.devices[-1]
        self.tunnel.sign("admit", self.visit(device)["fingerprint"], "--name", "last", "--timeout-s", 200)
        self.assertEqual(ask("join", "--wait", "--device", device)["state"], "joined")


if __name__ == "__main__":
    unittest.main(failfast=True)
