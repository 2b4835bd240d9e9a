"""A tunnel of daemons, each on a host of its own, with a gateway at either end. Run it through ./in-namespaces."""

import json
import shutil
import signal
import socket
import subprocess
import time
import unittest
import urllib.error
import urllib.request
from pathlib import Path
from typing import Any

from feeds import Bridge
from mine import BUILD, LOOSE_US, SOURCE, FolderTest, HostMine, ask, free_ports, must, run, status, text, until
from test_network import inside, plug, setUpModule, sh  # noqa: F401

SIZE = 12
REACH = 3
GATEWAYS = [0, SIZE - 1]
VICTIM = 6
ODD_PLACE = '<img src=x> "3\\4"'


def fetch(url: str, **headers: str) -> str:
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    with opener.open(urllib.request.Request(url, headers=headers), timeout=30) as response:
        return str(response.read().decode())


def listens(port: int) -> bool:
    with socket.socket() as probe:
        return probe.connect_ex(("127.0.0.1", port)) == 0


class Rules(unittest.TestCase):
    @unittest.skipUnless(shutil.which("promtool"), "only CI installs Prometheus, since its package starts a server")
    def test_each_alert_fires_when_it_should(self) -> None:
        must("promtool", "test", "rules", Path(__file__).with_name("alerts_test.yml"))


