"""What the releases before 0.5 made of keys and witnesses, and 0.5 of tries. It only words their bundles again.

They went by the dates of keys, and took any two holders for neighbours. What that leaves unproven gets a caution.
"""

import re
from collections.abc import Callable, Iterable

from .answer import Scales
from .civil import show_time
from .entry import Entry, Stamp
from .neighbours import Neighbours
from .receipts import Place, Receipt, signing_key
from .record import retired_before, too_early
from .roster import NEVER, Change, Key, Roster
from .survey import Survey
from .tries import Group, Scale, Tries
from .wire import Bounds


class AnyTwo(Survey):
    def live_keys(self, device: int) -> list[bytes]:
        return [key.public for key in self._newest.devices[device].keys]

    def is_pair(self, first: int, second: int) -> bool:
        return first != second

    def refutes(self, objectors: Iterable[int]) -> bool:
        return self.has_pair(each for each in objectors if self._newest.mesh_time_dates or not self.is_revoked(each))


def voided_places(audit: str) -> set[Place]:
    """The entries that an audit says a revocation reaches back to. They have no rows."""
    found = re.findall(r"^FAULT   damaged: (\d+)-([0-9a-f]{16})-(\d+)\b.*neither a seal nor its receipts", audit, re.M)
    return {Place(int(device), int(boot, 16), 0, int(seq)) for device, boot, seq in found}


def _seems_later(entry: Entry, revoked: Change) -> bool:
    return any(stamp.answer.interval.earliest >= (
        revoked.other.effective if stamp.era == revoked.other.era and revoked.other.effective != NEVER
        else max(1, revoked.effective))
        for stamp in entry.stamps if stamp.answer.interval and not stamp.answer.true_interval)


def key_caution(entry: Entry, key: Key, roster: Roster) -> str:
    number = entry.issuer.device
    dates = [date for stamp in entry.stamps
             if (date := stamp.answer.date if roster.mesh_time_dates else stamp.answer.true_interval)]
    early = too_early(key, number, min(date.latest for date in dates)) if dates else ""
    revoked = roster.devices[number].revoked
    if not revoked:
        return early or (retired_before(key, number, max(date.earliest for date in dates) + 1) if dates else "")
    words = f"device {number}'s key was revoked from {show_time(revoked.effective, 'UTC')}" + (
        "" if revoked.signed is None else f", by an update signed at {show_time(revoked.signed, 'UTC')}")
    if all(date.earliest < revoked.effective for date in dates):
        words += ("; whoever holds it could have backdated this, so rely on it only with a neighbour's receipt or an "
                  "archive from before then")
    else:
        words += "; that reaches back to this record" + (
            ", but a seal or its receipts place it before the update" if roster.mesh_time_dates
            else ", which stands only on a seal under an earlier roster, or on its receipts")
    hinted = not roster.mesh_time_dates and _seems_later(entry, revoked)
    return (early or words) + "; by the mine's clock, which may be far from UTC, it was made after then" * hinted


def misdated(receipt: Receipt, roster: Roster, entries: Iterable[Entry]) -> str:
    """Why a soundly signed receipt for those entries was set aside, if it was."""
    holder, key = receipt.said.holder, signing_key(receipt, roster)
    by_mesh_time = roster.mesh_time_dates or any(stamp.answer.anchored for each in entries for stamp in each.stamps)
    date = receipt.said.truth or (receipt.said.held if by_mesh_time else None)
    if not key or not date:
        return ""
    if not key.ended or date.earliest < max(key.ended.effective, key.ended.signed or 0):
        return too_early(key, holder, date.latest)
    return (f"it is dated after {show_time(key.ended.effective, 'UTC')}, when the key of device {holder} that "
            f"signed it was {'revoked' if roster.devices[holder].revoked else 'retired'}")


def span(neighbours: Neighbours) -> Scales:
    within = neighbours.most_backdated()
    if within is None or not neighbours.vouched:
        return None, None, None
    mesh, group, truth = (Bounds(said.earliest, stated.latest + within).unless_reversed() if stated and said else None
                          for stated, said in zip(neighbours.stated, neighbours.bounds()))
    return mesh, group, truth


def choose_try(tries: Group, nearest: Callable[[int, int, int, Scale], Stamp | None]) -> Tries:
    """As in version 4 of a bundle, which held one start's mesh time against another's true time."""
    captured = {name: each.captured for name, each in tries.items() if each.captured and each.stamp.earlier_capture}
    starts = {each: captured.get(each, each.boot) for each in tries}
    stamps = {each: nearest(each.device, starts[each], 0, _any_date) for each in tries}
    dates = {each: sum(_any_date(stamp) or ()) // 2 for each, stamp in stamps.items() if stamp}
    first = min(tries, key=lambda each: (each not in dates, dates.get(each, 0), each in captured, each))
    others = sorted(tries.keys() - {first})
    unplaced = [each for each in others if starts[each] != starts[first] and each not in dates]
    return Tries(first, others, f"its try {unplaced[-1]!s} has no time, and may have come first" if unplaced else "")


def _any_date(stamp: Stamp) -> Bounds | None:
    return stamp.answer.interval or stamp.answer.true_interval
