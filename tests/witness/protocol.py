"""The client socket, written from docs/formats-local.md alone."""
import hashlib
import socket
from pathlib import Path
from typing import NamedTuple, Optional

from rows import Answer, Edges

VERSION = 2
NOW, CAPTURE, STAMP, GET = range(4)
REFUSAL, ANSWER, CAPTURED, STAMPED = range(4)


class Stamped(NamedTuple):
    error: str
    id: str
    answer: Answer
    copies: int
    record: bytes
    receipts: bytes
    in_doubt: bool


class Refused(Exception):
    """The daemon refused a whole request."""


def unsigned(value: int) -> bytes:
    out = bytearray()
    while value > 127:
        out.append(value & 127 | 128)
        value >>= 7
    return bytes(out) + bytes([value])


def text(words: str) -> bytes:
    return unsigned(len(words.encode())) + words.encode()


def request(kind: int, body: bytes = b"") -> bytes:
    return (len(body) + 3).to_bytes(4, "big") + bytes([VERSION, 1, kind]) + body


def digest_of(key: str) -> bytes:
    """An event's content and its label are its key, so the record needs to hold nothing more."""
    return hashlib.sha256(key.encode()).digest()


def fingerprint(record: bytes) -> str:
    return hashlib.sha256(record).hexdigest()[:32]


def stamp_request(key: str, captured: Optional[list[int]]) -> bytes:
    at = b"\1" + unsigned(captured[0] << 1) + unsigned(captured[1]) if captured else b"\0"
    return request(STAMP, b"\1" + digest_of(key) + at + b"\1" + digest_of("retry " + key)[:16] + text(key) + b"\1")


def get_request(stamp_id: str) -> bytes:
    return request(GET, text(stamp_id))


class Reply:
    """Reads the fields of one reply in order. Raises Refused for a refusal."""

    def __init__(self, message: bytes, expected: int) -> None:
        self._bytes = message
        self._at = 0
        version, _, kind = self.unsigned(), self.unsigned(), self.unsigned()
        if kind == REFUSAL:
            raise Refused(self.sized().decode())
        if (version, kind) != (VERSION, expected):
            raise ValueError(f"a reply of version {version} and kind {kind}, not of kind {expected}")

    def unsigned(self) -> int:
        value = shift = 0
        while True:
            byte = self._bytes[self._at]
            self._at += 1
            value |= (byte & 127) << shift
            shift += 7
            if byte < 128:
                return value

    def signed(self) -> int:
        value = self.unsigned()
        return (value >> 1) ^ -(value & 1)

    def sized(self) -> bytes:
        size = self.unsigned()
        self._at += size
        return self._bytes[self._at - size:self._at]

    def edges(self) -> Edges:
        return (self.signed(), self.signed()) if self.unsigned() else None

    def answer(self) -> Answer:
        return Answer(self.unsigned(), self.unsigned(), self.signed(), self.unsigned(),
                      self.signed() if self.unsigned() else None, self.edges(), bool(self.unsigned()),
                      self.unsigned(), self.edges(), self.edges(), self.unsigned())

    def stamped(self) -> Stamped:
        self.unsigned()
        return Stamped(self.sized().decode(), self.sized().decode(), self.answer(), self.signed(), self.sized(),
                       self.sized(), bool(self.unsigned()))


class Line:
    """A blocking connection to one device, made again after any failure."""

    def __init__(self, folder: Path, timeout_s: float) -> None:
        self._path = str(folder / "socket")
        self._timeout_s = timeout_s
        self._socket: Optional[socket.socket] = None

    def call(self, message: bytes) -> bytes:
        """The reply without its length. Raises OSError if none came."""
        try:
            if self._socket is None:
                self._socket = socket.socket(socket.AF_UNIX)
                self._socket.settimeout(self._timeout_s)
                self._socket.connect(self._path)
            self._socket.sendall(message)
            reply = b""
            while len(reply) < 4 + int.from_bytes(reply[:4], "big"):
                more = self._socket.recv(16384)
                if not more:
                    raise ConnectionResetError
                reply += more
            return reply[4:]
        except OSError:
            self.close()
            raise

    def close(self) -> None:
        if self._socket is not None:
            self._socket.close()
            self._socket = None
