"""Daemons on hosts whose network, or disk, is odd or changes under them. Run it through ./in-namespaces."""

import os
import socket
import subprocess
import sys
import unittest
from pathlib import Path

from mine import BUILD, FolderTest, HostMine, free_ports, must, run, status, text, until, warned

RADIO = 'interfaces = ["radio"]'
BRIDGE = "ip link add both type bridge mcast_snooping 0; ip link set slow master both; ip link set radio master both"
TRAFFIC = """import socket, time
out = socket.socket(socket.AF_PACKET, socket.SOCK_RAW)
out.bind(("slow", 0))
while not time.sleep(0.01):
    for _ in range(10):
        out.send(bytes(1000))"""


def setUpModule() -> None:
    if os.getppid() > 1:
        raise unittest.SkipTest("it changes interfaces and mounts, so it runs only through ./in-namespaces")


def sh(commands: str, host: int | None = None) -> None:
    must(*([] if host is None else inside(host)), "sh", "-ec", commands)


def inside(host: int) -> list[str]:
    return ["nsenter", f"--net=/run/netns/host{host}"]


def plug(host: int) -> None:
    sh(f"ip link add port{host} type veth peer name radio netns host{host}; ip link set port{host} master air up")
    sh("ip link set radio up", host)


def linked(device: Path) -> list[int]:
    """The neighbours with which frames pass both ways."""
    return [each["device"] for each in status(device, "neighbours")["neighbours"]
            if each["link_half_width_ns"] and int(each["silent_for_ns"]) < 1e9]


class Switched(FolderTest):
    """Three hosts, each with an interface `radio` on one switch."""

    def setUp(self) -> None:
        sh("ip link add air type bridge mcast_snooping 0; ip link set air up")
        self.addCleanup(sh, "for n in 0 1 2; do ip link del port$n || true; done; ip link del air; ip -all netns del")
        self.mine = self.own_mine(3, tolerated=0)
        self.odd = self.mine.devices[0]
        for host, device in enumerate(self.mine.devices):
            sh(f"ip netns add host{host}; ip -n host{host} link set lo up")
            plug(host)
            self.mine.configure(device, RADIO)

    def start(self) -> None:
        for host, device in enumerate(self.mine.devices):
            self.mine.start(device, *inside(host))

    def await_links(self) -> None:
        until(lambda: all(len(linked(device)) == 2 for device in self.mine.devices), "every link")


class LateTimestampTest(Switched):
    """Host 0 has a second way out, `slow`, whose queue holds a copy of each frame for milliseconds."""

    def check(self, interface: str, wiring: str) -> None:
        sh("ip link add slow type veth peer name far; ip link set far up; ip link set slow up\n"
           f"tc qdisc add dev slow root tbf rate 10mbit burst 1600 latency 50ms\n{wiring}\n"
           f"ip link set {interface} up", 0)
        traffic = self.enterContext(subprocess.Popen([*inside(0), sys.executable, "-c", TRAFFIC]))
        self.addCleanup(traffic.kill)
        self.mine.configure(self.odd, f'interfaces = ["{interface}"]')
        self.start()
        until(lambda: status(self.odd, "metrics")["meshtime_sent_frames_total"]["beacon"] > 80, "80 beacons")
        for device in self.mine.devices:
            self.assertEqual(status(device, "neighbours")["flags"], [])
        self.await_links()

    def test_a_bridge(self) -> None:
        self.check("both", BRIDGE)

    def test_an_interface_on_top_of_a_bridge(self) -> None:
        self.check("top", f"{BRIDGE}; ip link set both up; ip link add top link both type macvlan")


