"""Holds a stamp against what neighbours signed: "Holding a stamp against its receipts" in docs/formats-records.md."""

from collections.abc import Iterable, Sequence
from dataclasses import dataclass, field

from .answer import Scales
from .carry import up
from .entry import Stamp
from .receipts import Testimony
from .wire import SECOND, Bounds

FURTHEST_READING = 1000 * SECOND
USUAL_AGE = 5 * SECOND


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


def _second_least(said: Iterable[tuple[int, int]]) -> int | None:
    """Of (witness, value) pairs, counting each witness once. With only one, its value."""
    values = sorted(dict(sorted(said, reverse=True)).values())
    return values[:2][-1] if values else None


@dataclass
class Neighbours:
    stated: Scales
    heard: list[Testimony] = field(default_factory=list)
    contradicting: set[int] = field(default_factory=set)

    def _pairs(self, said: Scales) -> list[tuple[Bounds, Bounds]]:
        return [(stated, theirs) for stated, theirs in zip(self.stated, said) if stated and theirs]

    def hear_claim(self, witness: int, said: Scales) -> None:
        if any(ours.latest < theirs.earliest or theirs.latest < ours.earliest for ours, theirs in self._pairs(said)):
            self.contradicting.add(witness)

    def hear(self, said: Testimony) -> None:
        self.heard.append(said)
        self.hear_claim(said.holder, (said.mesh, said.group, said.truth))
        too_soon = said.held and self.stated[0] and said.held.latest < self.stated[0].earliest
        if too_soon or (said.age or 0) < 0:
            self.contradicting.add(said.holder)

    def holders(self) -> set[int]:
        return {said.holder for said in self.heard}

    def vouching(self) -> set[int]:
        scales = sum(stated is not None for stated in self.stated)
        spoke = {said.holder for said in self.heard
                 if 0 < scales == len(self._pairs((said.mesh, said.group, said.truth)))}
        return spoke - self.contradicting

    def bounds(self, scale: str) -> Bounds | None:
        """`scale` is "mesh", "group" or "truth"."""
        said = [(each.holder, bounds) for each in self.heard if (bounds := getattr(each, scale))]
        negated = _second_least((holder, -bounds.earliest) for holder, bounds in said)
        latest = _second_least((holder, bounds.latest) for holder, bounds in said)
        return Bounds(-negated, latest) if negated is not None and latest is not None and -negated <= latest else None

    def existed_by(self) -> int | None:
        return _second_least((said.holder, said.held.latest) for said in self.heard if said.held)

    def _overruns(self, said: Testimony) -> list[int]:
        overruns = [theirs.latest - ours.latest for ours, theirs in self._pairs((said.held, None, None))]
        if said.age is not None:
            pairs = self._pairs((None, said.group, said.truth))
            overruns += [theirs.latest + said.age - ours.latest for ours, theirs in pairs]
        return overruns

    def span(self) -> Scales:
        """On each scale, from the counter reading until they had the record. It takes two that signed for both."""
        within = self.most_backdated()
        dating = {said.holder for said in self.heard if self._overruns(said)}
        if within is None or min(len(dating), len(self.vouching())) < 2:
            return None, None, None
        mesh, group, truth = (Bounds(vouched.earliest, stated.latest + within).unless_reversed()
                              if stated and (vouched := self.bounds(scale)) else None
                              for stated, scale in zip(self.stated, ("mesh", "group", "truth")))
        return mesh, group, truth

    def most_backdated(self) -> int | None:
        return _second_least((said.holder, min(max(0, *overruns), 2**63 - 1))
                             for said in self.heard if (overruns := self._overruns(said)))
