"""A mirror of the gateways and a consumer of its events, each of which is killed again and again."""

import contextlib
import json
import random
import subprocess
import threading
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from clients import command
from rig import BUILD, archived, within
from seen import Seen
from sites import Site

MEAN_LIFE_S = 8


class Surface:
    def __init__(self, site: Site, seen: Seen, folder: Path) -> None:
        self._site, self._seen, self._archive = site, seen, folder / "mirror"
        self._draw = random.Random(seen.plan.seed)
        self._over = threading.Event()

    @contextlib.contextmanager
    def following(self) -> Iterator[None]:
        """At the end, it has read every gateway and every event."""
        if not self._site.cable:
            yield
            return
        mirror = ("mirror", self._archive, "--key", self._site.collector, "--gateway", self._site.cable)
        self._catch_up(*mirror)
        with ThreadPoolExecutor(2) as pool:
            jobs = [pool.submit(self._keep_mirroring, *mirror), pool.submit(self._keep_consuming)]
            try:
                yield
            finally:
                self._over.set()
        for job in jobs:
            job.result()
        self._seen.owed_to_stream = {label for archive in self._site.archives.values() for label in archived(archive)}
        self._catch_up(*mirror)
        self._consume(600)

    def _catch_up(self, *mirror: object) -> None:
        if not within(30, lambda: not command(*mirror)["exit_code"]):
            self._seen.mishaps.append(f"`mirror` said {command(*mirror)}")

    def _run_for(self, life_s: float, *words: object) -> list[bytes]:
        """The whole lines that it printed."""
        with subprocess.Popen([BUILD / "bin/meshtime", *map(str, words)], stdout=subprocess.PIPE,
                              stderr=subprocess.PIPE) as process:
            try:
                printed, complaint = process.communicate(timeout=life_s)
                if process.returncode or "--follow" in words:
                    self._seen.mishaps.append(f"`{words[0]}` ended with {process.returncode}: {complaint!r}")
                    self._over.wait(life_s)
            except subprocess.TimeoutExpired:
                process.kill()
                printed, _ = process.communicate()
        return printed.split(b"\n")[:-1]

    def _keep_mirroring(self, *mirror: object) -> None:
        while not self._over.is_set():
            self._run_for(self._draw.expovariate(1 / MEAN_LIFE_S), *mirror, "--follow")

    def _keep_consuming(self) -> None:
        while not self._over.is_set():
            had = len(self._seen.streamed)
            self._consume(self._draw.expovariate(1 / MEAN_LIFE_S), "--follow")
            del self._seen.streamed[self._draw.randint(had, len(self._seen.streamed)):]  # It died before these.

    def _consume(self, life_s: float, *options: str) -> None:
        after = [f"--after={line['cursor']}" for line in self._seen.streamed[-1:]]
        self._seen.streamed += map(json.loads, self._run_for(life_s, "events", self._archive, *after, *options))
