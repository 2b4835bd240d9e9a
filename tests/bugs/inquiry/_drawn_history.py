"""A seed draws what befalls a mine: retries, lost disks, restarts, blackouts, eras, renames, a revocation."""

import contextlib
import time
from dataclasses import dataclass, field
from pathlib import Path
from random import Random

import meshtime
from rig import Bridge, status, text, until
from rig.hosts import Site, command, say, true_ns

SIZE, ANCHORS, OTHERS, HOLDERS, ISSUERS = 10, range(3), range(5), (5, 6), (7, 8, 9)
TURNS = 4


@dataclass
class Happening:
    """One event, and the truth about it."""

    label: str
    device: int
    name: str
    """Its device's, when it was first tried."""
    keyed: bool
    capture: meshtime.Moment | None = None
    captured: tuple[int, int] = (0, 0)
    tries: dict[str, tuple[int, int]] = field(default_factory=dict)
    """By id, in the order of their making: the true times between which each try's instant lies."""


class History:
    def __init__(self, folder: Path, seed: int) -> None:
        self.random, self.archive = Random(seed), folder / "archive"
        self.mine = Site(folder, SIZE, reach=SIZE - 1, anchors=ANCHORS, voters=range(4))
        self.names = [f"post-{number}" for number in range(SIZE)]
        self.happenings: list[Happening] = []
        self.revoked: int | None = None

    def play(self) -> None:
        with contextlib.ExitStack() as feeds:
            self.mine.survey()
            for anchor in ANCHORS:
                feeds.enter_context(Bridge(self.mine.devices[anchor]))
            self.mine.await_anchor()
            turns = [self.lose_a_disk, self.lose_a_disk, self.restart, self.black_out, self.start_an_era]
            for turn in self.random.sample(turns, TURNS):
                say(turn.__name__)
                self.happen(self.random.randrange(SIZE))
                turn()
                self.mine.await_anchor()
                if self.random.random() < 0.5:
                    self.swap_names()
                for number in self.random.sample(range(SIZE), 2):
                    self.happen(number)
            time.sleep(25)  # For a trail after the last stamp.
            self.mine.stop()
        self.swap_names()
        self.collect()
        if self.random.random() < 0.6:
            self.revoked = self.random.choice(ISSUERS)
            self.sign("revoke", self.names[self.revoked],
                      *["--archive", self.archive, "--all"] * self.random.randrange(2))
            self.collect()

    def happen(self, number: int, keyed: bool = False) -> Happening:
        each = Happening(f"event {len(self.happenings)}", number, self.names[number], keyed)
        self.happenings.append(each)
        if self.random.random() < 0.5:
            before, each.capture = true_ns(), self.mine.client(number).capture()
            each.captured = before, true_ns()
        self.attempt(each)
        return each

    def attempt(self, each: Happening) -> None:
        before = true_ns()
        stamp = self.mine.client(each.device).stamp(
            meshtime.Event.of(each.label.encode(), each.capture, each.label if each.keyed else None, each.label), 120)
        each.tries.setdefault(stamp.id, each.captured if each.capture else (before, true_ns()))
        say(each.label, stamp.id, stamp.answer.status, each.capture)

    def lose_a_disk(self) -> None:
        """The holders are away when the request is repeated, so it is stamped again."""
        mine, issuer = self.mine, self.random.choice(ISSUERS)
        mine.cut([issuer], set(range(SIZE)) - {issuer, *HOLDERS})
        time.sleep(3)
        shot = self.happen(issuer, keyed=True)
        mine.stop(*HOLDERS, issuer)
        mine.wipe(issuer)
        mine.heal()
        self.happen(self.random.choice(OTHERS))
        if self.random.random() < 0.5:  # One neighbour gives it no time, but watches its counter.
            mine.cut([issuer], set(range(SIZE)) - {issuer, 3})
            mine.start(issuer)
            self.attempt(shot)
            mine.heal()
        else:
            mine.start(issuer)
            mine.settle()
            self.attempt(shot)
        mine.start(*HOLDERS)
        mine.settle()
        self.happen(issuer)

    def restart(self) -> None:
        each = self.happen(issuer := self.random.choice(ISSUERS), keyed=True)
        self.mine.stop(issuer)
        self.mine.start(issuer)
        self.attempt(each)

    def black_out(self) -> None:
        each = self.happen(self.random.choice(ISSUERS), keyed=True)
        self.mine.cut_power()
        self.mine.start()
        for number in self.random.sample(range(SIZE), 2):
            self.happen(number)
        self.attempt(each)

    def start_an_era(self) -> None:
        era = self.mine.client(0).now().era
        self.sign("new-era", *(f"--alive={self.names[number]}" for number in range(4)))
        self.mine.install(*range(SIZE))
        until(lambda: all(self.mine.client(number).now().era != era for number in range(SIZE)), "the new era")

    def swap_names(self) -> None:
        first, second = self.random.sample(ISSUERS, 2)
        for old, new in ((self.names[first], "spare"), (self.names[second], self.names[first]),
                         ("spare", self.names[second])):
            self.sign("rename", old, new)
        self.names[first], self.names[second] = self.names[second], self.names[first]
        if self.mine.running:
            self.mine.install(*range(SIZE))
            until(lambda: len({status(device)["roster_version"] for device in self.mine.devices}) == 1, "the names")

    def sign(self, *words: object) -> None:
        text("roster", *words, "--mine", self.mine.authority)

    def collect(self) -> None:
        done = command("collect", self.archive, *self.mine.devices, "--roster", self.mine.roster)
        assert done.returncode == 0, done.stdout + done.stderr
