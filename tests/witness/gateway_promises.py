"""What gateways add: records reach the surface, and the surface knows who is silent."""
from collections.abc import Iterator

from history import STOPS, Breach, History
from record_promises import covered, unrecovered
from rows import SECOND
from service_promises import TIGHT_WITHIN, troubles

SILENT_AFTER = 95 * SECOND
REPORT_ROUND = 40 * SECOND  # A report may be on its way for this long.


def records_arrive(history: History) -> Iterator[Breach]:
    """Owed for a stamp that still exists, once the mine has since had 120 s of calm."""
    gone = {stamp.id for stamp in unrecovered(history)}
    end = max((row.until for row in history.surveys), default=0)
    if history.listed and max(fault.until for fault in troubles(history)) + TIGHT_WITHIN <= end:
        for stamp in covered(history):
            if stamp.at + TIGHT_WITHIN <= end and stamp.id not in history.archived and stamp.id not in gone:
                yield Breach(4, "not_archived", str(stamp))


def health_is_true(history: History) -> Iterator[Breach]:
    for view in history.surveys:
        silent = {history.device_of.get(number) for number in view.silent}
        # A gateway with no cable cannot tell the dead from those that report elsewhere, and must say so.
        blind = any(view.device in cut.devices and cut.since <= view.until and view.since <= cut.until + REPORT_ROUND
                    for cut in history.uncabled)
        unwell = silent | {history.device_of.get(number) for number in view.unknown if blind}
        for fault in history.faults:
            if (fault.kind in STOPS and fault.since + SILENT_AFTER + REPORT_ROUND < view.since
                    and view.until < fault.until and not fault.devices <= unwell):
                yield Breach(7, "dead_shown_well", f"{fault} and {view}")
        silent -= {device for device in silent if device is not None and history.lied(device, view.since, view.until)}
        if silent and all(view.until < fault.since or view.since >= fault.until + TIGHT_WITHIN
                          for fault in troubles(history)):
            yield Breach(7, "well_shown_silent", str(view))


def breaches(history: History) -> Iterator[Breach]:
    yield from records_arrive(history)
    yield from health_is_true(history)
