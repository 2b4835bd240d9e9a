"""Holds a stamp against what neighbours signed: "Its receipts" in docs/formats-verdicts.md."""

from collections.abc import Iterable, Sequence
from dataclasses import dataclass, field
from functools import cached_property
from itertools import combinations

from .answer import Scales
from .carry import up
from .entry import Stamp
from .receipts import Testimony
from .survey import Survey
from .wire import SECOND, Bounds

FURTHEST_READING = 1000 * SECOND
USUAL_AGE = 5 * SECOND
LATE_KEY, RECEIPT, RELIED_ON = range(3)


def at_stamp(said: Testimony, stamps: Sequence[Stamp], stamp: Stamp) -> Testimony:
    """What the holder's word on the entry's first stamp says of this one."""
    step = stamp.counter - stamps[0].counter
    held = said.held if said.era == stamp.era else None
    if min(stamp.counter, stamps[0].counter) < 0 or abs(step) > FURTHEST_READING or stamp.earlier_capture:
        return Testimony(said.holder, held)
    carry = step + step * said.gain // 10**6

    def carried(bounds: Bounds | None, applies: object) -> Bounds | None:
        return Bounds(bounds.earliest + carry, bounds.latest + carry) if bounds and applies else None

    group = next((each.answer.group for each in stamps if each.answer.group_interval), None)
    age = None if said.age is None else said.age - step + up(abs(said.age) + abs(step), 1000)
    return Testimony(said.holder, held, carried(said.mesh, said.era == stamp.era),
                     carried(said.group, stamp.answer.group_interval and stamp.answer.group == group),
                     carried(said.truth, True), age)


@dataclass
class Neighbours:
    """Hears every witness first, and then gives its findings."""

    issuer: int
    stated: Scales
    survey: Survey
    holders: set[int] = field(default_factory=set)
    ended: set[int] = field(default_factory=set)  # Holders whose keys had ended before the stamp's date.
    _counted: list[Testimony] = field(default_factory=list)
    _objections: set[tuple[int, int]] = field(default_factory=set)

    def _beside(self, said: Scales) -> list[tuple[Bounds, Bounds]]:
        return [(stated, theirs) for stated, theirs in zip(self.stated, said) if stated and theirs]

    def hear_objection(self, witness: int, weight: int) -> None:
        self._objections.add((witness, weight))

    def hear_claim(self, witness: int, said: Scales, weight: int = RELIED_ON) -> None:
        if any(ours.latest < theirs.earliest or theirs.latest < ours.earliest for ours, theirs in self._beside(said)):
            self.hear_objection(witness, weight)

    def hear(self, said: Testimony, weight: int) -> None:
        self.holders.add(said.holder)
        self._counted += [said] * (weight == RECEIPT)
        self.hear_claim(said.holder, (said.mesh, said.group, said.truth), weight)
        too_soon = said.held and self.stated[0] and said.held.latest < self.stated[0].earliest
        if too_soon or (said.age or 0) < 0:
            self.hear_objection(said.holder, weight)

    def _objectors(self, least: int) -> set[int]:
        return {witness for witness, weight in self._objections if weight >= least}

    @cached_property
    def vouching(self) -> set[int]:
        scales = sum(stated is not None for stated in self.stated)
        spoke = {said.holder for said in self._counted
                 if 0 < scales == len(self._beside((said.mesh, said.group, said.truth)))}
        return spoke - self._objectors(LATE_KEY)

    def _may_vouch(self, one: int, other: int) -> bool:
        return not {one, other} <= self.ended and self.survey.is_pair(one, other)

    @cached_property
    def vouched(self) -> bool:
        return any(self._may_vouch(*two) for two in combinations(self.vouching, 2))

    @cached_property
    def refuted(self) -> bool:
        return len(self._objectors(RELIED_ON)) > 1 or self.survey.refutes(self._objectors(RECEIPT))

    @cached_property
    def contradicting(self) -> set[int]:
        """Less those from far away, if a neighbour shows that the issuer is still where it was surveyed."""
        return {witness for witness in self._objectors(LATE_KEY)
                if self.refuted or not self.survey.are_apart(self.issuer, witness)
                or not any(self.survey.is_pair(self.issuer, each) for each in self.vouching)}

    def _ceiling(self, said: Iterable[tuple[int, int]]) -> int | None:
        """Of (witness, value) pairs, the least that two allow. If no pair vouches, any two will do, or the only one."""
        least = dict(sorted(said, reverse=True))
        if len(least) == 1 and not self.vouched:
            return min(least.values())
        return min((max(least[one], least[other]) for one, other in combinations(least, 2)
                    if not self.vouched or self._may_vouch(one, other)), default=None)

    def _bounds(self, scale: str) -> Bounds | None:
        said = [(each, bounds) for each in self._counted if (bounds := getattr(each, scale))]
        negated = self._ceiling((each.holder, -bounds.earliest) for each, bounds in said)
        ends = [(each.holder, each.held.latest if each.held and scale == "mesh"
                 else None if each.age is None else min(bounds.latest + each.age, 2**63 - 1)) for each, bounds in said]
        latest = self._ceiling((holder, end) for holder, end in ends if end is not None)
        return Bounds(-negated, latest) if negated is not None and latest is not None and -negated <= latest else None

    def bounds(self) -> Scales:
        """On each scale, from the counter reading until they had the record."""
        return self._bounds("mesh"), self._bounds("group"), self._bounds("truth")

    def existed_by(self) -> int | None:
        return self._ceiling((said.holder, said.held.latest) for said in self._counted if said.held)

    def _overruns(self, said: Testimony) -> list[int]:
        overruns = [theirs.latest - ours.latest for ours, theirs in self._beside((said.held, None, None))]
        if said.age is not None:
            pairs = self._beside((None, said.group, said.truth))
            overruns += [theirs.latest + said.age - ours.latest for ours, theirs in pairs]
        return overruns

    def most_backdated(self) -> int | None:
        return self._ceiling((said.holder, min(max(0, *overruns), 2**63 - 1))
                             for said in self._counted if (overruns := self._overruns(said)))
