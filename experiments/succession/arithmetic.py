"""The arithmetic of forks and closings, at the ratings' extremes. See journal/time/a-successor-carries-on.md.

Times are seconds of true time, but clocks read nanoseconds. Each check must hold, and fail without each rule.
"""

import random
import statistics
from collections.abc import Callable
from dataclasses import dataclass, replace
from math import inf

from verifier.carry import Freedom, Sample
from verifier.wire import SECOND, Bounds

PPM = 1e-6
OFFSET, SHOCK, WANDER = 50 * PPM, 5 * PPM, 0.01 * PPM
FREEDOM = Freedom(100_100, 10_010, 21)
NOTICE = 13 * PPM
TIME_LINE = 480 * PPM
STEEPEST = 425 * PPM
CLOSED, LAST = 6, 30  # When the heir's members count the closings, and how far they can bound the parent's time.
AGO = 20
STEP = 0.25
US = 1000

Clock = Callable[[float], float]


def extreme(draw: random.Random, limit: float) -> float:
    return draw.choice([-limit, limit, draw.uniform(-limit, limit)])


def oscillator(draw: random.Random, batch: int = 0) -> Clock:
    """Keeps its rating from -40 s to 60 s. Those of a batch of 1 or -1 are all at that end of it."""
    shock, wander, when = extreme(draw, SHOCK), extreme(draw, WANDER), draw.uniform(-20, 30)
    rate = batch * (OFFSET - 60 * WANDER) or extreme(draw, OFFSET - 60 * WANDER)
    rate -= shock if abs(rate + shock) > OFFSET - 60 * WANDER else 0
    return lambda t: (t * (1 + rate) + wander * t * t / 2 + shock * max(t - when, 0)) * SECOND


def rate_of(clock: Clock, first: float, last: float) -> float:
    return (clock(last) - clock(first)) / (last - first) / SECOND - 1


@dataclass(frozen=True)
class Member:
    """A line through `time` at the true instant `since`, which turns by `turn` once its piece has ended."""

    counter: Clock
    since: float
    time: float
    slope: float
    ends: float
    turn: float

    def ruler(self, t: float) -> float:
        return self.counter(t) - self.counter(self.since)

    def line(self, ruler: float, turn: float) -> float:
        return self.time + ruler * (1 + self.slope) + turn * max(ruler - self.ruler(self.ends), 0)

    def at(self, t: float) -> float:
        return self.line(self.ruler(t), self.turn)


def time_of(members: list[Member]) -> Clock:
    return lambda t: statistics.median(member.at(t) for member in members)


def first_datum(draw: random.Random, steepest: float, batch: int = 0) -> list[Member]:
    """Three sound members. A liar can at most make a reader take the hull of theirs."""
    room = steepest - NOTICE - 3 * SHOCK
    rate = batch * (room + OFFSET) or extreme(draw, room - OFFSET)
    ends, counters = draw.uniform(3, 23), [oscillator(draw, batch) for _ in range(3)]
    return [Member(counter, 0, extreme(draw, 10 * US), rate - rate_of(counter, -AGO, 0), ends, extreme(draw, NOTICE))
            for counter in counters]


def fork(draw: random.Random, parent: Clock, born: float, batch: int = 0) -> list[Member]:
    """Each member only shifts its counter. The founder proposes slopes, which a member takes within a shock."""
    members = []
    for _ in range(3):
        counter = oscillator(draw, batch)
        slope = rate_of(parent, born - AGO, born) - rate_of(counter, born - AGO, born) + extreme(draw, SHOCK)
        members.append(Member(counter, born, parent(born) + extreme(draw, 30 * US), slope, born + 11,
                              extreme(draw, NOTICE)))
    return members


def sample(draw: random.Random, member: Member, own: Clock, t: float, width: float) -> Sample:
    low = member.ruler(t) - draw.choice([0, width])
    return Sample(round(own(t)), Bounds(int(low) - 2, int(low + width) + 2))


def bridges_hold(draw: random.Random, error_stated: bool = True) -> bool:
    """A far reader takes each new ruler's baseline from the charter, and from its own past in the parent."""
    parent, born, own = time_of(first_datum(draw, STEEPEST)), 4, oscillator(draw)
    then = born - AGO
    for member in fork(draw, parent, born):
        implied = (parent(then) - parent(born)) / (1 + member.slope)
        error = abs(member.ruler(then) - implied) if error_stated else 0
        doubt = draw.choice([10, 150]) * US
        middle = implied + extreme(draw, doubt)
        baseline = Sample(round(own(then)), Bounds(int(middle - error - doubt) - 2, int(middle + error + doubt) + 2))
        known = sample(draw, member, own, born + 1, 2 * doubt)
        for t in range(born + 1, then + 58):
            bounds = FREEDOM.across(known, baseline, int(own(t)), int(own(t)) + 1)
            if not bounds.earliest <= member.ruler(t) <= bounds.latest:
                return False
    return True


def forks_until_out_of_rating(draw: random.Random) -> int:
    """The rival, whose new member copies the old ruler's rate. A lying neighbour biases each copy by 1 ppm."""
    rate, forks = draw.uniform(-OFFSET, OFFSET), 0
    while abs(rate) <= OFFSET:
        rate, forks = rate + PPM + extreme(draw, SHOCK), forks + 1
    return forks


