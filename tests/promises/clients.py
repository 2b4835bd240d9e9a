"""Programs that use the library as a mine's sensors would, and note all that they are told."""

import contextlib
import itertools
import json
import random
import subprocess
import tempfile
import threading
from collections.abc import Callable, Iterator
from concurrent.futures import Future, ThreadPoolExecutor
from functools import partial
from pathlib import Path
from typing import TypeVar

import meshtime
from rig import BUILD, rows, run
from rows import Answer, Told
from seen import Event, Failure, Issue, Printed, Seen, Sighting
from sites import Site

ANSWERS_PER_S = 60
BLAST_EVERY_S = 25
ALARM_WITHIN_S = 20
TRIES = 6
TIMED_OUT = 124
Reading = TypeVar("Reading")


def command(*words: object, timeout_s: float = 600) -> Printed:
    try:
        done = run(BUILD / "bin/meshtime", "--json", *words, timeout_s=timeout_s)
    except subprocess.TimeoutExpired:
        return {"exit_code": TIMED_OUT}
    return {**json.loads(done.stdout or json.dumps({"error": done.stderr})), "exit_code": done.returncode}


def timeline(archive: Path, *options: object) -> list[Printed]:
    with tempfile.TemporaryDirectory() as folder:
        table = Path(folder, "timeline.csv")
        command("timeline", archive, *options, "--csv", table)
        return list(rows(table)) if table.exists() else []


def tries_in(row: Printed) -> list[str]:
    return [row["id"], *row["other_tries"].split()]


def ids_in(archive: Path) -> set[str]:
    return {each for row in timeline(archive) for each in tries_in(row)}


def plain(answer: meshtime.Answer) -> Answer:
    group = answer.group_interval
    return Answer(answer.status.value, 0, *answer.moment, answer.time_ns, answer.interval, answer.anchored,
                  group.group if group else 0, group.interval if group else None, answer.true_interval, answer.era_name)


