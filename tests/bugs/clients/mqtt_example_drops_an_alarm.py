"""A sensor raises an alarm that has a label but carries no data, and then sends a reading.

The MQTT example must publish that alarm before it moves its cursor past it. With CONTROL=1 the alarm carries data.
"""

import os
import subprocess
from pathlib import Path

import meshtime
from rig import SOURCE, Mine, require, run, until


def case(folder: Path) -> None:
    mine = Mine(folder, 4, gateways=[0])
    mine.settle()
    settings = folder / "broker.conf"
    settings.write_text("listener 1883 127.0.0.1\nuser root\nallow_anonymous true\nlog_dest none\n")
    subprocess.Popen(["/usr/sbin/mosquitto", "-c", settings])
    subscribe = ("mosquitto_sub", "-h", "127.0.0.1", "-t", "mine/#", "-q", "1", "-c", "-i", "control", "-F", "%t")
    until(lambda: run(*subscribe, "-E").returncode == 0, "the broker")
    subprocess.Popen(["/usr/bin/python3", SOURCE / "examples/to_mqtt.py", mine.archives[0], folder / "cursor",
                      "127.0.0.1"])

    sensor, carry = mine.client(2), os.environ.get("CONTROL") == "1"
    alarm = sensor.stamp(meshtime.Event.of(b"waveform", label="roof fall", carry=carry, urgent=True))
    assert alarm.urgent and sensor.wait_delivered(alarm.id, 120)
    sensor.stamp(meshtime.Event.of(b"CH4 0.1%", carry=True))
    topics: list[str] = []

    def has_the_reading() -> bool:
        topics.extend(run(*subscribe, "-W", "2").stdout.split())
        return "mine/readings/2" in topics

    until(has_the_reading, "the reading")
    require("mine/alarms/2" in topics, f"the alarm was passed over: the broker got only {topics}")
