"""Two mirrors that both relieve the gateways, while the second retires its own segments. Any command may be killed."""

import json
from collections.abc import Callable
from functools import partial
from pathlib import Path

from clients import command, ids_in
from rig import archived
from rows import SURFACE
from seen import Held, Printed, Run, Seen
from sites import Site
from surface import MIRRORS, SHELF, Surface, run_for

MEAN_REST_S = 3


class Relief(Surface):
    def __init__(self, site: Site, seen: Seen, folder: Path) -> None:
        super().__init__(site, seen, folder)
        self._shelving, self._shelf = folder / MIRRORS[1], folder / SHELF
        self._shelf.mkdir()
        for keeper in (self._shelf, self._shelving, self._archive):
            assert command("segments", "confirm", keeper)["exit_code"] == 0
        self._read_last: Printed = {}

    def _mirror(self, archive: Path) -> list[object]:
        return [*super()._mirror(archive), "--relieve"]

    def _life_s(self) -> float:
        """Relief comes at a mirror's start, and other commands are soon done, so many kills come early."""
        return self._draw.expovariate(15) if self._draw.random() < 0.4 else super()._life_s()

    def _loops(self) -> list[Callable[[], None]]:
        self._catch_up(self._shelving)
        steps = (partial(self._mirror_a_while, self._archive), partial(self._mirror_a_while, self._shelving),
                 self._close_a_gateways_file, self._do_a_chore, self._read_beside_retirement)
        return [self._keep_consuming, *(partial(self._repeat, step) for step in steps)]

    def _repeat(self, step: Callable[[], None]) -> None:
        while not self._over.wait(self._draw.expovariate(1 / MEAN_REST_S)):
            step()

    def _mirror_a_while(self, archive: Path) -> None:
        self._run_for(self._life_s(), *self._mirror(archive), "--follow")
        since = self._site.true()
        if archive == self._archive and run_for(self._life_s(), *self._mirror(archive)).exit_code == 0:
            self._seen.whole_mirrors.append(Held(since, SURFACE, ids_in(archive)))

    def _close_a_gateways_file(self) -> None:
        """Only closed files are given up."""
        archive = self._draw.choice(list(self._site.archives.values()))
        with self._site.moving_archives:
            ids = ids_in(archive)
            self._seen.at_gateways.append(Held(self._site.true(), SURFACE, ids))
            if self._draw.random() < 0.5:
                self._run_for(self._life_s(), "segments", "mend", archive)

    def _do_a_chore(self) -> None:
        either, life_s = self._draw.choice((self._archive, self._shelving)), self._life_s()
        match self._draw.randrange(4):
            case 0:
                self._run_for(life_s, "seal", either)
                self._run_for(600, "audit", either)
            case 1:
                self._run_for(life_s, "segments", "mend", either)
            case 2:
                self._run_for(life_s, "segments", "retire", self._shelving, self._shelf, "--keep-days", 0)
            case _:  # These rightly exit 1 when nothing is retired, and when something is.
                run_for(life_s, "segments", "attach", self._shelving, self._shelf)
                run_for(life_s, "collect", self._archive, self._shelving)

    def _read_beside_retirement(self) -> None:
        after = self._read_last
        ended = run_for(self._life_s(), "events", self._shelving, "--follow",
                        *(["--after", after["cursor"]] if after else []))
        lines = [json.loads(line) for line in ended.lines]
        if ended.exit_code is not None:
            self._seen.mishaps.append(f"`events` ended with {ended.exit_code} beside retirement: {ended.complaint!r}")
        self._seen.runs.append(Run(after.get("id"), [line["id"] for line in lines if line["kind"] != "caution"],
                                   bool(ended.complaint)))
        self._read_last = next((line for line in reversed(lines) if line["kind"] != "caution"), after)

    def _finish(self) -> None:
        """Each mirror may have the only copy of something, so the first collects the second."""
        command("segments", "attach", self._shelving, self._shelf)
        self._seen.arrivals = [json.loads(line)["id"] for line in run_for(600, "events", self._shelving).lines]
        self._seen.owed_to_stream = set(archived(self._shelving))
        self._run_for(600, "collect", self._archive, self._shelving)
        super()._finish()
