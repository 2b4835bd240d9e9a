"""Each gateway is told of only the first. They find each other, and do so again after a blackout that ends that one."""

import json
from pathlib import Path

from rig import BUILD, Mine, eventually, run

SIZE = 8


def case(folder: Path) -> None:
    mine = Mine(folder, SIZE, gateways=range(SIZE))
    for number in range(SIZE):
        mine.settings[number]["gateway"]["peers"] = [mine.settings[0]["gateway"]["listen"]]
    mine.start(*range(SIZE))

    def all_lack(count: int) -> bool:
        looks = (run(BUILD / "bin/meshtime", "--json", "--device", each, "mine") for each in mine.devices[count:])
        return all(len(json.loads(look.stdout)["gateways_out_of_touch"]) == count for look in looks)

    eventually(120, lambda: all_lack(0), "the gateways do not find each other")
    saved = mine.devices[1] / "gateway-addresses"
    eventually(60, lambda: saved.exists() and saved.read_text().count("\n") == SIZE - 1, "no addresses are saved")
    mine.stop()
    mine.settings[2]["gateway"]["listen"] = "127.0.2.99"
    mine.start(*range(1, SIZE))
    eventually(120, lambda: all_lack(1), "they cannot do without the first")