class ChangeTest(Switched):
    def test_an_interface_is_missing_then_comes_then_is_replaced(self) -> None:
        sh("ip link del port0")
        self.start()
        self.assertTrue(warned(self.odd, "none of that name"))
        plug(0)
        self.await_links()

        sh("ip link del port0")
        until(lambda: warned(self.odd, "hears nobody"), "the warning")
        until(lambda: "device 0 (post-0) has gone silent" in self.mine.log(self.mine.devices[1]), "the log")
        self.assertEqual(status(self.mine.devices[1])["silent"], [0])
        self.assertRegex(text("--device", self.mine.devices[1], "neighbours"), "post-0  silent ")
        plug(0)
        self.await_links()
        until(lambda: not status(self.odd)["warnings"], "the warnings to clear")

    def test_a_peers_address_comes_late_and_then_changes(self) -> None:
        self.mine.configure(self.odd, 'listen = "192.0.2.1"\npeers = ["192.0.2.2", "192.0.2.12"]')
        self.mine.configure(self.mine.devices[1], 'listen = "0.0.0.0"\npeers = ["192.0.2.1"]')
        self.start()
        sh("ip address add 192.0.2.1/24 dev radio", 0)
        sh("ip address add 192.0.2.2/24 dev radio", 1)
        until(lambda: linked(self.odd) == [1], "the link")
        sh("ip address flush dev radio", 1)
        until(lambda: not linked(self.odd), "the link to fail")
        sh("ip address add 192.0.2.12/24 dev radio", 1)
        until(lambda: linked(self.odd) == [1], "the link from the new address")

    def test_reverse_path_filtering_with_addresses_on_other_interfaces(self) -> None:
        for host in range(3):
            sh("echo 1 >/proc/sys/net/ipv4/conf/all/rp_filter; ip link add office type veth peer name desk\n"
               f"ip address add 198.51.100.{host + 1}/24 dev office; ip link set office up; ip link set desk up", host)
        self.start()
        self.await_links()
        until(lambda: warned(self.odd, "reverse-path"), "the warning")  # Links may be up before it is due.

    def test_some_hosts_have_the_same_address_on_a_container_bridge(self) -> None:
        for host in (0, 1):
            sh("ip link add docker0 up type bridge; ip address add 172.17.0.1/16 dev docker0", host)
        self.start()
        self.await_links()
        until(lambda: warned(self.odd, "172.17.0.1"), "the warning")
        self.assertEqual(status(self.mine.devices[2])["warnings"], [])

    def test_ntp_replies_come_from_the_address_that_was_asked(self) -> None:
        for host, (listen, own, first, second, flags) in enumerate([
                ("0.0.0.0", "192.0.2.1/24", "192.0.2.10", "192.0.2.11", "/24"),
                ("::", "2001:db8::1/64 nodad", "2001:db8::10", "2001:db8::11", "/64 nodad")]):
            sh(f"ip address add {own} dev air")
            sh(f"ip address add {first}{flags} dev radio; ip address add {second}{flags} dev radio", host)
            self.mine.add_config(self.mine.devices[host], f'[ntp_server]\nlisten = "{listen}"')
            self.mine.start(self.mine.devices[host], *inside(host))
            for address in (first, second):
                with socket.socket(socket.AF_INET6 if host else socket.AF_INET, socket.SOCK_DGRAM) as client:
                    client.settimeout(60)
                    client.sendto(b"\x23" + bytes(47), (address, 123))
                    self.assertEqual(client.recvfrom(99)[1][0], address)

    def test_a_neighbour_of_another_version_is_reported(self) -> None:
        port, other = free_ports(2)
        self.mine.configure(self.odd, f'listen = "127.0.0.1:{port}"\npeers = ["127.0.0.1:{other}"]')
        self.mine.start(self.odd)
        with socket.socket(type=socket.SOCK_DGRAM) as neighbour:
            neighbour.bind(("127.0.0.1", other))
            neighbour.sendto(b"\x80" + bytes(99), ("127.0.0.1", port))
        until(lambda: warned(self.odd, f"127.0.0.1:{other} speaks another version"), "the warning")


class SuspendTest(FolderTest):
    def test_one_that_moves_no_clock_ends_the_page_and_the_boot(self) -> None:
        sh("mount -t tmpfs none /sys; mkdir -p /sys/power/suspend_stats; echo 3 >/sys/power/suspend_stats/success")
        self.addCleanup(sh, "umount -l /sys")
        mine = self.own_mine(1, tolerated=0)
        device = mine.devices[0]
        mine.configure(device, 'listen = "127.0.0.1:7000"\npeers = ["127.0.0.1:7001"]')
        mine.start(device)
        with mine.paused(device):
            boot = status(device, "now")["boot"]
            self.assertIsNotNone(boot)
            sh("echo 4 >/sys/power/suspend_stats/success")
            self.assertIsNone(status(device, "now").get("boot"))
        until(lambda: status(device, "now").get("boot") not in (None, boot), "a new boot")


class DiskTest(FolderTest):
    def check(self, spoil: str, cause: str) -> HostMine:
        mine = self.own_mine(5)
        device = mine.devices[0]
        sh(f"mv {device} {device}.saved; mkdir {device}; mount -t tmpfs -o size=8m,nr_inodes=20 none {device}\n"
           f"cp -a {device}.saved/* {device}; cd {device}; {spoil}")
        self.addCleanup(sh, f"umount -l {device}")
        for each in mine.devices:
            mine.start(each)
        until(lambda: 0 in linked(mine.devices[1]), "a neighbour to rely on it")
        text("--device", device, "wait", "--group", "--within-us", 20_000, "--timeout-s", 200)
        refusal = text("--device", device, "stamp", self.write("event"), "--out", self.folder / "record", code=1)
        self.assertRegex(refusal, cause)
        self.assertRegex(status(device)["disk_error"], cause)
        return mine

    def test_read_only_at_the_start(self) -> None:
        self.check("mount -o remount,ro .", "[Rr]ead-only")

    def test_full_at_the_start(self) -> None:
        fill = "cat /dev/zero >filler || true; touch $(seq -f filler%g 20) || true"
        device = self.check(fill, "full|No space").devices[0]
        sh(f"rm {device}/filler*")
        stamp = ["--device", device, "stamp", self.write("event"), "--out", self.folder / "record"]
        until(lambda: run(BUILD / "bin/meshtime", *stamp).returncode == 0, "stamps to work")
