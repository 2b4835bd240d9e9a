"""Reads what an RFC 3161 reply says. Its signature is for OpenSSL to check."""

import re
from datetime import datetime
from typing import NamedTuple

from .wire import Reader, Refused, require

SEQUENCE, INTEGER = 0x30, 0x02
MICROSECONDS_BY_TAG = {INTEGER: 10**6, 0x80: 10**3, 0x81: 1}


class Countersignature(NamedTuple):
    digest: bytes
    unix_seconds: int
    words: str


def _items(reader: Reader) -> list[tuple[int, bytes]]:
    """The tag and the content of each value, up to the end or to that of a value of indefinite length."""
    items = []
    while reader.left():
        tag, size = reader.u(8), reader.u(8)
        if not tag:
            break
        start = reader.place
        if size == 0x80:
            _items(reader)
            items.append((tag, reader.since(start)[:-2]))
        else:
            items.append((tag, reader.take(reader.u(8 * (size - 0x80)) if size > 0x80 else size)))
    return items


def read_countersignature(reply: bytes) -> Countersignature:
    try:
        for index in (0, 1, 1, 0, 2, 1):  # The reply, its token, the content, SignedData, and what that wraps.
            reply = _items(Reader(reply))[index][1]
        [(tag, content)] = _items(Reader(reply))
        content = b"".join(piece for _, piece in _items(Reader(content))) if tag & 0x20 else content
        _, _, (_, imprint), _, (_, time), *rest = _items(Reader(_items(Reader(content))[0][1]))
        digest = _items(Reader(imprint))[1][1]
    except (IndexError, ValueError, RecursionError) as error:
        raise Refused("the countersignature is not an RFC 3161 reply") from error
    words, found = re.subn(r"^(\d{4})(\d\d)(\d\d)(\d\d)(\d\d)(\d\d(\.\d+)?Z)$", r"\1-\2-\3T\4:\5:\6", time.decode())
    require(found, "the countersignature's time is malformed")
    seconds = int(datetime.fromisoformat(f"{words[:19]}+00:00").timestamp())
    if not rest or rest[0][0] != SEQUENCE:
        return Countersignature(digest, seconds, f"{words}, of no stated accuracy")
    micros = sum(MICROSECONDS_BY_TAG[tag] * int.from_bytes(value, "big") for tag, value in _items(Reader(rest[0][1])))
    return Countersignature(digest, seconds, f"{words} +- {micros // 10**6}.{micros % 10**6:06} s")
