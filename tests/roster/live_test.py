"""Enrols, rotates, revokes, reseats and starts an era on running daemons, through the commands that an operator uses.

Usage: live_test.py FOLDER_OF_PROGRAMS
"""

import json
import os
import subprocess
import sys
import tempfile
import time
from collections.abc import Callable, Iterable
from pathlib import Path
from typing import Any

from mine import free_ports

FOUNDERS = 6
NEWCOMER = 6
REACH = 3
PATIENCE_S = 180

Reply = dict[str, Any]


class Tunnel:
    """Devices in a row on loopback, each hearing REACH others each way."""

    def __init__(self, programs: Path, home: Path) -> None:
        self.programs = programs
        self.home = home
        self.roster = home / "mine" / "roster"
        self.ports = free_ports(FOUNDERS + 1)
        self.daemons: dict[int, subprocess.Popen[bytes]] = {}
        self.last_time: dict[int, int] = {}
        self.in_service: set[int] = set()
        self.records = 0

    def run(self, *words: object, codes: Iterable[int] = (0,)) -> Reply:
        command = [str(word) for word in (self.programs / "meshtime", "--json", *words)]
        done = subprocess.run(command, capture_output=True, text=True, cwd=self.home, check=False)
        assert done.returncode in codes, f"{words}: exit {done.returncode}: {done.stdout}{done.stderr}"
        reply: Reply = json.loads(done.stdout)
        return reply

    def on(self, device: int, *words: object, codes: Iterable[int] = (0,)) -> Reply:
        return self.run("--device", f"device-{device}", *words, codes=codes)

    def authority(self, *words: object, codes: Iterable[int] = (0,)) -> Reply:
        return self.run("roster", *words, "--mine", "mine", codes=codes)

    def start(self, device: int) -> None:
        peers = [f"127.0.0.1:{port}" for other, port in enumerate(self.ports) if 0 < abs(other - device) <= REACH]
        config = self.home / f"device-{device}.toml"
        config.write_text(
            f'folder = "{self.home}/device-{device}"\n[radio]\n'
            f'listen = "127.0.0.1:{self.ports[device]}"\npeers = {json.dumps(peers)}\n'
        )
        self.daemons[device] = subprocess.Popen([self.programs / "meshtimed", "--config", config])

    def stop(self, device: int) -> None:
        self.in_service.discard(device)
        daemon = self.daemons.pop(device)
        daemon.terminate()
        daemon.wait()

    def check_promises(self) -> None:
        """Devices in service stay so, no clock runs backward, and no answer lies wholly before an earlier one."""
        passed = 0
        for device in sorted(self.in_service):
            answer = self.on(device, "now")
            assert answer["status"] == "synchronized", (device, answer)
            assert int(answer["time_ns"]) >= self.last_time.get(device, 0), (device, answer)
            assert int(answer["latest_ns"]) >= passed, (device, answer)
            self.last_time[device] = int(answer["time_ns"])
            passed = max(passed, int(answer["earliest_ns"]))

    def until(self, what: str, holds: Callable[[], object]) -> None:
        began = time.monotonic()
        while not holds():
            assert time.monotonic() - began < PATIENCE_S, f"gave up waiting until {what}"
            self.check_promises()
            time.sleep(0.3)
        print(f"{time.monotonic() - began:5.1f} s until {what}", flush=True)

    def await_service(self, device: int) -> None:
        self.until(f"device {device} is synchronized",
                   lambda: self.on(device, "now", codes=(0, 1))["status"] == "synchronized")
        self.in_service.add(device)

    def await_roster(self) -> None:
        head = self.authority("show")["head"]
        self.until("every device has the roster",
                   lambda: all(self.on(device, "roster", "show")["head"] == head for device in self.daemons))

    def publish(self) -> None:
        assert self.on(0, "roster", "install", self.roster)["daemon_version"] == self.authority("show")["version"]
        self.await_roster()

    def follow(self, script: str) -> None:
        """Runs a shell script as on device 0."""
        path = f"{self.programs}:{os.environ['PATH']}"
        with subprocess.Popen(["sh", "-ec", script], cwd=self.home,
                              env={**os.environ, "PATH": path, "MESHTIME_DEVICE": "device-0"}) as shell:
            try:
                self.until(script.strip(), lambda: shell.poll() is not None)
            finally:
                shell.kill()
        assert shell.returncode == 0

    def stamp(self, device: int) -> Path:
        self.records += 1
        record = self.home / f"{self.records}.record"
        self.on(device, "stamp", "device-0.toml", "--out", record)
        return record

    def verify(self, record: Path, code: int = 0) -> str:
        return json.dumps(self.run("verify", record, "--roster", self.roster, codes=(code,)))


def found(mine: Tunnel) -> None:
    mine.authority("init")
    rows = [f"{mine.on(device, 'roster', 'keygen')['key']};gas {device}" for device in range(FOUNDERS)]
    (mine.home / "devices.csv").write_text("\r\n".join(["Key;Name", *rows]))
    mine.authority("enrol", "--csv", "devices.csv")
    mine.authority("seal")
    for device in range(FOUNDERS):
        mine.on(device, "roster", "install", mine.roster)
        mine.start(device)
    for device in range(FOUNDERS):
        mine.await_service(device)


