"""The page of a gateway that does not answer still loads as the page, and says that nothing is known."""

import http.client
from pathlib import Path

from rig import Mine, require, until


def fetch() -> tuple[int, str]:
    connection = http.client.HTTPConnection("127.0.0.1", 7625, timeout=30)
    try:
        connection.request("GET", "/")
        reply = connection.getresponse()
        return reply.status, reply.read().decode()
    except ConnectionError:
        return 0, ""
    finally:
        connection.close()


def case(folder: Path) -> None:
    mine = Mine(folder, 4, gateways=[0])
    mine.settings[0]["http"] = {}
    mine.start(0)
    until(lambda: fetch()[0] == 200, "the page")
    with mine.paused(0):
        status, page = fetch()
    require(status == 503 and '"verdict":"Unknown"' in page and "mine.json" in page, f"{status}: {page[:200]}")
