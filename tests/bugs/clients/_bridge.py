"""A Mosquitto with its defaults, a control room that subscribes as the manual says, and the bridge."""

import json
import subprocess
from pathlib import Path
from typing import Any

from rig import SOURCE, run, until


class Room:
    def __init__(self, folder: Path, *topics: str, settings: str = "") -> None:
        self.folder, self.topics = folder, topics or ("mine/#",)
        (folder / "conf").write_text("user root\nlistener 1883 127.0.0.1\nallow_anonymous true\n" + settings)
        self.serve()
        self.listen()

    def start(self, name: str, *words: object) -> "subprocess.Popen[bytes]":
        with (self.folder / name).open("ab") as out:
            return subprocess.Popen([*map(str, words)], stdout=out, stderr=out)

    def serve(self) -> None:
        self.broker = self.start("broker", "/usr/sbin/mosquitto", "-c", self.folder / "conf")

    def listen(self) -> None:
        words = ["mosquitto_sub", "-h", "127.0.0.1", "-q", "1", "-c", "-i", "room"]
        words += [word for topic in self.topics for word in ("-t", topic)]
        until(lambda: run(*words, "-E").returncode == 0, "the broker")
        self.listener = self.start("heard", *words)

    def bridge(self, archive: Path) -> "subprocess.Popen[bytes]":
        return self.start("said", "/usr/bin/python3", SOURCE / "examples/to_mqtt.py", archive, self.folder / "cursor",
                          "127.0.0.1")

    def has(self, stamp: str) -> bool:
        return f'"{stamp}"' in (self.folder / "heard").read_text()

    def messages(self) -> list[dict[str, Any]]:
        return [json.loads(line) for line in (self.folder / "heard").read_text().split("\n")[:-1] if line[0] == "{"]

    def said(self) -> str:
        return (self.folder / "said").read_text()
