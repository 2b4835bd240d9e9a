"""What a consumer of a mirror's events is owed: each archived stamp, once, as its client got it."""
import hashlib
from collections import Counter
from collections.abc import Iterator

from audit import as_printed
from history import Breach, History, Ordered
from host import stated
from protocol import digest_of
from record_promises import covered, unrecovered
from rows import SECOND, Streamed
from service_promises import TIGHT_WITHIN, troubles

CATCHES_UP_WITHIN = 30 * SECOND
LAST_MOMENTS = 2 * SECOND


def owed_until(history: History, allowed: int) -> int:
    """Whatever was on its way before this has had `allowed` with no fault, before the run ended."""
    until = history.end - allowed
    spans = [(fault.since, fault.until) for fault in troubles(history)] + history.cables_cut
    for since, ended in sorted(spans, reverse=True):
        if ended > until:
            until = min(until, since - allowed)
    return until


def owed(history: History) -> list[Ordered]:
    """A gateway that is destroyed cannot serve what it archived in its last moments."""
    pace = max(history.starts[0].speed, 1)
    until = owed_until(history, int(CATCHES_UP_WITHIN * pace))
    return [stamp for stamp in history.ordered if stamp.archived is not None and stamp.archived < until
            and not any(0 <= lost - stamp.archived < LAST_MOMENTS * pace for lost in history.gateways_lost)]


def is_as_ordered(event: Streamed, stamp: Ordered) -> bool:
    """An alarm carries what its digest is of. Past its device's ration it is no longer urgent."""
    carried = hashlib.sha256(bytes.fromhex(event.data)).hexdigest() == event.digest
    return ((event.name, event.stated) == (f"lab-{stamp.device}", stamp.stated)
            and (carried if stamp.urgent else not event.data and not event.urgent))


def lab_stamps_arrive(history: History) -> Iterator[Breach]:
    for stamp in owed(history):
        if stamp.id not in history.first_streamed:
            yield Breach(4, "not_streamed", str(stamp))
    for stamp in history.ordered:
        event = history.first_streamed.get(stamp.id)
        if event and not is_as_ordered(event, stamp):
            yield Breach(4, "streamed_altered", f"{stamp} then {event}")


def client_stamps_arrive(history: History) -> Iterator[Breach]:
    until = owed_until(history, TIGHT_WITHIN)
    labels = {event.label for event in history.streamed}
    gone = {stamp.id for stamp in unrecovered(history)}
    for stamp in covered(history):
        event = history.first_streamed.get(stamp.id)
        if event is None:
            if stamp.at < until and stamp.key not in labels and stamp.id not in gone:
                yield Breach(4, "not_archived", str(stamp))
        elif (event.label, event.digest, event.data, event.stated) != (
                stamp.key, digest_of(stamp.key).hex(), "", stated(as_printed(stamp))):
            yield Breach(4, "streamed_altered", f"{stamp} then {event}")


def breaches(history: History) -> Iterator[Breach]:
    if not history.mirrored:
        return
    for broke in history.breaks:
        yield Breach(4, "stream_broke", str(broke))
    for name, count in Counter(event.label or event.id for event in history.streamed).items():
        if count > 1:
            yield Breach(4, "streamed_twice", f"{name} came {count} times")
    yield from lab_stamps_arrive(history)
    yield from client_stamps_arrive(history)
