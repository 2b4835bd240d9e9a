"""Every gateway shows an alarm, even after a restart or an outage, and names the cell to change."""

import json
import urllib.request
from pathlib import Path
from typing import Any

import meshtime
from rig import BUILD, Mine, eventually, require, run, until

DATA = b'CH4 2.1%\n\x1b[2J"<b>'
SHOWN = 'CH4 2.1%\\x0a\\x1b[2J"<b>'


def fetch(gateway: int, path: str) -> str:
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    try:
        with opener.open(f"http://127.0.2.{gateway + 1}:7625/{path}", timeout=10) as reply:
            return str(reply.read().decode())
    except OSError:
        return "[]"


def shows_it(gateway: int) -> bool:
    alarms = json.loads(fetch(gateway, "alarms.json"))
    return [(each["name"], each["label"], each["data_text"]) for each in alarms] == [("post-2", 'gas "A"', SHOWN)]


def case(folder: Path) -> None:
    gateways = (0, 4, 5, 6)
    mine = Mine(folder, 7, gateways=gateways)
    for gateway in gateways:
        mine.settings[gateway]["http"] = {"listen": f"127.0.2.{gateway + 1}:7625"}
    cell = folder / "class/power_supply/cell"
    cell.mkdir(parents=True)
    for name, value in {"type": "Battery", "capacity": 4, "time_to_empty_avg": 20 * 86400}.items():
        (cell / name).write_text(f"{value}\n")
    mine.launch(3, "unshare", "--mount", "sh", "-c", 'mount --bind "$0" /sys/class && exec "$@"', folder / "class")
    mine.start()
    mine.settle()

    def said(*words: str) -> str:
        return run(BUILD / "bin/meshtime", "--device", mine.devices[5], "mine", *words).stdout

    def cells() -> dict[str, Any]:
        return {each["name"]: each["battery"] for each in json.loads(said("--json"))["devices"]}

    eventually(90, lambda: cells()["post-3"] == "4%, 20 days", "the level is not shown")
    require("post-3: its battery is running out" in said(), "the cell is not named")
    require('meshtime_mine_battery_to_change{device="3",name="post-3"} 1' in fetch(5, "metrics"), "no metric names it")

    until(lambda: not json.loads(said("--json"))["gateways_out_of_touch"], "the cable")
    mine.stop(6)
    mine.stamp(2, "routine")
    alarm = mine.client(2).stamp(meshtime.Event.of(DATA, label='gas "A"', carry=True, urgent=True))
    assert mine.client(2).wait_delivered(alarm.id, timeout_s=60)
    eventually(3, lambda: all(map(shows_it, (0, 4, 5))), "a gateway does not show the alarm")
    require(f"Data: {SHOWN}\n" in said(), "`mine` does not show its data as data")
    require('alarm_age_seconds{device="2",name="post-2",label="gas \\"A\\""}' in fetch(5, "metrics"), "it is no metric")
    require(0 <= json.loads(said("--json"))["alarms"][0]["delay_s"] < 60, "its time on the way is wrong")
    mine.start(6)
    eventually(20, lambda: shows_it(6), "a gateway that was off never shows it")
    until((mine.devices[5] / "alarms").exists, "the file")
    mine.stop()
    mine.start(5)
    eventually(20, lambda: shows_it(5), "a restart forgets it")
