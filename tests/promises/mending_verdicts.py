"""Whether the mine is one tight group again after the storm."""

from collections import Counter
from collections.abc import Iterator

from history import Breach
from rows import SECOND, SYNCHRONIZED, Told
from seen import Seen
from service_promises import MENDED_WITHIN, TIGHT_WITHIN, half_width_us, percentile

TIGHT_US = 200
LONGEST_SPELL = 90 * SECOND


def is_mended(seen: Seen, last: list[Told]) -> bool:
    """Only feeds or calendars carry mine-wide time through a blackout, and default daemons trust no calendar."""
    owed = seen.plan.anchors or seen.plan.sleeping or not seen.plan.struck_by(["blackout"])
    return (len({row.answer.group for row in last}) == 1
            and all(row.answer.group_interval and (row.answer.status == SYNCHRONIZED or not owed) for row in last))


def shortfalls(seen: Seen, calm: list[Told], last: list[Told]) -> Iterator[Breach]:
    """Daemons on a crowded host are as wide as it makes them, so only their mine-wide excess is judged."""
    def p99_us(rows: list[Told], scale: str) -> float:
        return percentile([half_width_us(getattr(row.answer, scale)) for row in rows], 0.99) or 0

    plan, mended_from = seen.plan, seen.calm_from() + MENDED_WITHIN
    group = p99_us(calm, "group_interval")
    mine_wide = p99_us([row for row in calm if row.since > mended_from], "interval")
    if plan.sleeping and group > TIGHT_US:
        wide = Counter(row.device for row in calm if half_width_us(row.answer.group_interval) > TIGHT_US)
        yield Breach(7, "not_tight", f"{group} us, with so many wide answers of each device: {dict(wide)}")
    if mine_wide > max(TIGHT_US, 2 * group) and (plan.anchors or not plan.struck_by(["blackout"])):
        yield Breach(7, "not_tight_mine_wide", f"{mine_wide} us, beside {group} in the group")
    if not is_mended(seen, last):
        yield Breach(7, "not_mended", str({row.device: (row.answer.status, row.answer.group % 1000) for row in last}))


def are_vehicles_only_harried(seen: Seen) -> bool:
    """An impostor costs a vehicle its sources for a spell, anywhere in the mine, but leaves most answers tight."""
    def is_tight(row: Told) -> bool:
        return half_width_us(row.answer.group_interval) <= TIGHT_US

    def longest_spell(own: list[Told]) -> int:
        served = [row.since for row in own if is_tight(row) and row.answer.group in groups and is_mended(seen, [row])]
        instants = sorted([since, *served, max((row.since for row in own), default=seen.end)])
        return max(later - earlier for earlier, later in zip(instants, instants[1:]))

    plan, since = seen.plan, seen.calm_from() + TIGHT_WITHIN // 2
    rows = [row for row in (*seen.answers, *seen.last_answers) if row.since > since]
    groups = {row.answer.group for row in rows if row.device in plan.fixed}
    moving = [row for row in rows if row.device not in plan.fixed]
    return bool(plan.impostors) and 2 * sum(map(is_tight, moving)) >= len(moving) and all(
        longest_spell([row for row in moving if row.device == vehicle]) <= LONGEST_SPELL
        for vehicle in plan.devices[plan.size:])


def mending(seen: Seen) -> Iterator[Breach]:
    """A breach that only such vehicles cause has a kind of its own, so that their open bug hides no other."""
    tight_from = seen.calm_from() + TIGHT_WITHIN
    answers = [row for row in seen.answers if row.since > tight_from], seen.last_answers
    of_the_fixed = {breach.kind for breach in shortfalls(
        seen, *([row for row in rows if row.device in seen.plan.fixed] for rows in answers))}
    for breach in shortfalls(seen, *answers):
        is_theirs = breach.kind not in of_the_fixed and are_vehicles_only_harried(seen)
        yield Breach(7, "impostor_widens_a_vehicle", f"{breach.kind}: {breach.evidence}") if is_theirs else breach


CHECKS = (mending,)