class Tunnel(FolderTest):
    """The radio is 10.0.0.0/24, where each hears three on either side. The cable, 10.0.1.0/24, reaches this test."""

    mine: HostMine

    @classmethod
    def setUpClass(cls) -> None:
        super().setUpClass()
        mine = cls.mine = HostMine(cls.folder, SIZE)
        cls.addClassCleanup(mine.close)
        text("roster", "gateway", "--mine", mine.roster.parent, *GATEWAYS)
        text("roster", "place", "--mine", mine.roster.parent, VICTIM, ODD_PLACE)
        sh("ip link add air up type bridge; ip link add cable up type bridge; ip addr add 10.0.1.100/24 dev cable")
        for host, device in enumerate(mine.devices):
            text("roster", "install", mine.roster, "--device", device)
            sh(f"ip netns add host{host}; ip -n host{host} link set lo up")
            plug(host)
            sh(f"ip addr add 10.0.0.{host + 1}/24 dev radio", host)
            peers = [f"10.0.0.{other + 1}" for other in range(SIZE) if 0 < abs(other - host) <= REACH]
            mine.configure(device, f'listen = "10.0.0.{host + 1}"\npeers = {json.dumps(peers)}')
        for host in GATEWAYS:
            sh(f"ip link add cable{host} up master cable type veth peer name cable netns host{host}")
            sh(f"ip addr add 10.0.1.{host + 1}/24 dev cable; ip link set cable up", host)
            sh(f"mkdir {cls.archive(host)}; mount -t tmpfs none {cls.archive(host)}")
            cls.addClassCleanup(sh, f"umount -l {cls.archive(host)}")
            mine.add_config(mine.devices[host], f"""[gateway]
                archive = "{cls.archive(host)}"
                listen = "10.0.1.{host + 1}"
                peers = {json.dumps([f"10.0.1.{each + 1}" for each in GATEWAYS])}
                [http]
                listen = "10.0.1.{host + 1}"
                within_us = {LOOSE_US}""")
        for host, device in enumerate(mine.devices):
            mine.start(device, *inside(host))
        mine.settle()

    @classmethod
    def archive(cls, gateway: int) -> Path:
        return cls.folder / f"archive{gateway}"

    def view(self, gateway: int) -> Any:
        time.sleep(0.2)
        return json.loads(run(BUILD / "bin/meshtime", "--json", "--device", self.mine.devices[gateway], "mine",
                              "--within-us", LOOSE_US).stdout)

    def stamp(self, host: int, name: str) -> tuple[str, bytes]:
        record = self.folder / f"{name}.record"
        issued = ask("--device", self.mine.devices[host], "stamp", self.write(name), "--out", record)
        return issued["id"], record.read_bytes()

    def exported(self, archive: Path, stamp: str) -> bytes | None:
        out = self.folder / "exported"
        out.unlink(missing_ok=True)
        found = run(BUILD / "bin/meshtime", "export", archive, stamp, "--out", out).returncode == 0
        return out.read_bytes() if found else None

    def start_prometheus(self) -> bool:
        if not shutil.which("prometheus"):
            return False
        config = self.write("prometheus.yml", json.dumps({
            "global": {"scrape_interval": "1s", "evaluation_interval": "1s"},
            "rule_files": [str(SOURCE / "packaging/alerts.yml")],
            "scrape_configs": [{"job_name": "meshtime",
                                "static_configs": [{"targets": [f"10.0.1.{host + 1}:7625" for host in GATEWAYS]}]}]}))
        server = self.enterContext(subprocess.Popen(
            ["prometheus", f"--config.file={config}", f"--storage.tsdb.path={self.folder / 'tsdb'}",
             "--web.listen-address=127.0.0.1:9090"], stderr=subprocess.DEVNULL))
        self.addCleanup(server.terminate)
        return True

    def test_1_records_reach_archives_that_can_be_read_and_merged(self) -> None:
        stamps = dict(self.stamp(host, f"event{host}") for host in range(SIZE))
        for gateway in GATEWAYS:
            for stamp, record in stamps.items():
                until(lambda: self.exported(self.archive(gateway), stamp) == record, f"{stamp} in the archive")
        text("audit", self.archive(0))
        text("collect", self.folder / "merged", *map(self.archive, GATEWAYS))
        self.assertEqual({stamp: self.exported(self.folder / "merged", stamp) for stamp in stamps}, stamps)
        text("audit", self.folder / "merged")

    def test_2_records_wait_while_no_archive_takes_them(self) -> None:
        for gateway in GATEWAYS:
            until(lambda: run("mount", "-o", "remount,ro", self.archive(gateway)).returncode == 0, "an idle archive")
        stamp, record = self.stamp(4, "held up")
        until(lambda: self.view(0)["backlog"] == 1, "the backlog to show")
        until(lambda: "cannot write to its archive" in self.view(0)["summary"], "the gateway to say why")
        sh(f"mount -o remount,rw {self.archive(0)}; mount -o remount,rw {self.archive(SIZE - 1)}")
        until(lambda: self.exported(self.archive(0), stamp) == record, "the record that waited")

    def test_3_a_dead_device_shows_in_the_command_the_page_and_prometheus(self) -> None:
        watched = self.start_prometheus()
        until(lambda: all(self.view(gateway)["healthy"] for gateway in GATEWAYS), "a healthy mine")
        self.assertIn(f"All {SIZE} devices", text("--device", self.mine.devices[0], "mine", "--within-us", LOOSE_US))
        self.assertIn("not a gateway", text("--device", self.mine.devices[1], "mine", code=2))
        stamp, record = self.stamp(VICTIM, "last words")
        self.mine.stop(self.mine.devices[VICTIM], signal.SIGKILL)
        self.assertIsNone(self.exported(self.archive(0), stamp))
        for gateway in GATEWAYS:
            until(lambda: self.view(gateway)["devices"][0]["status"] == "silent", "the dead device to show")
            silent = [each["name"] for each in self.view(gateway)["devices"] if each["status"] == "silent"]
            self.assertEqual(silent, [f"post-{VICTIM}"])
        self.assertIn(ODD_PLACE, text("--device", self.mine.devices[0], "mine", "--attention", code=1))
        for gateway in GATEWAYS:
            until(lambda: self.exported(self.archive(gateway), stamp) == record, "its last record, from a holder")
        until(lambda: len(ask("verify", stamp, "--archive", self.archive(0))["neighbours"]["holders"]) >= 2,
              "the receipts of two holders")

        page = must("chromium", "--headless", "--no-sandbox", "--no-proxy-server", "--disable-background-networking",
                    f"--user-data-dir={self.folder / 'browser'}", "--dump-dom", "http://10.0.1.1:7625/")
        self.assertRegex(page,
                         rf"<b[^>]*>post-{VICTIM} \(&lt;img src=x&gt;[^<]*</b><span[^>]*>silent for \d+ s: dead, as")
        if watched:
            self.check_with_promtool(fetch("http://10.0.1.1:7625/metrics"))
            alert = f"post-{VICTIM} is dead or cut off"
            until(lambda: alert in fetch("http://127.0.0.1:9090/api/v1/alerts"), "the alert")


