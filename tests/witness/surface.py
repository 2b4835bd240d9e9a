"""The programs at the surface: a mirror of every gateway, and a consumer of its events that saves its cursor."""
import base64
import json
import subprocess
import time
from contextlib import ExitStack
from typing import IO, Any, Union

import rows
from audit import MIRROR
from host import Host, stated
from rows import Broke, Streamed


def streamed(host: Host, event: dict[str, Any]) -> Streamed:
    return Streamed(event["id"], host.true(), event["cursor"], event["name"], event["label"], event["digest"],
                    base64.b64decode(event["data"] or "").hex(), event["urgent"], stated(event))


def follow(host: Host) -> None:
    """Runs until a signal raises. After a power cut it goes on from the last event that it wrote down."""
    archive = host.mine / MIRROR
    cursor = ""
    for row in rows.read([host.record], "stream"):
        cursor = row.cursor if isinstance(row, Streamed) else cursor
    gateways = sorted((host.mine / "gateway-addresses").read_text().split()[1::2])
    with ExitStack() as stack:
        def start(output: Union[int, IO[bytes]], *words: object) -> "subprocess.Popen[bytes]":
            program = stack.enter_context(subprocess.Popen(host.words(*words), stdout=output, stderr=log))
            stack.callback(program.terminate)
            return program

        out = host.writer("stream")
        stack.callback(out.close)
        log = stack.enter_context(open(host.record / "mirror.log", "ab"))
        mirror = start(log, "mirror", archive, "--key", host.mine / "collector.key", "--roster", host.mine / "roster",
                       "--follow", "--gateway", gateways[0], gateways[-1])
        while mirror.poll() is None and not (archive / "segments").exists():
            time.sleep(0.2)
        events = start(subprocess.PIPE, "events", archive, "--follow", *(["--after", cursor] if cursor else []))
        for line in events.stdout or []:
            event = json.loads(line)
            if event.get("kind") == "caution":
                continue
            out.add(Broke(host.true(), event["error"]) if "error" in event else streamed(host, event))
        out.add(Broke(host.true(), f"`events` ended with {events.wait()}"))
