"""An uneven stamp load with bursts: every stamp has a retry key, and some are captured early, repeated or fetched."""
import asyncio
import random
import time
from collections.abc import Callable, Coroutine
from itertools import count
from typing import Any, NamedTuple, Optional

import protocol
import rows
from host import Host
from protocol import CAPTURE, CAPTURED, STAMPED, Refused, Reply, fingerprint
from rows import SECOND, UNANSWERED, Asked, Doubted, Failed, Fetched, Issued

TIMEOUT_S = 30  # Of host time: the default of `meshtime stamp`.
DISTRICTS = 7  # A burst hits every seventh run of devices.
STAMPS_IN_BURST = 10
CAPTURED_SHARE = 0.1
REVISITED_SHARE = 0.1
REPEATED_AFTER_RESTART = 200
NO_REPLY = (OSError, EOFError, asyncio.TimeoutError)


class Shape(NamedTuple):
    """Times are in true seconds."""
    per_device_s: float
    burst_every_s: float
    district: int
    longest_delay_s: float


class Load:
    def __init__(self, host: Host, shape: Shape, stopped: Callable[[], bool]) -> None:
        self._host = host
        self._shape = shape
        self._stopped = stopped
        self._earlier = list(rows.read([host.record], "stamps"))
        self._out = host.writer("stamps")
        self._draw = random.Random(f"{host.name} {len(self._earlier)}")
        self._keys = (f"{host.name}.{time.time_ns() // 10**6}.{serial}" for serial in count())
        self._tasks: set[asyncio.Task[object]] = set()

    async def run(self) -> None:
        self._resume()
        self._spawn(self._steady())
        self._spawn(self._bursts())
        while self._tasks:
            done, _ = await asyncio.wait(self._tasks, timeout=1)
            for task in done:
                task.result()
            self._tasks -= done
            await asyncio.to_thread(self._out.sync)
        self._out.close()

    def _spawn(self, job: Coroutine[Any, Any, object]) -> None:
        self._tasks.add(asyncio.create_task(job))

    async def _sleep(self, true_s: float) -> None:
        end = time.monotonic() + true_s / self._host.speed
        while not self._stopped() and (left := end - time.monotonic()) > 0:
            await asyncio.sleep(min(left, 0.5))

    def _resume(self) -> None:
        """After a power cut, settles the stamps that are in doubt and repeats the last ones before it."""
        asks = [row for row in self._earlier if isinstance(row, Asked)]
        settled = {row.key for row in self._earlier if isinstance(row, (Issued, Failed))}
        for age, ask in enumerate(reversed(asks)):
            if age < REPEATED_AFTER_RESTART or ask.key not in settled:
                self._spawn(self._issue(ask))

    async def _steady(self) -> None:
        by_rank = random.Random(self._host.name).sample(self._host.devices, len(self._host.devices))
        zipf = [1 / rank for rank in range(1, len(by_rank) + 1)]
        while not self._stopped():
            self._spawn(self._stamp(self._draw.choices(by_rank, zipf)[0], burst=False))
            await self._sleep(self._draw.expovariate(self._shape.per_device_s * len(by_rank)))

    async def _bursts(self) -> None:
        """Bursts fall on round true times, so all hosts fire together."""
        period = int(self._shape.burst_every_s * SECOND)
        for number in count((self._host.true() - self._host.zero) // period + 1):
            await self._sleep((self._host.zero + number * period - self._host.true()) / SECOND)
            if self._stopped():
                return
            for device in self._host.devices:
                if (device // self._shape.district + number) % DISTRICTS == 0:
                    for _ in range(STAMPS_IN_BURST):
                        self._spawn(self._stamp(device, burst=True))

    async def _call(self, device: int, message: bytes, kind: int) -> Reply:
        reader, writer = await asyncio.open_unix_connection(self._host.folder(device) / "socket")
        try:
            writer.write(message)
            size = int.from_bytes(await asyncio.wait_for(reader.readexactly(4), TIMEOUT_S), "big")
            return Reply(await reader.readexactly(size), kind)
        finally:
            writer.close()

    async def _capture(self, device: int) -> Optional[list[int]]:
        since = self._host.true()
        try:
            reply = await self._call(device, protocol.request(CAPTURE), CAPTURED)
        except (*NO_REPLY, Refused):
            return None
        return [reply.signed(), reply.unsigned(), since, self._host.true()]

    async def _stamp(self, device: int, burst: bool) -> None:
        captured = None
        if burst:
            await self._sleep(self._draw.random())
        elif self._draw.random() < CAPTURED_SHARE:
            captured = await self._capture(device)
            await self._sleep(self._shape.longest_delay_s * self._draw.random() ** 3)
        ask = Asked(device, next(self._keys), self._host.true(), burst, captured)
        self._out.add(ask)
        stamp_id = await self._issue(ask)
        if stamp_id and self._draw.random() < REVISITED_SHARE:
            await self._sleep(self._shape.longest_delay_s * self._draw.random())
            await self._fetch(device, stamp_id)
            await self._issue(ask)

    async def _issue(self, ask: Asked) -> str:
        """Sends the stamp until it is issued or refused, or the timeout passes. Returns its id, or nothing."""
        deadline = time.monotonic() + TIMEOUT_S
        error = ""
        while not error:
            try:
                reply = (await self._call(ask.device, protocol.stamp_request(ask.key, ask.captured), STAMPED)).stamped()
                error = reply.error
                if reply.in_doubt:
                    self._out.add(Doubted(ask.device, ask.key, self._host.true(), reply.id))
                    error = UNANSWERED if time.monotonic() > deadline else ""
                    await asyncio.sleep(0.1)
                elif not error:
                    self._out.add(Issued(ask.device, ask.key, self._host.true(), reply.id, reply.copies,
                                         fingerprint(reply.record), reply.receipts.hex(), reply.answer))
                    return reply.id
            except Refused as refusal:
                error = str(refusal)
            except NO_REPLY:
                error = UNANSWERED if time.monotonic() > deadline else ""
                await asyncio.sleep(0.1)
        self._out.add(Failed(ask.device, ask.key, self._host.true(), error))
        return ""

    async def _fetch(self, device: int, stamp_id: str) -> None:
        try:
            reply = (await self._call(device, protocol.get_request(stamp_id), STAMPED)).stamped()
        except (*NO_REPLY, Refused):
            return
        sha = "" if reply.error else fingerprint(reply.record)
        self._out.add(Fetched(device, stamp_id, self._host.true(), sha, ""))


def stamp_events(host: Host, shape: Shape, stopped: Callable[[], bool]) -> None:
    asyncio.run(Load(host, shape, stopped).run())
