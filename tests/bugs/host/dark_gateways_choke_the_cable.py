"""Of 37 gateways on one subnet 34 are dark, so nothing answers ARP for them. The other three stay in touch."""

import json
import time
from pathlib import Path

from rig import BUILD, Mine, eventually, must, require, run

DARK, SIZE = 34, 37


def case(folder: Path) -> None:
    alive = range(DARK, SIZE)
    mine = Mine(folder, SIZE, reach=2, gateways=range(SIZE), voters=alive)
    must("ip", "link", "add", "cable", "up", "type", "veth", "peer", "name", "shaft")
    must("ip", "link", "set", "shaft", "up")
    for number in alive:
        must("ip", "address", "add", f"192.0.2.{number + 1}/24", "dev", "cable")
        mine.settings[number]["gateway"] |= {"listen": f"192.0.2.{number + 1}",
                                             "peers": [f"192.0.2.{other + 1}" for other in range(SIZE)]}
    mine.start(*alive)

    def in_touch() -> bool:
        looks = (run(BUILD / "bin/meshtime", "--json", "--device", mine.devices[number], "mine") for number in alive)
        return all(len(json.loads(look.stdout)["gateways_out_of_touch"]) == DARK for look in looks)

    eventually(120, in_touch, "the live gateways do not find each other")
    for _ in range(15):
        time.sleep(2)
        require(in_touch(), "the live gateways lose each other")
