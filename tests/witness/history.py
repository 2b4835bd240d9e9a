"""A whole record, sorted by kind, beside the faults that were injected."""
import json
from collections import defaultdict
from collections.abc import Iterable
from functools import cached_property
from pathlib import Path
from typing import NamedTuple, Optional

from rows import (SECOND, Asked, Assured, Broke, Doubted, Failed, Fetched, Issued, Listed, Row, Silent, Sought, Start,
                  Streamed, Surveyed, Told, Vouched, Watched)

LIES = ("lie", "quiet_lie")  # The second need not be flagged.
LOST_DISKS = ("empty", "old")
STOPS = ("power", "blackout", "pause", *LOST_DISKS)
OUTAGES = (*STOPS, "slow", "full")  # These excuse a device from stamping; a cut does not.
CUTS = ("cut", "cut_one_way")  # Their devices are those on one side.
KINDS = (*OUTAGES, *CUTS, "era")
EXEMPT_AFTER = 60 * SECOND
BACK_WITHIN = 10 * SECOND
NEVER = 2**63


class Fault(NamedTuple):
    kind: str
    devices: frozenset[int]
    since: int
    until: int


class Ordered(NamedTuple):
    """A stamp of the scenario's own load that a sound device issued."""
    id: str
    device: int
    at: int
    archived: Optional[int]
    urgent: bool
    stated: str


class Breach(NamedTuple):
    promise: int
    kind: str
    evidence: str


class History:
    def __init__(self, record: Iterable[Row]) -> None:
        rows = list(record)
        self.starts = [row for row in rows if isinstance(row, Start)]
        self.answers = [row for row in rows if isinstance(row, Told)]
        self.silences = [row for row in rows if isinstance(row, Silent)]
        self.asks = {row.key: row for row in rows if isinstance(row, Asked)}
        self.failures = [row for row in rows if isinstance(row, Failed)]
        self.watches = [row for row in rows if isinstance(row, Watched)]
        self.doubts = [row for row in rows if isinstance(row, Doubted)]
        self.sought = {row.id for row in rows if isinstance(row, Sought)}
        self.vouched = {row.id: row for row in rows if isinstance(row, Vouched)}
        self.listed = [row for row in rows if isinstance(row, Listed)]
        self.archived = {each for row in self.listed if row.at_surface for each in row.tries}
        self.assurances = [row for row in rows if isinstance(row, Assured)]
        self.surveys = [row for row in rows if isinstance(row, Surveyed)]
        self.streamed = [row for row in rows if isinstance(row, Streamed)]
        self.first_streamed = {row.id: row for row in reversed(self.streamed)}
        self.breaks = [row for row in rows if isinstance(row, Broke)]
        self.era_of_boot = {row.answer.boot: row.answer.era for row in self.answers}
        self.device_of = {row.number: row.device for row in self.watches}
        self.replies: dict[str, list[Issued]] = defaultdict(list)
        self.fetches: dict[str, list[Fetched]] = defaultdict(list)
        for issued in sorted((row for row in rows if isinstance(row, Issued)), key=lambda row: row.at):
            self.replies[issued.key].append(issued)
        for fetched in (row for row in rows if isinstance(row, Fetched)):
            self.fetches[fetched.id].append(fetched)
        self.stamps = list({(row.key, row.id): row for same in self.replies.values() for row in same[::-1]}.values())
        self.faults: list[Fault] = []
        self.exact: list[Told] = []  # The lab's own answers, whose instants are known to a tick.
        self.in_range: dict[int, set[int]] = {}  # By the lab's layout, for each fixed device.
        self.vehicles: set[int] = set()
        self.uncabled: list[Fault] = []  # Gateways that can see only the devices that report to them.
        self.mirrored = False  # The rest is known only then.
        self.ordered: list[Ordered] = []
        self.cables_cut: list[tuple[int, int]] = []
        self.gateways_lost: list[int] = []
        self.end = 0
        self.tight_us = 200.0

    def add_faults(self, path: Path) -> None:
        """Reads lines of {"kind", "hosts" or "devices", "from_s", "to_s"}, with times on the wall clock."""
        start = self.starts[0]
        by_host = {start.host: start.devices for start in self.starts}
        for line in path.read_text().splitlines():
            fault = json.loads(line)
            if fault["kind"] not in KINDS:
                raise ValueError(f"{path}: the kind {fault['kind']} is not one of {', '.join(KINDS)}")
            devices = fault.get("devices") or [device for host in fault["hosts"] for device in by_host[host]]
            since, until = (start.true + int((fault[end] - start.wall_s) * start.speed * SECOND)
                            for end in ("from_s", "to_s"))
            self.faults.append(Fault(fault["kind"], frozenset(devices), since, until))

    @cached_property
    def _faults_of(self) -> dict[int, list[Fault]]:
        """Add every fault before asking about any."""
        found = defaultdict(list)
        for fault in self.faults:
            for device in fault.devices:
                found[device].append(fault)
        return found

    def struck(self, kinds: Iterable[str], device: int, since: int, until: int, grace: int = 0) -> bool:
        """Whether such a fault, lengthened by `grace`, lay on the device at some time in the span."""
        return any(fault.kind in kinds and fault.since <= until and since <= fault.until + grace
                   for fault in self._faults_of[device])

    def lied(self, device: int, since: int, until: int) -> bool:
        return self.struck(LIES, device, since, until, EXEMPT_AFTER)

    def eras_by(self, at: int) -> int:
        """How many new eras the authority had begun."""
        return sum(fault.kind == "era" and fault.since < at for fault in self.faults)

    def bracket(self, stamp: Issued) -> tuple[int, int]:
        """The span in which the stamp's counter was read."""
        ask = self.asks[stamp.key]
        return (ask.captured[2], ask.captured[3]) if ask.captured else (ask.at, stamp.at)

    def readings(self) -> list[Told]:
        """Every answer and stamp that the promises cover, with the bracket of its instant."""
        told = [*self.answers, *self.exact,
                *(Told(stamp.device, *self.bracket(stamp), stamp.answer) for stamp in self.stamps if stamp.answer.boot)]
        liars = {device for fault in self.faults if fault.kind in LIES for device in fault.devices}
        return [row for row in told if row.device not in liars or not self.lied(row.device, row.since, row.until)]
