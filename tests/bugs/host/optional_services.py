"""No optional service stops time or stamps. One that fails is named, and works once its cause has gone."""

import shutil
import socket
import urllib.request
from pathlib import Path

from rig import Mine, eventually, must, require, status

SURFACE = "192.0.2.7"
NAMES = ("web page", "serving NTP", "the cable", "collector's key", "feed socket")


def case(folder: Path) -> None:
    mine = Mine(folder, 3, gateways=[0], anchors=[0])
    settings, key = mine.settings[0], folder / "collector-key"
    settings["http"] = {"listen": f"{SURFACE}:8080"}
    settings["ntp_server"] = {"listen": "127.0.0.1:1230"}
    settings["anchor"] = {"socket": str(folder / "late/feed")}
    settings["gateway"] |= {"listen": "127.0.0.1:1231", "peers": ["127.0.0.2:1231"], "collector_key": str(key)}
    squatters = [socket.socket(type=socket.SOCK_DGRAM) for _ in range(2)]
    for port, squatter in enumerate(squatters, 1230):
        squatter.bind(("127.0.0.1", port))

    def named() -> list[str]:
        warnings = [each for each in status(mine.devices[0]).get("warnings", []) if "no pulse" not in each]
        return [name for name in NAMES if any(name in warning for warning in warnings)]

    daemon = mine.launch(0)
    eventually(60, lambda: daemon.poll() is not None or len(named()) == len(NAMES), "a failure is not named")
    require(daemon.poll() is None, f"the daemon does not start: {mine.log(0)}")
    mine.stamp(0, "roof fall")

    for squatter in squatters:
        squatter.close()
    must("ip", "address", "add", SURFACE, "dev", "lo")
    shutil.copy(mine.collector / "key", key)
    (folder / "late").mkdir()
    eventually(60, lambda: not named(), "a service is not tried again")
    require((folder / "late/feed").is_socket(), "there is no feed socket")
    sockets = [folder / "late/feed", mine.devices[0] / "socket"]
    for each in sockets:
        each.unlink()
    eventually(60, lambda: all(each.is_socket() for each in sockets), "a socket that was deleted is not made again")
    with urllib.request.build_opener(urllib.request.ProxyHandler({})).open(f"http://{SURFACE}:8080/metrics") as page:
        require(b"meshtime" in page.read(), "the page is not served")
