"""Holds what was seen against the promises. Each check says what is broken wherever in its bracket an event fell."""

from base64 import b64decode, b64encode
from collections import Counter
from collections.abc import Iterator
from hashlib import sha256

import control_room_verdicts
import copy_verdicts
import mending_verdicts
import time_promises
from clients import tries_in
from copy_verdicts import ARCHIVED_WITHIN, BACK_WITHIN, CLEAR_WITHIN
from history import Breach
from host import edges_in
from impostors import capped, late_stamp
from plan import KINDS, LOST_DISKS, OUTAGES, RESTARTS
from rows import SECOND, SURFACE, TICK, Told
from seen import Event, Failure, Issue, Printed, Seen

TRAILS_WITHIN = 60 * SECOND
NOT_LOGGED = ("Refused", "Unreachable", "BadInput")


def told_by(event: Event, issue: Issue) -> Told:
    """A negative counter is of an instant before its start, so its `time` is no reading of that start's clock."""
    (since, until), answer = event.captured or (event.asked, issue.at), issue.answer
    return Told(event.device, since, until, answer._replace(boot=since) if answer.counter < 0 else answer)


def the_time(seen: Seen) -> Iterator[Breach]:
    stamped = [told_by(*stamp) for stamp in seen.stamps()]
    yield from time_promises.breaches([row for row in (*seen.answers, *stamped) if row.answer.boot])
    for told, target, late in seen.wakeups:
        if (told.answer.time or 0) < target or told.answer.anchored and time_promises.misses_true_time(
                told, (target + late[0], target + late[1])):
            yield Breach(5, "false_wakeup", f"for {target}, late by {late}: {told}")


def met_a_new_era(seen: Seen, event: Event, failure: Failure) -> bool:
    """The storm knows of that restart only once the device answers again, which on a busy host is much later."""
    return "restarted for a new era" in failure.message and seen.under(["era"], [event.device], failure.at, seen.end)


def service(seen: Seen) -> Iterator[Breach]:
    yield from (Breach(7, "mishap", mishap) for mishap in seen.mishaps)
    yield from (Breach(6, "false_flag", f"by device {device}: {flag}") for device, flag in seen.flagging)
    for event in seen.events:
        near = seen.plan.around(event.device, seen.plan.reach)
        for failure in event.failures:
            since = event.bracket()[0] - BACK_WITHIN
            if not (seen.under((*OUTAGES, "free"), [event.device], since, failure.at)
                    or met_a_new_era(seen, event, failure)
                    or failure.kind == "InDoubt" and seen.under(KINDS, near, since, failure.at)):
                breach = Breach(7, "not_issued", str(event))
                yield late_stamp(seen, event, failure.at, breach) if failure.kind == "InDoubt" else breach
        for issue in event.issues[:1]:
            if (issue.copies < 3 and event.asked > seen.zero + BACK_WITHIN
                    and not seen.under(KINDS, near, event.asked - BACK_WITHIN, issue.at)):
                yield Breach(4, "few_copies", f"{issue.id} has {issue.copies}: {event}")


def may_be_forgotten(seen: Seen, event: Event, issue: Issue) -> bool:
    """Only what an archive has had is erased. A neighbour's erasing matters only to an issuer that lost its disk."""
    lost_its_disk = seen.under(LOST_DISKS, [event.device], issue.at, seen.end)
    keepers = seen.plan.around(event.device, seen.plan.reach) if lost_its_disk else [event.device]
    archives = {name for stock in seen.stocks for name in seen.archives_with(issue.id, stock)}
    was_archived = bool(archives) or SURFACE in seen.lost_with(issue.id, 0, seen.end)
    return (was_archived and seen.under(["full"], keepers, event.asked, seen.end)
            or "collected" in archives and seen.under(["free"], keepers, event.asked, seen.end))


def records(seen: Seen) -> Iterator[Breach]:
    listed = {each for row in seen.timeline for each in tries_in(row)}
    calm_from = seen.calm_from()
    for event, issue in seen.stamps():
        about = f"{issue.id} with {issue.copies} copies: {event}"
        if issue.id not in listed:
            if not seen.may_be_lost(event, issue):
                yield Breach(4, "lost", about)
            continue
        if seen.owes("forgotten", not may_be_forgotten(seen, event, issue)) and issue.id not in seen.fetched:
            yield Breach(4, "forgotten", about)
        again = [other.record for other in event.issues if other.id == issue.id]
        if {seen.fetched.get(issue.id), seen.exported.get(issue.id), *again} - {None, issue.record}:
            yield Breach(4, "changed", about)
        is_past_refilling = (issue.id not in seen.fetched and SURFACE in seen.lost_with(issue.id, 0, seen.end)
                             and not seen.on_a_disk_at_the_end(issue.id))
        is_due = max(issue.at, calm_from) + ARCHIVED_WITHIN < seen.end and seen.archived and not is_past_refilling
        if seen.owes("not_archived", is_due) and not any(issue.id in archive for archive in seen.archived):
            yield Breach(4, "not_archived", about)