def band(draw: random.Random, members: list[Member], own: Clock, news: float) -> Callable[[float], tuple[float, float]]:
    """What a device beside the datum can prove of its time, from news of that instant."""
    seen = [(each, sample(draw, each, own, news, 20 * US), sample(draw, each, own, news - AGO, 60 * US))
            for each in members]

    def at(t: float) -> tuple[float, float]:
        reading = int(own(t))
        rulers = [(each, FREEDOM.across(known, baseline, reading, reading + 1)) for each, known, baseline in seen]
        return (min(each.line(ruler.earliest, -NOTICE) for each, ruler in rulers),
                max(each.line(ruler.latest, NOTICE) for each, ruler in rulers))
    return at


@dataclass(frozen=True)
class Rules:
    term: float = 12  # A lease counts for this long after its last backing, as its holders see it,
    term_awaited: float = 12  # and as the heir does.
    widening: float = 0  # The rival's lease then widens at this rate, where the chosen one lapses.
    reserve: float = 0  # What lines keep back from the steepest slope, for mesh time to follow that.
    measures_gap: bool = True


def close(draw: random.Random, rules: Rules, slews: bool = True) -> tuple[bool, int, float]:
    """News stops at 0, though the parent may live on. Gives whether one time line fits, when the votes came, and
    when the heir is exact."""
    steepest, batch = STEEPEST - rules.reserve, draw.choice([-1, 0, 0, 1])
    old = first_datum(draw, steepest if slews else 2 * OFFSET + NOTICE + 3 * SHOCK, batch * slews)
    parent = time_of(old)
    new = fork(draw, parent, 4, batch)
    if any(max(abs(each.slope), abs(each.slope + each.turn)) > steepest for each in old + new):
        return close(draw, rules, slews)
    heir, own, votes = time_of(new), oscillator(draw), draw.choice([8, 12, 16, 20])
    old_band, new_band = band(draw, old, own, 0), band(draw, new, own, votes)
    instants = [votes + n * STEP for n in range(int((LAST - votes) / STEP) + 1)]
    freed = votes if rules.widening else max(votes, CLOSED + rules.term_awaited)

    def leeway(t: float, term: float) -> float:
        """How far a lingering holder's interval reaches from the parent's time, short of holdover."""
        stale = max(t - CLOSED - term, 0) * SECOND
        return rules.widening * stale if rules.widening or not stale else inf

    def gap(t: float) -> float:
        (old_low, old_high), (new_low, new_high) = old_band(t), new_band(t)
        return max(new_high - old_low, old_high - new_low) if rules.measures_gap else 0

    def is_within_reach(t: float) -> bool:
        passed = own(t) - own(freed)
        (low, high), (new_low, new_high) = old_band(freed), new_band(t)
        reaches = high + passed * (1 - STEEPEST) <= new_low and new_high <= low + passed * (1 + STEEPEST)
        return t >= freed and (reaches or not rules.measures_gap) and gap(t) <= leeway(t, rules.term_awaited)

    def mesh(t: float) -> float:
        """Keeps to the parent's time for as long as it must, and then makes for the heir's."""
        if t <= freed:
            return parent(t)
        level, free = parent(freed) + (t - freed) * SECOND, (t - freed) * (STEEPEST + OFFSET) * SECOND
        near = leeway(t, rules.term_awaited)
        return min(max(heir(t), parent(t) - near, level - free), parent(t) + near, level + free)

    exact_from = max((t + STEP for t in instants if not is_within_reach(t)), default=freed)
    margin = max(gap(t) for t in instants if t <= exact_from)
    fits = all(abs(mesh(t) - parent(t)) <= leeway(t, rules.term) + 1 and  # Lingering holders,
               abs(mesh(t) - heir(t)) <= (0 if t >= exact_from else margin) + 1 and  # the heir's,
               min(parent(t), heir(t)) - 1 <= mesh(t) <= max(parent(t), heir(t)) + 1 and  # and pledges to both.
               abs(rate_of(mesh, t, t + STEP)) <= TIME_LINE for t in instants)
    return fits, votes, exact_from


def try_closings(draw: random.Random, name: str, rules: Rules, *broken: Rules) -> None:
    """The times are for a mine that is not slewing. One past `LAST` means that the heir was not exact by then."""
    runs = [close(draw, rules, slews=False) for _ in range(600)]
    assert all(fits for fits, _, _ in runs) and all(close(draw, rules)[0] for _ in range(600)), name
    for each in broken:
        assert not all(close(draw, each)[0] for _ in range(1000)), each
    for votes in sorted({votes for _, votes, _ in runs}):
        exact = sorted(when for _, came, when in runs if came == votes)
        print(f"{name}, votes at {votes} s: exact at {exact[0]} to {exact[-1]} s, median {statistics.median(exact)}")


def main() -> None:
    draw = random.Random(1)
    assert all(bridges_hold(draw) for _ in range(1000))
    assert not all(bridges_hold(draw, error_stated=False) for _ in range(1000))
    forks = sorted(forks_until_out_of_rating(draw) for _ in range(1000))
    print(f"a copied ruler leaves its rating after {forks[500]} forks, or {forks[100]} in one case of ten")

    lapses, widens = Rules(), Rules(term=8, term_awaited=8, widening=100 * PPM, reserve=100 * PPM)
    try_closings(draw, "lapsing", lapses, replace(lapses, measures_gap=False), replace(lapses, term_awaited=11))
    try_closings(draw, "widening", widens, replace(widens, reserve=0), replace(widens, measures_gap=False))


if __name__ == "__main__":
    main()