class Cloned(FolderTest):
    def test_two_units_under_one_key_are_named(self) -> None:
        mine = self.own_mine(5)
        gateway, twin = mine.devices[0], mine.roster.parent / "twin"
        text("roster", "gateway", "--mine", mine.roster.parent, 0)
        for device in mine.devices:
            text("roster", "install", mine.roster, "--device", device)
        shutil.copytree(mine.devices[4], twin)
        addresses = [f"127.0.0.1:{port}" for port in free_ports(6)]
        for device, own in zip([*mine.devices, twin], addresses):
            mine.configure(device, f'listen = "{own}"\npeers = {json.dumps(sorted(set(addresses) - {own}))}')
        mine.settle()
        mine.start(twin)

        def named() -> bool:
            time.sleep(1)
            return "post-4: two units run under" in run(BUILD / "bin/meshtime", "--device", gateway, "mine").stdout

        until(named, "the twins to be named")
        self.assertIn("meshtime roster calendar battery", text("--device", gateway, "status"))


class Warnings(FolderTest):
    def test_a_lost_feed_the_last_voter_and_the_dead_after_a_restart(self) -> None:
        mine = self.own_mine(5, anchors=3)
        gateway = mine.devices[3]
        text("roster", "gateway", "--mine", mine.roster.parent, 3)
        for device in mine.devices:
            text("roster", "install", mine.roster, "--device", device)
        bridges = [self.enterContext(Bridge(device)) for device in mine.devices[:3]]
        for device, bridge in zip(mine.devices, bridges):
            mine.add_config(device, bridge.config)
        mine.settle()

        def kinds() -> set[str]:
            time.sleep(0.5)
            said = run(BUILD / "bin/meshtime", "--json", "--device", gateway, "mine", "--within-us", LOOSE_US).stdout
            return {each["kind"] for each in json.loads(said)["findings"]}

        until(lambda: not kinds(), "a healthy mine")
        for bridge in bridges:
            bridge.wrong_ns = None
        mine.stop(mine.devices[4], signal.SIGKILL)
        until(lambda: kinds() >= {"no_feed", "no_spare_voter", "silent"}, "all three findings")
        mine.stop(gateway, signal.SIGKILL)
        mine.start(gateway)
        until(lambda: status(gateway, "mine")["devices"][0]["status"] == "silent", "the dead device")
        self.assertLess(int(status(gateway)["counter_ns"]), 90 * 10**9)


class Alone(FolderTest):
    def test_http_is_for_the_loopback_address_and_a_metrics_file_outlives_no_daemon(self) -> None:
        mine = self.own_mine(1, tolerated=0)
        device = mine.devices[0]
        mine.configure(device, 'listen = "127.0.0.1:7000"\npeers = ["127.0.0.1:7001"]\n[http]')
        mine.start(device)
        until(lambda: listens(7625), "the page")
        self.assertIn("\nmeshtime_up 1\n", fetch("http://localhost:7625/metrics"))
        for path, host, code in [("metrics", "rebound.example", 403), ("", "localhost", 404)]:
            with self.assertRaises(urllib.error.HTTPError) as refusal:
                fetch(f"http://127.0.0.1:7625/{path}", Host=host)
            with refusal.exception:
                self.assertEqual(refusal.exception.code, code)

        recipe = f"cd {self.folder}; {BUILD}/bin/meshtime --device {device} metrics > tmp && mv tmp meshtime.prom"
        sh(recipe)
        mine.stop(device, signal.SIGKILL)
        sh(recipe)
        self.assertIn("\nmeshtime_up 0\n", (self.folder / "meshtime.prom").read_text())
