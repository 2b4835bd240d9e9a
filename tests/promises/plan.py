"""A tunnel and a storm of overlapping faults, drawn from a seed. Times are true seconds from the mine's start."""

import random
from collections.abc import Collection, Sequence
from dataclasses import dataclass, field
from typing import NamedTuple

FALL = 20  # The adjacent devices that a stamp must outlast once it is clear.
LOST_DISKS = ("wipe", "old_disk", "bad_bit")
RESTARTS = ("kill", "stop", "blackout", "old_archive", "era", *LOST_DISKS)
OUTAGES = (*RESTARTS, "pause", "full")
KINDS = (*OUTAGES, "cut", "unheard", "free")
TWISTS = ("junction", "era", "vehicles", "liars", "control_room", "relief", "rotation")
LAB_TWISTS = ("vehicles", "liars")  # Default daemons neither move nor lie.
LIES = ("offset", "two_faced", "tight", "edge", "mute", "replay", "garbage", "usurp", "twin", "wormhole", "hush",
        "refound", "drag", "bend", "split", "backdate", "drain", "misquote", "tips", "names", "clone", "fuzz")
BACKUP_AGE_S = 25
LONGEST_STOP_S = 85


class Fault(NamedTuple):
    kind: str
    at_s: float
    for_s: float
    devices: tuple[int, ...]

    def span(self) -> tuple[float, float]:
        """When it needs its devices to itself."""
        return (self.at_s - (BACKUP_AGE_S if self.kind.startswith("old_") else 0) - 1, self.at_s + self.for_s + 3)


class Lie(NamedTuple):
    how: str
    offset_us: int


@dataclass
class Plan:
    """`size` devices stand along a tunnel, and each hears those within `reach` steps. Vehicles are numbered after them.

    The last `heading` of them stand in a side tunnel, which leaves the main one at the device `fork`.
    """

    seed: int
    sleeping: bool
    size: int
    reach: int
    gateways: list[int]
    anchors: list[int]
    stamps_per_s: float
    storm_from_s: float
    storm_to_s: float
    faults: list[Fault] = field(default_factory=list)
    heading: int = 0
    fork: int = 0
    vehicles: int = 0
    liars: dict[int, Lie] = field(default_factory=dict)  # Each lies from the storm's start, for good.
    relief: bool = False  # There are two mirrors, and daemons give up all that either has read back.
    rotated: list[int] = field(default_factory=list)  # They get new keys at the start, and use them 300 s later.

    @property
    def devices(self) -> range:
        return range(self.size + self.vehicles)

    @property
    def fixed(self) -> range:
        return range(self.size)

    @property
    def main(self) -> range:
        return range(self.size - self.heading)

    @property
    def sound(self) -> list[int]:
        return [device for device in self.devices if device not in self.liars]

    @property
    def impostors(self) -> list[int]:
        """The liars that send beacons in their neighbours' names."""
        return [liar for liar, lie in self.liars.items() if lie.how in ("twin", "wormhole")]

    def way_to(self, device: int) -> set[int]:
        """The fixed devices from the portal to this one."""
        if device in self.main:
            return set(range(device + 1))
        return {*range(self.fork + 1), *range(len(self.main), device + 1)}

    def steps(self, one: int, other: int) -> int:
        """The least that it may be: a vehicle can be anywhere."""
        return len(self.way_to(one) ^ self.way_to(other)) if one in self.fixed and other in self.fixed else 0

    def around(self, device: int, steps: int) -> list[int]:
        return [other for other in self.devices if self.steps(device, other) <= steps]

    def beyond(self, device: int) -> list[int]:
        """What a cut just before it parts from the portal."""
        return [other for other in self.fixed if device in self.way_to(other)]

    def fall_at(self, device: int) -> list[int]:
        return sorted(sorted(self.fixed, key=lambda other: self.steps(device, other))[:FALL])

    def struck_by(self, kinds: Collection[str]) -> set[int]:
        return {device for fault in self.faults if fault.kind in kinds for device in fault.devices}

    def add(self, draw: random.Random, kind: str, lengths_s: Sequence[float], devices: Collection[int]) -> None:
        """Leaves out the devices that another outage has at that time."""
        room_s = self.storm_to_s - self.storm_from_s
        for_s = min(draw.choice(lengths_s), room_s * 0.7)
        fault = Fault(kind, round(self.storm_from_s + draw.uniform(0, room_s - for_s), 2), for_s, ())
        since, until = fault.span()
        busy = {device for other in self.faults if kind in OUTAGES and other.kind in OUTAGES
                and other.span()[0] < until and since < other.span()[1] for device in other.devices}
        if free := tuple(device for device in devices if device not in busy):
            self.faults.append(fault._replace(devices=free))


