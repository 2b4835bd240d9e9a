"""A whole record, sorted by kind, beside the faults that were injected."""
import json
import tomllib
from collections import defaultdict
from collections.abc import Iterable
from pathlib import Path
from typing import NamedTuple

from rows import SECOND, Asked, Failed, Fetched, Issued, Row, Silent, Start, Told, Watched

LIES = ("lie", "clock_fault", "anchor_lie")
OUTAGES = ("power", "pause", "slow", "full", "empty")  # These excuse a device from stamping; a cut does not.
KINDS = (*OUTAGES, "cut", "cut_one_way")
EXEMPT_AFTER = 60 * SECOND
BACK_WITHIN = 10 * SECOND
NEVER = 2**63


class Fault(NamedTuple):
    kind: str
    devices: frozenset[int]
    since: int
    until: int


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
        self.replies: dict[str, list[Issued]] = defaultdict(list)
        self.fetches: dict[str, list[Fetched]] = defaultdict(list)
        for issued in sorted((row for row in rows if isinstance(row, Issued)), key=lambda row: row.at):
            self.replies[issued.key].append(issued)
        for fetched in (row for row in rows if isinstance(row, Fetched)):
            self.fetches[fetched.id].append(fetched)
        self.stamps = list({(row.key, row.id): row for same in self.replies.values() for row in same[::-1]}.values())
        self.faults: list[Fault] = []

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

    def add_lies(self, scenario: Path) -> None:
        """Reads the scenario's lies and broken clocks. Each must list its devices, and be large enough to prove."""
        for event in tomllib.loads(scenario.read_text()).get("event", []):
            if event["do"] in LIES:
                since = self.starts[0].zero + int(event["at_s"] * SECOND)
                until = since + int(event["for_s"] * SECOND) if "for_s" in event else NEVER
                self.faults += [Fault(event["do"], frozenset([device]), since, until) for device in event["devices"]]

    def struck(self, kinds: Iterable[str], device: int, since: int, until: int, grace: int = 0) -> bool:
        """Whether such a fault, lengthened by `grace`, lay on the device at some time in the span."""
        return any(device in fault.devices and fault.kind in kinds and fault.since <= until
                   and since <= fault.until + grace for fault in self.faults)

    def readings(self) -> list[Told]:
        """Every answer and stamp that the promises cover, with the bracket of its instant."""
        told = list(self.answers)
        for stamp in self.stamps:
            ask = self.asks[stamp.key]
            since, until = ask.captured[2:] if ask.captured else (ask.at, stamp.at)
            told.append(Told(stamp.device, since, until, stamp.answer))
        liars = {device for fault in self.faults if fault.kind in LIES for device in fault.devices}
        return [row for row in told
                if row.device not in liars or not self.struck(LIES, row.device, row.since, row.until, EXEMPT_AFTER)]
