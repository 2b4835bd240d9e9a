"""A gas reading and an alarm go from a device to an MQTT broker, though the broker is down for a while."""

import json
import subprocess
from pathlib import Path

from _surface import follow, labels_in
from rig import SOURCE, Mine, ask, require, run, until


def case(folder: Path) -> None:
    mine = Mine(folder, 5, reach=4, gateways=(4,))
    mine.settings[4]["gateway"]["listen"] = "127.0.2.5"
    mine.settle()
    archive, settings = folder / "all", folder / "mosquitto.conf"
    settings.write_text("listener 1883 127.0.0.1\nallow_anonymous true\nuser root\n"
                        f"persistence true\npersistence_location {folder}/\n")
    subscribe = ("mosquitto_sub", "-h", "127.0.0.1", "-t", "mine/#", "-q", "1", "-c", "-i", "control", "-v")

    def send(label: str, *options: str) -> tuple[str, str]:
        (folder / "gas").write_text(reading := f"CH4={len(label)}%")
        return ask("--device", mine.devices[0], "stamp", folder / "gas", "--carry", "--label", label, "--out",
                   folder / label, *options)["id"], reading

    def receive(topic: str) -> tuple[str, str]:
        heard, _, body = run(*subscribe, "-C", "1", "-W", "120").stdout.partition(" ")
        require(heard == topic, f"the broker has '{heard}'")
        return json.loads(body)["id"], json.loads(body)["reading"]

    start_broker = ["/usr/sbin/mosquitto", "-c", str(settings)]
    broker, mirror = subprocess.Popen(start_broker), follow(mine, archive)
    until(lambda: run(*subscribe, "-E").returncode == 0 and (archive / "taken").exists(), "the broker and the mirror")
    broker.terminate()
    broker.wait()
    bridge = subprocess.Popen(["/usr/bin/python3", SOURCE / "examples/to_mqtt.py", archive, folder / "cursor",
                               "127.0.0.1"])
    reading = send("gas-reading")
    until(lambda: bool(labels_in(archive)), "the reading")
    broker = subprocess.Popen(start_broker)
    until((folder / "cursor").exists, "the bridge")
    require(receive("mine/readings/0") == reading, "the reading is altered")
    alarm = send("alarm", "--urgent")
    require(receive("mine/alarms/0") == alarm, "the alarm is altered")
    for each in (bridge, mirror, broker):
        each.kill()
