"""Peers have link-local addresses. One's adapter is out when it starts, and is later unplugged and plugged in again."""

from pathlib import Path

from rig import Mine, eventually, must

SIZE, ODD = 5, 4


def plug(number: int) -> None:
    must("ip", "link", "add", f"usb{number}", "address", f"02:00:00:00:00:0{number}", "type", "veth", "peer", "name",
         f"port{number}")
    must("ip", "link", "set", f"port{number}", "master", "hub", "up")
    must("ip", "link", "set", f"usb{number}", "up")
    must("ip", "address", "replace", f"fe80::{number + 1}/64", "dev", f"usb{number}", "nodad")


def case(folder: Path) -> None:
    mine = Mine(folder, SIZE)
    must("ip", "link", "add", "hub", "up", "type", "bridge", "mcast_snooping", 0)
    for number in range(SIZE):
        listed = [f"fe80::{other + 1}%usb{number}" for other in range(SIZE)]
        own = listed.pop(number)
        mine.settings[number] = {"radio": {"listen": own, "peers": listed}, "ntp_server": {"listen": own}}
        if number != ODD:
            plug(number)
    mine.start(*range(ODD))
    mine.launch(ODD)
    eventually(20, lambda: mine.answers(ODD), "it does not start without its adapter")
    for when in ("first", "again"):
        plug(ODD)
        eventually(120, lambda: mine.synchronized() and mine.stamp(ODD, when)[0].copies >= 3,
                   f"it has no neighbours when it is plugged in {when}")
        eventually(20, lambda: f"%usb{ODD}:123" in must("ss", "-uln"), "it does not serve NTP there")
        must("ip", "link", "delete", f"usb{ODD}")