def one_in_each_neighbourhood(plan: Plan, draw: random.Random) -> list[int]:
    chosen: list[int] = []
    for device in plan.fixed[draw.randrange(2 * plan.reach + 1):]:
        if all(plan.steps(device, other) > 2 * plan.reach for other in chosen):
            chosen.append(device)
    return chosen


def draw_faults(plan: Plan, draw: random.Random) -> None:
    def some() -> Collection[int]:
        if draw.random() < 0.4:
            return plan.around(draw.choice(plan.fixed), draw.choice((1, 2, 4)))
        return draw.sample(plan.devices, draw.choice((1, 2, 3, plan.size // 4)))

    if draw.random() < 0.4:
        plan.add(draw, "blackout", (1, 10, 25), plan.devices)
    # The promises assume at most one lost disk in a neighbourhood.
    for device in one_in_each_neighbourhood(plan, draw):
        plan.add(draw, draw.choice(LOST_DISKS), (0.5, 5, 30), [device])
    if plan.gateways:
        if draw.random() < 0.5:
            plan.add(draw, "old_archive", (2,), plan.gateways if plan.sleeping else [draw.choice(plan.gateways)])
        plan.add(draw, "kill", (10, 60, 140), [draw.choice(plan.gateways)])
    for _ in range(max(round((plan.storm_to_s - plan.storm_from_s) / 70), 1)):
        plan.add(draw, "kill", (0.1, 1, 5, 20, 70), some())
        plan.add(draw, "pause", (0.3, 2, 6, 25, 70), some())
        plan.add(draw, "stop", (0.1, 3, 20), some())
        plan.add(draw, "full", (8, 40, 100), draw.sample(plan.devices, draw.choice((1, 2))))
        plan.add(draw, "cut", (5, 30, 70, 130), plan.beyond(draw.randrange(4, plan.size - 3)))
        plan.add(draw, "unheard", (5, 30, 90), [draw.choice(plan.devices)])
        if not plan.sleeping:
            plan.add(draw, "free", (0,), [draw.choice(plan.devices)])


def draw_plan(seed: int, sleeping: bool, storm_s: float, kinds: Collection[str] = KINDS,
              twists: Collection[str] = ()) -> Plan:
    draw, twist = random.Random(f"{seed} {sleeping}"), random.Random(f"{seed} twists")
    size = draw.choice((24, 28, 32, 44))
    from_s = 130 if sleeping else 45
    plan = Plan(seed, sleeping, size, reach=4 if sleeping else draw.choice((3, 4)),
                gateways=list(draw.choice(((), (0,), (0, size - 3), (0, size - 3), (1, size // 2, size - 1)))),
                anchors=[0, 1, 2] if draw.random() < 0.6 else [],
                stamps_per_s=size * 0.05 if sleeping else draw.choice((3, 8)),
                storm_from_s=from_s, storm_to_s=from_s + storm_s)
    if "junction" in twists:
        plan.heading = twist.randrange(4, 13)
        plan.size += plan.heading
        plan.fork = twist.choice(plan.main[3:-3])
    if "vehicles" in twists:
        plan.vehicles = twist.choice((1, 2, 4))
    draw_faults(plan, draw)
    if "era" in twists:
        plan.faults.append(Fault("era", round(from_s + twist.uniform(0, storm_s), 2), 0, (twist.choice(plan.fixed),)))
    if "liars" in twists:
        plan.liars = {device: Lie(twist.choice(LIES), twist.choice((-90, 400, 20_000)))
                      for device in one_in_each_neighbourhood(plan, twist) if device not in plan.struck_by(["era"])}
    if "control_room" in twists:
        plan.add(twist, "kill", (180,), twist.sample(plan.fixed, 4))
    if "rotation" in twists:
        plan.rotated = twist.sample(plan.sound, plan.size // 3)
    plan.relief = "relief" in twists and bool(plan.gateways)
    plan.faults = sorted((fault for fault in plan.faults if fault.kind in kinds), key=lambda fault: fault.at_s)
    return plan
