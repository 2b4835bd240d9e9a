"""Promise 4's copies: a stamp has as many as it can, each has a receipt, and each receipt tells the truth."""
from collections import Counter, defaultdict
from collections.abc import Iterator

from history import BACK_WITHIN, CUTS, LIES, LOST_DISKS, NEVER, OUTAGES, Breach, History
from record_promises import FULL_COPIES, covered, ever_heard, holders_may_be_away, may_lack
from rows import UNANSWERED, Issued


def sound_in_reach(history: History, stamp: Issued, neighbours: set[int]) -> int:
    """Counts from the faults that were injected, not from whom the issuer says that it heard then."""
    since = history.asks[stamp.key].at
    cuts = [fault.devices for fault in history.faults
            if fault.kind in CUTS and fault.since <= stamp.at and since <= fault.until + BACK_WITHIN]
    return sum(not history.struck(OUTAGES, other, since, stamp.at, BACK_WITHIN)
               and not history.lied(other, since, stamp.at)
               and all((other in side) == (stamp.device in side) for side in cuts) for other in neighbours)


def enough_copies(history: History) -> Iterator[Breach]:
    """A vehicle may be beside any fixed device, so it is held to the worst placed."""
    in_range = history.in_range or ever_heard(history)
    for stamp in covered(history):
        places = in_range.values() if stamp.device in history.vehicles else [in_range.get(stamp.device, set())]
        if stamp.copies < FULL_COPIES and all(sound_in_reach(history, stamp, near) >= FULL_COPIES - 1
                                              for near in places):
            yield Breach(4, "few_copies", str(stamp))


def receipts_hold(history: History) -> Iterator[Breach]:
    for stamp in covered(history):
        if not (vouched := history.vouched.get(stamp.id)):
            continue
        since, until = history.bracket(stamp)
        sound = {number: device for number in vouched.holders
                 if not history.lied(device := history.device_of.get(number, -1), since, stamp.at)}
        if len(set(vouched.holders)) < stamp.copies - 1:
            yield Breach(4, "receipt_missing", f"{stamp} with {vouched}")
        if sound.keys() & set(vouched.contradicting):
            yield Breach(6, "contradicted", f"{stamp} with {vouched}")
        if sound and (true := vouched.true_interval) and (true[0] > until or true[1] < since):
            yield Breach(2, "vouched_wrongly", f"{stamp} with {vouched}")
        for row in history.fetches[stamp.id]:
            if not row.sha and row.device in sound.values() and not may_lack(history, row.device, stamp, row.at):
                yield Breach(4, "copy_missing", f"{stamp} then {row}")


def the_disks_agree(history: History) -> Iterator[Breach]:
    """Looks in the timelines for what no client was told of."""
    ids: dict[str, set[str]] = defaultdict(set)
    for row in history.listed:
        ids[row.label].update(row.tries)
    events = Counter((row.label, row.at_surface, row.timeline) for row in history.listed)
    twice = {label for (label, *_), rows in events.items() if rows > 1}
    named = {stamp.id for stamp in history.stamps} | {doubt.id for doubt in history.doubts}
    for key, ask in history.asks.items():
        if key in twice:
            yield Breach(4, "listed_twice", f"{ask} has rows for {sorted(ids[key])}")
        if len(ids[key]) > 1 and ids[key] - named and not holders_may_be_away(history, ask, NEVER):
            yield Breach(4, "stamped_twice", f"{ask} is listed as {sorted(ids[key])}")
    for stamp in covered(history):
        if history.listed and stamp.id not in ids[stamp.key] and any(row.sha for row in history.fetches[stamp.id]):
            yield Breach(4, "not_listed", f"{stamp} is in no timeline")
    for failure in history.failures:
        if (ids[failure.key] and failure.key not in history.replies and failure.error != UNANSWERED
                and not history.struck(LOST_DISKS, failure.device, history.asks[failure.key].at, failure.at)):
            yield Breach(4, "refused_but_logged", f"{failure} is listed as {sorted(ids[failure.key])}")


def doubts_have_a_cause(history: History) -> Iterator[Breach]:
    doubted = {row.id for row in history.listed if row.in_doubt}
    for stamp in covered(history):
        if stamp.id in doubted and not history.struck(LIES, stamp.device, 0, NEVER):
            yield Breach(6, "wrongly_doubted", str(stamp))


def breaches(history: History) -> Iterator[Breach]:
    for check in (enough_copies, receipts_hold, the_disks_agree, doubts_have_a_cause):
        yield from check(history)
