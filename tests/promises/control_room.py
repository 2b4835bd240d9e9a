"""People who watch the mine and clear blasts, and programs that date samples and act at set times."""

import contextlib
import random
from collections.abc import Callable
from functools import partial

import meshtime
from clients import Clients, command, plain
from rows import SECOND, Told
from seen import Said, Seen, Woke
from sites import Site

LIMITS_US = (100, 200, 1000, 100_000)


def device_named(name: str) -> int:
    return int(name.rpartition("-")[2])


class ControlRoom:
    def __init__(self, site: Site, seen: Seen, clients: Clients) -> None:
        self._site, self._seen, self._clients = site, seen, clients
        self._draw = random.Random(f"{seen.plan.seed} control room")

    def begin(self) -> None:
        """They stop with the clients."""
        sound = self._seen.plan.sound
        gateways = [device for device in self._seen.plan.gateways if device in sound]
        for job, every_s, devices in ((self._status, 0.25, sound), (self._wait, 0.5, sound), (self._date, 1, sound),
                                      (self._act, 1, sound), (self._view, 3, gateways), (self._clear, 8, gateways)):
            if devices:
                self._clients.spawn(partial(self._repeat, job, every_s, devices))

    def _repeat(self, job: Callable[[int], None], every_s: float, devices: list[int]) -> None:
        while self._clients.rest(every_s):
            self._clients.spawn(partial(job, self._draw.choice(devices)))

    def _ask(self, name: str, device: int, *words: object, limit_us: int = 0) -> None:
        if limit_us:
            words = (*words, "--within-us", limit_us)
        since = self._site.true()
        printed = command("--device", self._site.devices[device], *words)
        self._seen.said.append(Said(name, device, since, self._site.true(), printed, limit_us * 1000))

    def _status(self, device: int) -> None:
        self._ask("status", device, "status")

    def _wait(self, device: int) -> None:
        name = self._draw.choice(("wait", "wait --group"))
        self._ask(name, device, *name.split(), "--timeout-s", 0, limit_us=self._draw.choice(LIMITS_US))

    def _view(self, gateway: int) -> None:
        self._ask("mine", gateway, "mine")

    def _clear(self, gateway: int) -> None:
        kind = "lab" if self._seen.plan.sleeping else "post"
        names = [f"{kind}-{device}" for device in self._draw.sample(self._seen.plan.sound, 4)]
        self._ask("go", gateway, "mine", *names, limit_us=self._draw.choice(LIMITS_US[1:]))

    def _date(self, device: int) -> None:
        client = self._clients.of[device]
        with contextlib.suppress(meshtime.Error):
            since, moment, until = self._site.true(), client.capture(), self._site.true()
            self._clients.rest(30)
            answer = plain(client.answers_at([moment])[0])
            if client.now().moment.boot != moment.boot:  # Its `time` is then no reading of that boot's clock.
                answer = answer._replace(boot=since)
            if answer.interval or answer.group_interval or answer.true_interval:
                self._seen.answers.append(Told(device, since, until, answer))

    def _act(self, device: int) -> None:
        client, since = self._clients.of[device], self._site.true()
        with contextlib.suppress(meshtime.Error):
            if now := client.now().time_ns:
                woke = client.sleep_until(now + SECOND // 20)
                self._seen.wakeups.append(Woke(Told(device, since, self._site.true(), plain(woke.answer)),
                                               woke.target_ns, woke.late))
