"""Checks a history against every promise, and counts what was checked."""
from collections import Counter
from typing import Any

import copy_promises
import forecast_promises
import gateway_promises
import record_promises
import service_promises
import stream_promises
import time_promises
from audit import VERIFIED
from history import BACK_WITHIN, KINDS, LOST_DISKS, OUTAGES, Breach, History
from rows import SECOND, STATUSES, Asked, Told
from service_promises import (half_width_us, in_calm, in_lasting_cuts, mended, owed_mine_wide, percentile,
                              time_to_flag)

SHOWN = 5


def breaches(history: History, readings: list[Told]) -> list[Breach]:
    return [*time_promises.breaches(readings), *record_promises.breaches(history),
            *copy_promises.breaches(history), *gateway_promises.breaches(history), *stream_promises.breaches(history),
            *forecast_promises.breaches(history, readings), *service_promises.breaches(history, readings)]


def spread(values: list[float]) -> dict[str, Any]:
    ranks = {name: percentile(values, share) for name, share in (("p50", 0.5), ("p99", 0.99), ("max", 1))}
    return {"count": len(values), **{name: "inf" if value == float("inf") else value for name, value in ranks.items()}}


def circumstance(history: History, ask: Asked, until: int) -> str:
    """What was wrong with the stamp's own device, or else anywhere in the mine, while it waited."""
    for kind in (*OUTAGES, *KINDS):
        if history.struck([kind], ask.device, ask.at, until, BACK_WITHIN if kind in OUTAGES else 0):
            return f"own {kind}"
    if any(fault.kind in KINDS and fault.since <= until and ask.at <= fault.until for fault in history.faults):
        return "fault elsewhere"
    return "no fault"


def waits(history: History) -> dict[str, Any]:
    """A stamp that was never issued counts as infinitely slow."""
    classes: dict[str, list[tuple[float, int]]] = {}
    ended = {failure.key: failure.at for failure in history.failures[::-1]}
    for key, ask in history.asks.items():
        first = history.replies[key][0] if key in history.replies else None
        name = circumstance(history, ask, first.at if first else ended.get(key, ask.at + SECOND))
        classes.setdefault(name + (", burst" if ask.burst else ""), []).append(
            ((first.at - ask.at) / 1e6, first.copies) if first else (float("inf"), 0))
    return {name: {**spread([wait for wait, _ in stamps]), "not_issued": sum(copies == 0 for _, copies in stamps),
                   "three_copies": sum(copies >= record_promises.FULL_COPIES for _, copies in stamps)}
            for name, stamps in sorted(classes.items())}


def stream(history: History) -> dict[str, Any]:
    """Delays are of the scenario's own stamps. An alarm that never came counts as infinitely slow."""
    came = history.first_streamed
    return {"events": len(history.streamed),
            "owed": len(stream_promises.owed(history)),
            "of_clients": sum(stamp.id in came for stamp in history.stamps),
            "of_the_scenario": sum(stamp.id in came for stamp in history.ordered),
            "archive_to_consumer_ms": spread([(came[stamp.id].at - stamp.archived) / 1e6 for stamp in history.ordered
                                              if stamp.archived and stamp.id in came]),
            "alarm_to_consumer_ms": spread([(came[stamp.id].at - stamp.at) / 1e6 if stamp.id in came else float("inf")
                                            for stamp in history.ordered
                                            if stamp.urgent and stamp.at < history.end - 120 * SECOND])}


def report(history: History) -> dict[str, Any]:
    readings = history.readings()
    found = breaches(history, readings)
    kinds = Counter(f"{breach.promise} {breach.kind}" for breach in found)
    calm = in_calm(history, readings)
    return {
        "version": 2,
        "broken": dict(kinds),
        "records_not_checked": len(record_promises.unchecked(history)),
        "hosts": len({start.host for start in history.starts}),
        "devices": len({row.device for row in history.answers}),
        "seconds": (max(row.until for row in readings) - history.starts[0].zero) // SECOND,
        "faults": dict(Counter(fault.kind for fault in history.faults)),
        "answers": dict(Counter(STATUSES[row.answer.status] for row in history.answers)),
        "exact_answers": len(history.exact),
        "calm_readings": dict(Counter(STATUSES[row.answer.status] for row in mended(history, readings))),
        "anchored": sum(row.answer.anchored for row in history.answers),
        "silences": len(history.silences),
        "boots": len({(row.device, row.answer.boot) for row in readings}),
        "bracket_us": spread([(row.until - row.since) / 1000 for row in history.answers]),
        "stamps_asked": len(history.asks),
        "stamps_issued": len(history.stamps),
        "stamps_repeated": sum(len(replies) - 1 for replies in history.replies.values()),
        "records_verified": sum(any(row.verdict == VERIFIED for row in history.fetches[stamp.id])
                                for stamp in history.stamps),
        "stamps_in_doubt": len({doubt.key for doubt in history.doubts}),
        "copies_fetched": sum(bool(row.sha) and row.device != stamp.device
                              for stamp in history.stamps for row in history.fetches[stamp.id]),
        "events_collected": sum(not row.at_surface for row in history.listed),
        "events_at_surface": sum(row.at_surface for row in history.listed),
        "assurances": sum(row.lasts > 0 for row in history.assurances),
        "views_with_silent_devices": sum(bool(row.silent) for row in history.surveys),
        "eras": len({row.answer.era for row in readings}),
        "records_of_lost_disks": sum(history.struck(LOST_DISKS, stamp.device, stamp.at, 2 * stamp.at)
                                     for stamp in history.stamps),
        "records_lost": sum(stamp.id in history.sought for stamp in record_promises.unrecovered(history)),
        "refusals": dict(Counter(failure.error[:70] for failure in history.failures).most_common(SHOWN)),
        "flagged_after_ns": [time_to_flag(history, lie) for lie in history.faults if lie.kind == "lie"],
        "calm_half_width_us": spread([half_width_us(row.answer.interval) for row in owed_mine_wide(history, readings)]),
        "split_group_half_width_us": spread([half_width_us(row.answer.group_interval)
                                             for row in in_lasting_cuts(history, readings)]),
        "calm_group_half_width_us": spread([half_width_us(row.answer.group_interval) for row in calm]),
        "wait_ms": waits(history),
        **({"stream": stream(history)} if history.mirrored else {}),
        "evidence": {kind: [breach.evidence for breach in found if f"{breach.promise} {breach.kind}" == kind][:SHOWN]
                     for kind in kinds},
    }
