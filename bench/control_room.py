"""Times the real command and HTTP server, in front of a stand-in for the gateway of a troubled mine.

    ninja -C build troubled-gateway && python3 bench/control_room.py [DEVICES]
"""

import socket
import subprocess
import sys
import tempfile
import time
import urllib.request
from collections.abc import Callable
from functools import partial
from pathlib import Path

BIN = Path(__file__).resolve().parent.parent / "build/bin"


def measure(name: str, step: Callable[[], bytes]) -> None:
    spans = []
    for _ in range(5):
        began = time.monotonic()
        size = len(step())
        spans.append(time.monotonic() - began)
    print(f"{name:<28}{size:>10,} bytes; seconds:", *(f"{span:.2f}" for span in spans))


def command(folder: str, *words: str) -> bytes:
    return subprocess.run([BIN / "meshtime", "--device", folder, *words], stdout=subprocess.PIPE, check=False).stdout


def fetch(address: str, path: str) -> bytes:
    request = urllib.request.Request(f"http://{address}{path}", headers={"Accept-Encoding": "gzip"})
    with urllib.request.build_opener(urllib.request.ProxyHandler({})).open(request) as reply:
        return bytes(reply.read())


def measure_all(folder: str) -> None:
    for words in (["mine"], ["mine", "--json"], ["mine", "--place", "level 9/east"]):
        measure(" ".join(words), partial(command, folder, *words))
    with socket.create_server(("127.0.0.1", 0)) as spare:
        address = f"127.0.0.1:{spare.getsockname()[1]}"
    ours, theirs = socket.socketpair()
    with subprocess.Popen([f"{BIN}/meshtime-http", folder, address, "200000"], stdin=theirs.fileno()), ours, theirs:
        ours.recv(1)
        for path in ("/", "/mine.json", "/metrics", "/alarms.json"):
            measure(path, partial(fetch, address, path))


def main(devices: str = "20000") -> None:
    with tempfile.TemporaryDirectory() as folder, subprocess.Popen([BIN / "troubled-gateway", folder, devices]) as gate:
        try:
            while not Path(folder, "socket").exists() and gate.poll() is None:
                time.sleep(0.1)
            measure_all(folder)
        finally:
            gate.kill()


if __name__ == "__main__":
    main(*sys.argv[1:])
