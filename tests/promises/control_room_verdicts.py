"""Holds what `status`, `wait` and `mine` said against what was so."""

from base64 import b64encode
from collections import Counter
from collections.abc import Iterator

import forecast_promises
from control_room import LIMITS_US, device_named
from gateway_promises import REPORT_ROUND, SILENT_AFTER
from history import Breach, Fault, History
from host import edges_in
from rows import SECOND, SYNCHRONIZED, Assured
from seen import Printed, Said, Seen
from service_promises import TIGHT_WITHIN

FRESH = 11 * SECOND
ALARMS_SHOWN = 16


def replies(seen: Seen, command: str, field: str) -> list[Said]:
    return [said for said in seen.said if said.command.startswith(command) and said.printed.get(field)]


def was_down(seen: Seen, device: int, since: int, until: int) -> bool:
    return any(device in spell.devices and spell.since < since and until < spell.until for spell in seen.down)


def sound_rows(seen: Seen, command: str) -> Iterator[tuple[Said, int, Printed]]:
    for said in replies(seen, command, "devices"):
        for row in said.printed["devices"]:
            if (device := device_named(row["name"])) not in seen.plan.liars:
                yield said, device, row


def terms(seen: Seen) -> Iterator[Breach]:
    for said in replies(seen, "status", "terms"):
        edges = edges_in(said.printed, "")
        if edges and abs(2 * sum(map(int, said.printed["terms"].values())) - (edges[1] - edges[0])) > 2:
            yield Breach(5, "false_terms", str(said))


def assurances(seen: Seen) -> Iterator[Breach]:
    def assured(said: Said) -> Assured:
        told, scale = said.printed, "group_" if "--group" in said.command else ""
        edges = edges_in(told, scale)
        return Assured(said.device, said.since, int(told["boot"], 16), int(told["counter_ns"]),
                       int(told["group"], 16) if scale else 0, edges[1] - edges[0] if edges else None, said.limit,
                       int(told["assured_ns"] or 0))

    history = History(map(assured, replies(seen, "wait", "go")))
    history.faults = [Fault("pause", frozenset(spell.devices), spell.since, spell.until) for spell in seen.down]
    yield from forecast_promises.breaches(history, seen.answers)


def health(seen: Seen) -> Iterator[Breach]:
    calm_from = seen.calm_from() + TIGHT_WITHIN
    for said, device, row in sound_rows(seen, "mine"):
        about = f"by gateway {said.device} at {said.since}: {row}"
        if was_down(seen, device, said.since - SILENT_AFTER - REPORT_ROUND, said.until) and (
                said.printed["healthy"] or not row["problems"] and row["status"] != "unknown"):
            yield Breach(7, "dead_shown_well", about)
        if row["last_heard_s"] is not None and was_down(
                seen, device, said.since - row["last_heard_s"] * SECOND - REPORT_ROUND, said.until):
            yield Breach(7, "dead_but_heard", about)
        untrue = {"cloned", "flagged", "forked_roster", *(("silent", "disk_failing") if said.since > calm_from else ())}
        if untrue & set(row["problems"]) and not seen.plan.liars:
            yield Breach(7, "well_shown_ill", about)


def blasts(seen: Seen) -> Iterator[Breach]:
    """Widths are only sampled, so one counts against a GO only if it stayed at over twice the limit."""
    calm_from = seen.calm_from() + TIGHT_WITHIN
    for said, device, row in sound_rows(seen, "go"):
        widths = [(edges[1] - edges[0]) / 2 if (edges := told.answer.interval) and told.answer.status == SYNCHRONIZED
                  else float("inf") for told in seen.answers
                  if told.device == device and said.since - 2 * FRESH < told.since < said.until + FRESH]
        if row["go"] and (was_down(seen, device, said.since - FRESH, said.until)
                          or min(widths, default=0) > 2 * said.limit):
            yield Breach(5, "false_blast_go", f"for device {device}: {said}")
        if (not row["go"] and said.since > calm_from and said.limit > LIMITS_US[1] * 1000 and not seen.plan.liars
                and max(widths, default=said.limit) < said.limit / 2):
            yield Breach(7, "false_no_go", f"for device {device}: {said}")


def alarms(seen: Seen) -> Iterator[Breach]:
    urgent = {event.label: event for event in seen.events if event.urgent}
    made = Counter(event.device for event in urgent.values())
    for said in replies(seen, "mine", "devices"):
        shown = {alarm["label"]: alarm for alarm in said.printed["alarms"]}
        for label, alarm in shown.items():
            event = urgent.get(label)
            if not event or (device_named(alarm["name"]), alarm["data"]) != (
                    event.device, b64encode(event.content).decode() if event.carried else None):
                yield Breach(4, "false_alarm", f"{event}: {alarm}")
        for event in urgent.values() if said.since > seen.calm_from() + TIGHT_WITHIN else ():
            if (event.delivered and event.delivered + FRESH < said.since and event.label not in shown
                    and made[event.device] <= ALARMS_SHOWN):
                yield Breach(7, "alarm_not_shown", f"by gateway {said.device} at {said.since}: {event}")


def counts(seen: Seen) -> dict[str, int]:
    at_gateways = {"views": len(replies(seen, "mine", "devices")), "blasts_cleared": len(replies(seen, "go", "go"))}
    return {"statuses": len(replies(seen, "status", "terms")), "assurances": len(replies(seen, "wait", "go")),
            "wakeups": len(seen.wakeups), **(at_gateways if set(seen.plan.gateways) - set(seen.plan.liars) else {})}


CHECKS = (terms, assurances, health, blasts, alarms)
