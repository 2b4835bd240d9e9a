"""One client floods a gateway with requests for its page, or its metrics. Another still gets `/metrics`."""

import collections
import contextlib
import multiprocessing
import socket
import struct
import time
import urllib.request
from pathlib import Path

from rig import Mine, require, until

ADDRESS = ("127.0.0.1", 7625)


def hurry(path: bytes) -> None:
    held: collections.deque[socket.socket] = collections.deque()
    while True:
        with contextlib.suppress(OSError):
            for _ in range(16):
                held.append(socket.create_connection(ADDRESS, 1))
                held[-1].setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
                held[-1].send(b"GET %s HTTP/1.1\r\nHost: localhost\r\nAccept-Encoding: gzip\r\n\r\n" % path)
        while len(held) > 300:
            held.popleft().close()
        time.sleep(0.001)


def scraped() -> bool:
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    with contextlib.suppress(OSError), opener.open("http://%s:%d/metrics" % ADDRESS, timeout=10) as page:
        return b"meshtime_up 1" in page.read()
    return False


def case(folder: Path) -> None:
    mine = Mine(folder, 5, gateways=[0])
    mine.settings[0]["http"] = {}
    mine.start()
    until(scraped, "the metrics")
    for path in (b"/", b"/metrics"):
        hasty = multiprocessing.Process(target=hurry, args=(path,))
        hasty.start()
        time.sleep(0.5)
        answered = sum(scraped() for _ in range(20))
        hasty.kill()
        require(answered >= 18, f"only {answered} of 20 scrapes were answered")