class Clients:
    def __init__(self, site: Site, seen: Seen, scratch: Path) -> None:
        self._site, self._seen, self._scratch = site, seen, scratch
        self._plan = seen.plan
        self._draw = random.Random(seen.plan.seed)
        self._serial = itertools.count()
        self._pool = ThreadPoolExecutor(400)
        self._jobs: list[Future[None]] = []
        self._over = threading.Event()
        self.of = [meshtime.Client(folder) for folder in site.devices]

    @contextlib.contextmanager
    def at_work(self) -> Iterator[None]:
        for loop in (self._steady_load, self._blasts, self._ask_the_dead, self._ask_whether_clear,
                     self._follow_vehicles):
            self.spawn(loop)
        for device in self._plan.sound:
            self.spawn(partial(self._ask_the_time, device))
        try:
            yield
        finally:
            self._over.set()
            for job in self._jobs:
                job.result()

    def answers_now(self) -> list[Told]:
        return [self._told(device, self.of[device]) for device in self._plan.sound]

    def spawn(self, job: Callable[[], None]) -> None:
        self._jobs.append(self._pool.submit(job))

    def rest(self, mean_s: float) -> bool:
        """False once the work is over."""
        return not self._over.wait(self._draw.expovariate(self._site.speed / mean_s))

    def _bracketed(self, read: Callable[[], Reading]) -> tuple[int, Reading, int]:
        """The first call after a sleep takes longer than an interval is wide. A daemon's page can be read again."""
        tries = [(self._site.true(), read(), self._site.true()) for _ in range(1 if self._plan.sleeping else 3)]
        return min(tries, key=lambda each: each[2] - each[0])

    def _ask_the_time(self, device: int) -> None:
        while self.rest(self._plan.size / ANSWERS_PER_S):
            # A new client remembers no earlier time, so it cannot hide one that went back.
            client = self.of[device] if self._draw.random() < 0.8 else meshtime.Client(self._site.devices[device])
            self._seen.answers.append(self._told(device, client))

    def _told(self, device: int, client: meshtime.Client) -> Told:
        since, answer, until = self._bracketed(client.now)
        return Told(device, since, until, plain(answer))

    def _follow_vehicles(self) -> None:
        while self._plan.vehicles and not self._over.wait(1):
            self._seen.sightings += [Sighting(self._site.true(), *each) for each in self._site.vehicles().items()]

    def _steady_load(self) -> None:
        by_rank = self._draw.sample(self._plan.sound, len(self._plan.sound))
        weights = [1 / rank for rank in range(3, len(by_rank) + 3)]
        while self.rest(1 / self._plan.stamps_per_s):
            self.spawn(partial(self._sense, self._draw.choices(by_rank, weights)[0], 1))

    def _blasts(self) -> None:
        while self.rest(BLAST_EVERY_S):
            for device in self._plan.around(self._draw.choice(self._plan.fixed), 6):
                if device not in self._plan.liars:
                    self.spawn(partial(self._sense, device, self._draw.choice((1, 3, 10))))

    def _ask_the_dead(self) -> None:
        """A light load can miss every outage by chance, which would leave no failed try to judge."""
        kills = [(fault.for_s, fault.at_s, device) for fault in self._plan.faults if fault.kind == "kill"
                 for device in fault.devices if device not in self._plan.liars]
        if kills:
            for_s, at_s, device = max(kills)
            self._site.sleep_until(at_s + for_s / 2)
            self._sense(device, 1)

    def _occur(self, device: int) -> tuple[Event, meshtime.Event]:
        draw, moment, captured = self._draw, None, None
        if draw.random() < 0.8:
            with contextlib.suppress(meshtime.Unreachable):
                since, moment, until = self._bracketed(self.of[device].capture)
                captured = (since, until)
        event = Event(device, f"e{next(self._serial)}", draw.randbytes(draw.choice((0, 4, 4, 12, 32, 33, 256))),
                      draw.random() < 0.7, self._site.true(), captured,
                      carried=draw.random() < 0.4, urgent=draw.random() < 0.04)
        return event, meshtime.Event.of(event.content, moment, event.label if event.keyed else None, event.label,
                                        carry=event.carried, urgent=event.urgent)

    def _sense(self, device: int, count: int) -> None:
        """Keyed events are tried until they have a stamp, and some once more after that."""
        waiting = [self._occur(device) for _ in range(count)]
        self._seen.events += [event for event, _ in waiting]
        for _ in range(TRIES):
            outcomes = self.of[device].stamp_all([request for _, request in waiting])
            for (event, _request), outcome in zip(waiting, outcomes):
                if isinstance(outcome, meshtime.Stamp):
                    event.issues.append(Issue(self._site.true(), outcome.id, outcome.copies, plain(outcome.answer),
                                              outcome.record, outcome.receipts, outcome.urgent))
                    if outcome.urgent and len(event.issues) == 1:
                        self.spawn(partial(self._await_delivery, event))
                else:
                    event.failures.append(Failure(self._site.true(), type(outcome).__name__, str(outcome)))
            waiting = [(event, request) for event, request in waiting
                       if event.keyed and (not event.issues or self._draw.random() < 0.15)]
            if not waiting or not self.rest(15):
                return

    def _await_delivery(self, event: Event) -> None:
        with contextlib.suppress(meshtime.Error):
            if self.of[event.device].wait_delivered(event.issues[0].id, ALARM_WITHIN_S / self._site.speed):
                event.delivered = self._site.true()

    def _ask_whether_clear(self) -> None:
        while self.rest(0.4):
            recent = [event for event in self._seen.events[-int(40 * self._plan.stamps_per_s):]
                      if event.issues and event.issues[0].id not in self._seen.called_clear]
            for event in self._draw.sample(recent, min(len(recent), 1)):
                self.spawn(partial(self._get, event.device, event.issues[0].id))

    def _get(self, device: int, stamp_id: str) -> None:
        said = command("--device", self._site.devices[device], "get", stamp_id, "--out", self._scratch / stamp_id)
        if said.get("clear"):
            self._seen.called_clear[stamp_id] = self._site.true()
