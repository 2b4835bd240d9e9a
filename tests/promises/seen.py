"""All that clients and an inquiry saw in one storm. Every instant is true time in nanoseconds."""

from collections import Counter
from collections.abc import Collection
from dataclasses import dataclass, field
from typing import Any, NamedTuple

from plan import LOST_DISKS, Plan
from rows import SURFACE, Answer, Told

Printed = dict[str, Any]  # A command's JSON, with its `exit_code`; or a row of a timeline.


class Struck(NamedTuple):
    kind: str
    devices: Collection[int]
    since: int
    until: int


class Issue(NamedTuple):
    at: int
    id: str
    copies: int
    answer: Answer
    record: bytes
    receipts: bytes
    urgent: bool = False


class Failure(NamedTuple):
    """`kind` is the name of the library's exception."""

    at: int
    kind: str
    message: str


@dataclass
class Event:
    """Its label is its retry key too, if it has one. `captured` brackets its instant, if that was captured."""

    device: int
    label: str
    content: bytes = field(repr=False)
    keyed: bool
    asked: int
    captured: tuple[int, int] | None
    issues: list[Issue] = field(default_factory=list, repr=False)
    failures: list[Failure] = field(default_factory=list)
    carried: bool = False
    urgent: bool = False
    delivered: int | None = None  # When its client was told that a gateway has it.

    def bracket(self) -> tuple[int, int]:
        """When its first stamp's counter was read."""
        return self.captured or (self.asked, self.issues[0].at if self.issues else self.failures[-1].at)


class Fall(NamedTuple):
    """What the archives and the other disks held at an instant, had these devices been destroyed then."""

    at: int
    devices: Collection[int]
    survivors: set[str]
    at_surface: set[str]


class Stock(NamedTuple):
    """The ids on each disk and in each archive at an instant."""

    at: int
    disks: dict[int, set[str]]
    archives: dict[str, set[str]]


class Held(NamedTuple):
    """The ids in one place: a device's disk, or an archive if `device` is `SURFACE`."""

    at: int
    device: int
    ids: set[str]


class Sighting(NamedTuple):
    """Where a vehicle truly was: `near` is the nearest fixed device."""

    at: int
    vehicle: int
    near: int


class Said(NamedTuple):
    """What a command said on a device. `limit` is the half-width that it was given."""

    command: str
    device: int
    since: int
    until: int
    printed: Printed
    limit: int = 0


class Woke(NamedTuple):
    told: Told
    target: int
    late: tuple[int, int]


class Run(NamedTuple):
    """One run of `events`, after the event `after`, on an archive whose segments were being retired."""

    after: str | None
    ids: list[str]
    warned: bool


class Trial(NamedTuple):
    """A question to the inquiry's commands whose right answer is known."""

    kind: str
    about: str
    owed: object
    given: object


@dataclass
class Seen:
    plan: Plan
    zero: int = 0
    end: int = 0
    struck: list[Struck] = field(default_factory=list)
    down: list[Struck] = field(default_factory=list)  # When devices were surely dead or frozen.
    destroyed: list[Held] = field(default_factory=list)  # By a fault, as they were just before it.
    mishaps: list[str] = field(default_factory=list)  # Crashes, hangs and commands that failed.
    sightings: list[Sighting] = field(default_factory=list)
    answers: list[Told] = field(default_factory=list)
    events: list[Event] = field(default_factory=list)
    called_clear: dict[str, int] = field(default_factory=dict)
    falls: list[Fall] = field(default_factory=list)
    stocks: list[Stock] = field(default_factory=list)
    said: list[Said] = field(default_factory=list)
    wakeups: list[Woke] = field(default_factory=list)
    last_answers: list[Told] = field(default_factory=list)
    flagging: list[tuple[int, Printed]] = field(default_factory=list)
    fetched: dict[str, bytes] = field(default_factory=dict)  # From the issuers, at the end.
    archived: list[set[str]] = field(default_factory=list)  # By each gateway's archive, or by the collector.
    owed_to_stream: set[str] = field(default_factory=set)  # The labels that gateways had before the last mirroring.
    streamed: list[Printed] = field(default_factory=list)
    at_gateways: list[Held] = field(default_factory=list)  # From `at` on, or sooner.
    whole_mirrors: list[Held] = field(default_factory=list)  # A run that began at `at` said that it lacked nothing.
    runs: list[Run] = field(default_factory=list)
    arrivals: list[str] = field(default_factory=list)  # The stream of those runs' archive, with nothing retired.
    timeline: list[Printed] = field(default_factory=list)
    audit: Printed = field(default_factory=dict)
    exported: dict[str, bytes] = field(default_factory=dict)
    verified: list[tuple[str, Printed]] = field(default_factory=list)
    compared: list[tuple[str, str, Printed]] = field(default_factory=list)
    traced: list[Printed] = field(default_factory=list)
    trials: list[Trial] = field(default_factory=list)
    signers: dict[str, set[int]] = field(default_factory=dict)  # Of the receipts that each stamp was issued with.
    judged: Counter[str] = field(default_factory=Counter)  # How often each check with excuses found none.

    def calm_from(self) -> int:
        return max((fault.until for fault in self.struck), default=self.zero)

    def lost_with(self, stamp_id: str, since: int, until: int) -> list[int]:
        """The places that held it when a fault in the span destroyed them."""
        return [held.device for held in self.destroyed if since <= held.at <= until and stamp_id in held.ids]

    def archives_with(self, stamp_id: str, stock: Stock) -> list[str]:
        """Also those that a fault had destroyed by then."""
        return [name for name, ids in stock.archives.items() if stamp_id in ids] + [
            "destroyed" for place in self.lost_with(stamp_id, 0, stock.at) if place == SURFACE]

    def under(self, kinds: Collection[str], devices: Collection[int], since: int, until: int) -> bool:
        """Whether such a fault lay on any of the devices at some time in the span."""
        return any(fault.kind in kinds and fault.since <= until and since <= fault.until
                   and any(device in fault.devices for device in devices) for fault in self.struck)

    def places_of(self, device: int, since: int, until: int) -> set[int]:
        """A vehicle's are the fixed devices that it was nearest to in the span."""
        return {device} if device in self.plan.fixed else {
            each.near for each in self.sightings if each.vehicle == device and since <= each.at <= until}

    def may_be_lost(self, event: Event, issue: Issue) -> bool:
        """Only if no copy was made before its one disk went."""
        if issue.copies > 1 or not self.under(LOST_DISKS, [event.device], issue.at, self.end):
            return False
        unsafe = {event.device, *self.plan.liars, *self.lost_with(issue.id, 0, self.end)}
        return all(place in unsafe for stock in self.stocks for place, ids in (
            *stock.disks.items(), *((SURFACE, ids) for ids in stock.archives.values())) if issue.id in ids)

    def on_a_disk_at_the_end(self, stamp_id: str) -> bool:
        return any(stamp_id in ids for stock in self.stocks[-1:] for ids in stock.disks.values())

    def owes(self, kind: str, is_owed: object) -> bool:
        self.judged[kind] += bool(is_owed)
        return bool(is_owed)

    def stamps(self) -> list[tuple[Event, Issue]]:
        """Each stamp once, as it was first issued."""
        return list({(event.label, issue.id): (event, issue)
                     for event in list(self.events) for issue in event.issues[::-1]}.values())