def readings_and_alarms(seen: Seen) -> Iterator[Breach]:
    by_id = {issue.id: (event, issue) for event, issue in seen.stamps()}
    for row in (row for row in seen.timeline if row["id"] in by_id):
        event, issue = by_id[row["id"]]
        if (b64decode(row["data"].lstrip("'")) != (event.content if event.carried else b"")
                or row["digest"] != sha256(event.content).hexdigest()
                or (row["urgent"] == "1") != issue.urgent or issue.urgent > event.urgent):
            yield Breach(4, "not_as_asked", f"{event}: {row}")
    for event, issue in by_id.values():
        if event.delivered:
            if any(event.delivered < fall.at and event.issues[0].id not in fall.at_surface
                   and not seen.under(["old_archive"], seen.plan.gateways, event.asked, fall.at)
                   for fall in seen.falls):
                yield Breach(4, "falsely_delivered", f"{issue.id}: {event}")
        elif (issue.urgent and seen.plan.gateways and event.asked > seen.zero + seen.plan.storm_from_s * SECOND
              and not seen.under(KINDS, seen.plan.devices, event.asked - CLEAR_WITHIN - BACK_WITHIN, seen.end)):
            yield Breach(7, "not_delivered", f"{issue.id}: {event}")


def stream(seen: Seen) -> Iterator[Breach]:
    lines = Counter(line["label"] for line in seen.streamed if line.get("kind") != "caution")
    yield from (Breach(4, "streamed_twice", label) for label, count in lines.items() if count > 1)
    yield from (Breach(4, "not_streamed", label) for label in seen.owed_to_stream - lines.keys())
    by_id = {issue.id: (event, issue) for event, issue in seen.stamps()}
    for line in (line for line in seen.streamed if line["id"] in by_id):
        event, issue = by_id[line["id"]]
        if (line["data"], line["urgent"], edges_in(line, ""), line["in_doubt"]) != (
                b64encode(event.content).decode() if event.carried else None, issue.urgent, issue.answer.interval,
                False):
            yield Breach(4, "streamed_wrongly", f"{event} with {issue.answer}: {line}")
    yield from (Breach(4, "invented", label) for label in lines.keys() - {event.label for event in seen.events})
    places = {stamp_id: place for place, stamp_id in enumerate([None, *seen.arrivals])}
    for run in seen.runs:
        for one, other in zip([run.after, *run.ids], run.ids):
            step = places.get(other, -1) - places.get(one, -1)
            if step < 1 or step > 1 and not run.warned:
                yield Breach(4, "stream_skips", f"{other} came after {one}, which is a step of {step}")


def one_row_for_each_event(seen: Seen) -> Iterator[Breach]:
    rows = Counter(row["label"] for row in seen.timeline)
    for label in rows.keys() - {event.label for event in seen.events}:
        yield Breach(4, "invented", label)
    for stamp_id, count in Counter(issue.id for _, issue in seen.stamps()).items():
        if count > 1:
            yield Breach(4, "id_twice", stamp_id)
    for event in seen.events:
        if rows[event.label] > 1:
            yield Breach(4, "listed_twice", str(event))
        if rows[event.label] and not event.issues and all(failure.kind in NOT_LOGGED for failure in event.failures):
            yield Breach(4, "refused_but_logged", str(event))
        for first in event.issues[:1]:
            if seen.under(LOST_DISKS, [event.device], first.at, seen.end):
                continue
            if any(issue.id != first.id for issue in event.issues):
                yield Breach(4, "stamped_twice", str(event))
            if any(failure.kind == "Refused" and failure.at > first.at for failure in event.failures):
                yield Breach(4, "retry_refused", str(event))


def is_false_gap(first: Event, second: Event, order: str, said: Printed) -> bool:
    least = second.bracket()[0] - first.bracket()[1] - TICK
    most = second.bracket()[1] - first.bracket()[0] + TICK
    return (order == "before" and most < 0 or order == "after" and least > 0
            or any(int(said.get(f"{gap}_least_ns") or most) > most or int(said.get(f"{gap}_most_ns") or least) < least
                   for gap in ("gap", "with_trails")))