def enrol(mine: Tunnel) -> None:
    """The newcomer alone is given the update, and passes it on."""
    mine.authority("enrol", mine.on(NEWCOMER, "roster", "keygen")["key"])
    mine.on(NEWCOMER, "roster", "install", mine.roster)
    mine.start(NEWCOMER)
    mine.await_roster()
    mine.await_service(NEWCOMER)
    mine.verify(mine.stamp(NEWCOMER))


def rotate(mine: Tunnel, device: int) -> None:
    records = [mine.stamp(device)]
    key = mine.on(device, "roster", "keygen", "--next")["key"]
    mine.authority("rotate", f"gas {device}", key)
    mine.publish()
    records.append(mine.stamp(device))
    mine.authority("retire", device)
    mine.publish()
    mine.until("the old key is gone", lambda: mine.on(device, "roster", "keygen")["key"] == key)
    records += [mine.stamp(device), mine.stamp(device - 1)]
    for record in records:
        assert "retired" not in mine.verify(record)


def retire_keys_that_nobody_has(mine: Tunnel) -> None:
    """Three of six voters are given keys that they lack, as by pasting the wrong column."""
    for device in (1, 3, 4):
        mine.authority("rotate", device, mine.on(200 + device, "roster", "keygen")["key"])
    mine.publish()
    version = mine.authority("show")["version"]
    assert "leave 3 voters" in mine.authority("retire", 1, 3, 4, "--device", "device-0", codes=(2,))["error"]
    assert mine.authority("show")["version"] == version


def revoke(mine: Tunnel, device: int) -> None:
    before = mine.stamp(device)
    time.sleep(1)
    mine.authority("revoke", device)
    time.sleep(1)
    unaware = mine.stamp(device)
    mine.in_service.remove(device)
    mine.publish()
    for uncovered in (before, unaware):
        assert "revoked" in (said := mine.verify(uncovered, 1)) and json.loads(said)["in_doubt"]
    assert "revoked" in mine.on(device, "stamp", "device-0.toml", "--out", "refused", codes=(1,))["error"]
    mine.stop(device)
    for neighbour in mine.daemons:
        mine.verify(mine.stamp(neighbour))


def manual(heading: str) -> str:
    """The first commands under a heading of docs/roster.md."""
    page = (Path(__file__).resolve().parents[2] / "docs/roster.md").read_text()
    return page.split(f"# {heading}\n")[1].split("```sh\n")[1].split("```")[0]


def reseat(mine: Tunnel) -> None:
    """Seats go to the newcomer, and never to devices that are still in their boxes."""
    for boxed in range(100, 120):
        mine.authority("enrol", mine.on(boxed, "roster", "keygen")["key"])
    proof = mine.stamp(0)
    assert mine.authority("reseat", "--device", "device-0", "--proof", proof)["reseat_due"]
    assert "votes" in mine.authority("reseat", "--device", "device-0", "--proof", proof, codes=(1,))["error"]
    mine.follow(manual("Moving the seats"))
    shown = mine.authority("show")
    assert sorted(shown["voters"]) == sorted(mine.daemons) and not shown["reseat_due"]
    mine.verify(proof)
    mine.verify(mine.stamp(1))


def lose_the_quorum(mine: Tunnel) -> None:
    """Only devices 0, 1 and 3 are left of six voters."""
    mine.stop(6)
    mine.stop(5)
    assert "--new-era" in mine.authority("revoke", "gas 4", "--device", "device-0", codes=(2,))["error"]
    mine.in_service.clear()
    mine.stop(4)
    assert "new-era" in mine.authority("reseat", "--device", "device-0", codes=(1,))["error"]
    assert mine.authority("revoke", "gas 5", "--device", "device-0")["names"] == ["gas 5"]
    before = mine.on(3, "now", codes=(0, 1))
    mine.follow(manual("Starting a new era"))
    shown = mine.authority("show")
    assert (shown["era"], sorted(shown["voters"])) == (1, [0, 1, 3])
    mine.await_roster()
    began = time.monotonic()
    mine.until("device 3 has restarted", lambda: mine.on(3, "now", codes=(0, 1))["boot"] != before["boot"])
    assert time.monotonic() - began < 75
    mine.start(4)
    for device in mine.daemons:
        mine.await_service(device)
    mine.verify(mine.stamp(4))


def main() -> None:
    with tempfile.TemporaryDirectory() as home:
        mine = Tunnel(Path(sys.argv[1]).resolve(), Path(home))
        try:
            found(mine)
            enrol(mine)
            rotate(mine, 5)
            retire_keys_that_nobody_has(mine)
            revoke(mine, 2)
            reseat(mine)
            lose_the_quorum(mine)
            mine.check_promises()
        finally:
            for device in list(mine.daemons):
                mine.stop(device)


if __name__ == "__main__":
    main()
