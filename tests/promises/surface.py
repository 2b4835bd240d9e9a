"""A mirror of the gateways and a consumer of its events, each of which is killed again and again."""

import contextlib
import json
import random
import subprocess
import threading
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path
from typing import NamedTuple

from clients import command
from rig import BUILD, archived, within
from seen import Seen
from sites import Site

MEAN_LIFE_S = 8
MIRRORS = ("mirror", "shelving mirror")
SHELF = "shelf"


class Ended(NamedTuple):
    exit_code: int | None  # None if it was killed.
    lines: list[bytes]  # The whole ones that it printed.
    complaint: bytes


def run_for(life_s: float, *words: object) -> Ended:
    with subprocess.Popen([BUILD / "bin/meshtime", *map(str, words)], stdout=subprocess.PIPE,
                          stderr=subprocess.PIPE) as process:
        try:
            printed, complaint = process.communicate(timeout=life_s)
            return Ended(process.returncode, printed.split(b"\n")[:-1], complaint)
        except subprocess.TimeoutExpired:
            process.kill()
            printed, complaint = process.communicate()
            return Ended(None, printed.split(b"\n")[:-1], complaint)


class Surface:
    def __init__(self, site: Site, seen: Seen, folder: Path) -> None:
        self._site, self._seen, self._archive = site, seen, folder / MIRRORS[0]
        self._draw = random.Random(seen.plan.seed)
        self._over = threading.Event()

    @contextlib.contextmanager
    def following(self) -> Iterator[None]:
        """At the end, it has read every gateway and every event."""
        if not self._site.cable:
            yield
            return
        self._catch_up(self._archive)
        loops = self._loops()
        with ThreadPoolExecutor(len(loops)) as pool:
            jobs = [pool.submit(loop) for loop in loops]
            try:
                yield
            finally:
                self._over.set()
        for job in jobs:
            job.result()
        self._finish()

    def _loops(self) -> list[Callable[[], None]]:
        return [partial(self._keep_mirroring, self._archive), self._keep_consuming]

    def _finish(self) -> None:
        self._seen.owed_to_stream |= {label for archive in self._site.archives.values() for label in archived(archive)}
        self._catch_up(self._archive)
        self._consume(600)

    def _mirror(self, archive: Path) -> list[object]:
        return ["mirror", archive, "--key", self._site.collector, "--gateway", self._site.cable]

    def _life_s(self) -> float:
        return self._draw.expovariate(1 / MEAN_LIFE_S)

    def _catch_up(self, archive: Path) -> None:
        if not within(30, lambda: not command(*self._mirror(archive))["exit_code"]):
            self._seen.mishaps.append(f"`mirror` said {command(*self._mirror(archive))}")

    def _run_for(self, life_s: float, *words: object) -> list[bytes]:
        ended = run_for(life_s, *words)
        if ended.exit_code or ended.exit_code == 0 and "--follow" in words:
            self._seen.mishaps.append(f"{words[:3]} ended with {ended.exit_code}: {ended.complaint!r}, "
                                      f"after {ended.lines[:12]}")
            self._over.wait(min(life_s, MEAN_LIFE_S))
        return ended.lines

    def _keep_mirroring(self, archive: Path) -> None:
        while not self._over.is_set():
            self._run_for(self._life_s(), *self._mirror(archive), "--follow")

    def _keep_consuming(self) -> None:
        while not self._over.is_set():
            had = len(self._seen.streamed)
            self._consume(self._life_s(), "--follow")
            del self._seen.streamed[self._draw.randint(had, len(self._seen.streamed)):]  # It died before these.

    def _consume(self, life_s: float, *options: str) -> None:
        after = [f"--after={line['cursor']}" for line in self._seen.streamed[-1:]]
        self._seen.streamed += map(json.loads, self._run_for(life_s, "events", self._archive, *after, *options))