def orders(seen: Seen) -> Iterator[Breach]:
    by_id = {issue.id: event for event, issue in seen.stamps()}
    for one, other, said in seen.compared:
        if "error" in said:
            yield Breach(1, "not_compared", f"{one} and {other}: {said}")
        if said.get("conflict") or is_false_gap(by_id[one], by_id[other], said.get("order", ""), said):
            yield Breach(1, "false_gap", f"{by_id[one]} and {by_id[other]}: {said}")
    by_label = {event.label: event for event in seen.events}
    listed = [(by_label[row["label"]], row) for row in seen.timeline if row["label"] in by_label]
    by_row = {row["row"]: event for event, row in listed}
    for event, row in listed:
        above, earlier = by_row.get(str(int(row["row"]) - 1)), by_row.get(row["surely_after_row"])
        if above and is_false_gap(above, event, "", row) or earlier and is_false_gap(earlier, event, "before", {}):
            yield Breach(1, "false_gap", f"{above}, {earlier} and {event}: {row}")
        for scale in ("true_", "witnessed_true_"):
            if (edges := edges_in(row, scale)) and (edges[0] > event.bracket()[1] or edges[1] < event.bracket()[0]):
                yield Breach(2, "false_date", f"{event}: {row}")


def verdicts(seen: Seen) -> Iterator[Breach]:
    by_id = {issue.id: issue for _, issue in seen.stamps()}
    for stamp_id, said in seen.verified:
        answer = by_id[stamp_id].answer
        if said["exit_code"] or [edges_in(said, scale) for scale in ("", "group_", "true_")] != [
                answer.interval, answer.group_interval, answer.true_interval]:
            yield Breach(4, "not_verified", f"{stamp_id} was issued with {answer}: {said}")
    restarted = {event.label for event in seen.events if seen.under(RESTARTS, [event.device], event.asked, seen.end)}
    for row in seen.timeline:
        if row["in_doubt"] == "1" and not (row["other_tries"] and row["label"] in restarted):
            yield Breach(6, "wrongly_doubted", f"{row['id']}: {row['caution']}")
    instants = {issue.id: event.bracket() for event, issue in seen.stamps()}
    for said in seen.traced:
        since, until = instants[said["id"]][0] - TRAILS_WITHIN, instants[said["id"]][1] + TRAILS_WITHIN
        is_owed = seen.zero < since and until < seen.end and not seen.plan.liars and not seen.under(
            KINDS, seen.plan.devices, since, until)
        if said.get("verdict") == "contradicted" or is_owed and not said.get("traced"):
            yield Breach(4, "not_traced", str(said))
    for trial in (trial for trial in seen.trials if trial.given != trial.owed):
        yield Breach(4, trial.kind, f"{trial.about} gave {trial.given}, not {trial.owed}")
    if seen.audit["exit_code"]:
        yield Breach(4, "audit_faults", str(seen.audit))


def breaches(seen: Seen) -> list[Breach]:
    checks = (the_time, service, records, readings_and_alarms, stream, one_row_for_each_event, orders, verdicts,
              *mending_verdicts.CHECKS, *copy_verdicts.CHECKS, *control_room_verdicts.CHECKS)
    seen.judged.clear()
    return capped(seen, [breach for check in checks for breach in check(seen)])


def counts(seen: Seen) -> dict[str, int]:
    """How much the checks had to judge. Call `breaches` first."""
    has_mirror = seen.plan.relief or seen.plan.gateways and not seen.plan.sleeping
    plan = seen.plan
    # Once two archives have a record, devices owe no copies of it.
    owed = ["forgotten", "not_clear", *["not_archived"] * bool(seen.archived), *["exposure_hidden"] * bool(seen.said),
            *["false_count", "not_made_up"] * (not plan.relief and len(plan.gateways) < 2),
            *["in_one_archive"] * copy_verdicts.has_a_second_archive(seen, seen.stocks[-1])]
    return {**{kind: seen.judged[kind] for kind in owed},
            "faults": len(seen.struck), "intervals": sum(bool(row.answer.interval) for row in seen.answers),
            "stamps": len(seen.stamps()), "repeated": sum(len(event.issues) > 1 for event in seen.events),
            "failed_tries": sum(len(event.failures) for event in seen.events), "called_clear": len(seen.called_clear),
            "outlasted_a_fall": sum(len(fall.survivors) for fall in seen.falls), "verified": len(seen.verified),
            "readings": sum(bool(row["data"]) for row in seen.timeline),
            **({"delivered": sum(bool(event.delivered) for event in seen.events)} if seen.plan.gateways else {}),
            **({"streamed": len(seen.streamed)} if has_mirror else {}),
            **({"runs_beside_retirement": len(seen.runs), "whole_mirrors": len(seen.whole_mirrors)}
               if seen.plan.relief else {}),
            **({"given_up": copy_verdicts.given_up(seen)} if seen.plan.relief and not seen.plan.sleeping else {}),
            **(control_room_verdicts.counts(seen) if seen.said else {}),
            "traced": sum(bool(said.get("traced")) for said in seen.traced), "trials": len(seen.trials),
            "gaps_with_trails": sum(bool(row["with_trails_most_ns"]) for row in seen.timeline),
            "gaps": sum(bool(row["gap_most_ns"]) for row in seen.timeline),
            "ordered_pairs": sum(said.get("order") == "before" for _, _, said in seen.compared)}
