"""Sources of true time for tests, which can be made wrong while they run."""

import contextlib
import socket
import struct
import threading
import time
from pathlib import Path

SECOND = 10**9
_EPOCH = time.time_ns() - time.clock_gettime_ns(time.CLOCK_MONOTONIC_RAW)


def true_posix_ns(raw_ns: int | None = None) -> int:
    """The raw clock, which nothing steers, from today's date."""
    return _EPOCH + (time.clock_gettime_ns(time.CLOCK_MONOTONIC_RAW) if raw_ns is None else raw_ns)


class Feed(contextlib.AbstractContextManager["Feed"]):
    """`wrong_ns` is how far ahead it is, or None while it gives nothing. `config` makes a device use it."""

    config: str

    def __init__(self, wrong_ns: int | None) -> None:
        self.wrong_ns = wrong_ns
        self._done = threading.Event()
        self._thread = threading.Thread(target=self._run)
        self._thread.start()

    def _run(self) -> None:
        while not self._done.is_set():
            with contextlib.suppress(OSError):
                self._turn()

    def _turn(self) -> None:
        raise NotImplementedError

    def __exit__(self, *_: object) -> None:
        self._done.set()
        self._thread.join()


class Bridge(Feed):
    config = '[anchor]\nsocket = "feed"'

    def __init__(self, device: Path, wrong_ns: int | None = 0) -> None:
        self._path = str(device / "feed")
        super().__init__(wrong_ns)

    def _turn(self) -> None:
        self._done.wait(0.5)
        raw, wrong = time.clock_gettime_ns(time.CLOCK_MONOTONIC_RAW), self.wrong_ns
        if wrong is not None:
            with socket.socket(socket.AF_UNIX, socket.SOCK_DGRAM) as out:
                out.sendto(f"pulse1 raw {raw} utc {true_posix_ns(raw) + wrong} 1000".encode(), self._path)


class NtpServer(Feed):
    def __init__(self, wrong_ns: int = 0) -> None:
        self._socket = socket.socket(type=socket.SOCK_DGRAM)
        self._socket.bind(("127.0.0.1", 0))
        self._socket.settimeout(0.1)
        self.endpoint = f"127.0.0.1:{self._socket.getsockname()[1]}"
        self.source = f"the receiver of {self.endpoint}"
        self.config = f'[anchor]\nntp = "{self.endpoint}"\nerror_us = 50\nsource = "{self.source}"'
        super().__init__(wrong_ns)

    def _run(self) -> None:
        with self._socket:
            super()._run()

    def _turn(self) -> None:
        request, client = self._socket.recvfrom(512)
        if (wrong := self.wrong_ns) is not None:
            now = ((true_posix_ns() + wrong + 2_208_988_800 * SECOND << 32) // SECOND) % 2**64
            self._socket.sendto(struct.pack("!BBbb8x4sQ8sQQ", 0x24, 1, 0, -20, b"GPS", now, request[40:48], now, now),
                                client)
