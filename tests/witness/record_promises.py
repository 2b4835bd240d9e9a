"""Promise 4, retry keys, and promise 7's rule that stamping never stops."""
from collections import defaultdict
from collections.abc import Iterator
from typing import Union

from audit import VERIFIED
from history import BACK_WITHIN, LOST_DISKS, NEVER, OUTAGES, STOPS, Breach, Fault, History
from rows import SECOND, UNANSWERED, Asked, Doubted, Issued

FULL_COPIES = 3
RESTORED_WITHIN = 30 * SECOND


def covered(history: History) -> list[Issued]:
    return [stamp for stamp in history.stamps if not history.lied(stamp.device, history.bracket(stamp)[0], stamp.at)]


def may_lack(history: History, device: int, stamp: Issued, at: int) -> bool:
    """A device may have lost the record with its disk. A full disk may erase it once it is archived."""
    kinds = [*LOST_DISKS, "full"] if stamp.id in history.archived else LOST_DISKS
    return history.struck(kinds, device, history.asks[stamp.key].at, at)


def unrecovered(history: History) -> list[Issued]:
    """Stamps that no audit has found, with any verdict."""
    return [stamp for stamp in covered(history) if not any(row.verdict for row in history.fetches[stamp.id])]


def missed(history: History) -> list[Issued]:
    """Those of them that had to survive."""
    return [stamp for stamp in unrecovered(history)
            if stamp.copies >= FULL_COPIES or not history.struck(LOST_DISKS, stamp.device, stamp.at, NEVER)]


def unchecked(history: History) -> list[Issued]:
    """No audit has looked for these, so they are called neither lost nor kept."""
    return [stamp for stamp in missed(history) if stamp.id not in history.sought]


def kept(history: History) -> Iterator[Breach]:
    for stamp in missed(history):
        if stamp.id in history.sought:
            yield Breach(4, "lost", str(stamp))
    for stamp in covered(history):
        for row in history.fetches[stamp.id]:
            if row.sha not in ("", stamp.sha):
                yield Breach(4, "changed", f"{stamp} then {row}")
            if row.verdict not in ("", VERIFIED):
                yield Breach(4, "not_verified", f"{stamp} then {row}")
            if not row.sha and row.device == stamp.device and not may_lack(history, row.device, stamp, row.at):
                yield Breach(4, "forgotten", f"{stamp} then {row}")


def ever_heard(history: History) -> dict[int, set[int]]:
    """Without the lab's layout, two devices are in range if either has ever listed the other."""
    found: dict[int, set[int]] = defaultdict(set)
    for row in history.watches:
        for other in (history.device_of[number] for number in row.heard if number in history.device_of):
            found[row.device].add(other)
            found[other].add(row.device)
    return found


def holders_may_be_away(history: History, ask: Asked, by: int) -> bool:
    """Whether the device lost its disk, and a fault nearby came before it could have fetched its stamps back."""
    def is_near(fault: Fault) -> bool:
        in_range = history.in_range or ever_heard(history)
        return ask.device in history.vehicles or bool(fault.devices & {ask.device, *in_range.get(ask.device, ())})

    return any(other is not loss and other.since <= min(by, loss.until + RESTORED_WITHIN) and loss.since <= other.until
               and is_near(other)
               for loss in history.faults
               if loss.kind in LOST_DISKS and ask.device in loss.devices and ask.at <= loss.until and loss.since <= by
               for other in history.faults)


def may_be_tried_again(history: History, first: Union[Issued, Doubted], by: int) -> bool:
    """Only a try that is neither on the disk nor with a neighbour in reach. `kept` judges whether it might be lost."""
    ask = history.asks[first.key]
    unwritten = (isinstance(first, Doubted) and history.struck(["full"], first.device, ask.at, first.at)
                 and history.struck(STOPS, first.device, first.at, by))
    is_left = any(row.sha for row in history.fetches[first.id]) or any(first.id in row.tries for row in history.listed)
    if is_left:
        return unwritten or holders_may_be_away(history, ask, by)
    return unwritten or history.struck(LOST_DISKS, first.device, ask.at, by)


def is_as_asked(history: History, stamp: Issued) -> bool:
    """A capture is stamped at its own reading, or after a restart with no reading and no time."""
    ask, answer = history.asks[stamp.key], stamp.answer
    if not ask.captured or ask.captured[1] == answer.boot:
        return not ask.captured or ask.captured[0] == answer.counter
    return (excused(history, ask, stamp.at) and (answer.counter, answer.boot) == (0, 0)
            and (answer.time, answer.interval, answer.group_interval, answer.true_interval) == (None,) * 4)


def one_stamp_for_each_key(history: History) -> Iterator[Breach]:
    keys: dict[str, str] = {}
    for stamp in history.stamps:
        if keys.setdefault(stamp.id, stamp.key) != stamp.key:
            yield Breach(4, "id_twice", f"{keys[stamp.id]} and {stamp}")
        if stamp.copies < 1 or not is_as_asked(history, stamp):
            yield Breach(4, "not_as_asked", f"{history.asks[stamp.key]} gave {stamp}")
    for replies in history.replies.values():
        for first, again in zip(replies, replies[1:]):
            if again.id == first.id and (again.sha, again.answer) != (first.sha, first.answer):
                yield Breach(4, "changed", f"{first} then {again}")
            if again.id != first.id and not may_be_tried_again(history, first, again.at):
                yield Breach(4, "stamped_twice", f"{first} then {again}")


def doubts_are_settled(history: History) -> Iterator[Breach]:
    """The id of a stamp in doubt is the one that its key gets, and a key that has a stamp is never refused."""
    for doubt in history.doubts:
        for reply in history.replies.get(doubt.key, [])[:1]:
            if doubt.id not in ("", reply.id) and not may_be_tried_again(history, doubt, reply.at):
                yield Breach(4, "stamped_twice", f"{doubt} then {reply}")
    for failure in history.failures:
        for reply in history.replies.get(failure.key, [])[:1]:
            if (reply.at < failure.at and failure.error != UNANSWERED
                    and not may_lack(history, failure.device, reply, failure.at)):
                yield Breach(4, "retry_refused", f"{reply} then {failure}")


def excused(history: History, ask: Asked, until: int) -> bool:
    """A new era is a restart, so it ends the captures of earlier eras."""
    since = ask.captured[2] if ask.captured else ask.at
    return (history.struck(OUTAGES, ask.device, since, until, BACK_WITHIN)
            or history.lied(ask.device, since, until)
            or (ask.captured is not None and history.era_of_boot.get(ask.captured[1], 0) < history.eras_by(until)))


def stamping_goes_on(history: History) -> Iterator[Breach]:
    for failure in history.failures:
        if not excused(history, history.asks[failure.key], failure.at):
            yield Breach(7, "not_issued", f"{history.asks[failure.key]} gave {failure}")
    failed = {failure.key for failure in history.failures}
    for key, ask in history.asks.items():
        if key not in history.replies and key not in failed and not excused(history, ask, NEVER):
            yield Breach(7, "not_issued", f"{ask} had no outcome")


def breaches(history: History) -> Iterator[Breach]:
    for check in (kept, one_stamp_for_each_key, doubts_are_settled, stamping_goes_on):
        yield from check(history)
