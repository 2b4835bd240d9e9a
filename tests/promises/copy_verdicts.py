"""Holds where the copies really were against what is owed, and against what the mine said of them."""

from collections.abc import Iterator

from clients import tries_in
from control_room import device_named
from gateway_promises import REPORT_ROUND
from history import Breach
from impostors import is_beside_one, late_stamp
from plan import KINDS
from rows import SECOND, SURFACE
from seen import Event, Issue, Seen, Stock

BACK_WITHIN = 35 * SECOND
CLEAR_WITHIN = 60 * SECOND
ARCHIVED_WITHIN = 120 * SECOND


def extant(seen: Seen) -> list[tuple[Event, Issue]]:
    """All stamps but those that rightly went with their only disk."""
    listed = {each for row in seen.timeline for each in tries_in(row)}
    return [stamp for stamp in seen.stamps() if stamp[1].id in listed or not seen.may_be_lost(*stamp)]


def all_clears(seen: Seen) -> dict[int, list[tuple[int, int, str]]]:
    """For each device: when it was said that nothing that it had issued by some instant was exposed, and by what."""
    found: dict[int, list[tuple[int, int, str]]] = {device: [] for device in seen.plan.devices}
    for said in seen.said:
        ages = [(device_named(row["name"]), row["oldest_exposed_s"], row["last_heard_s"] * SECOND + REPORT_ROUND)
                for row in said.printed.get("devices", []) if row.get("oldest_exposed_s") is not None]
        if said.command == "status" and (records := said.printed.get("records")) and not records["restoring"]:
            ages = [(said.device, records["exposed_for_s"], 0)]
        for device, age_s, lag in ages:
            if age_s * SECOND < CLEAR_WITHIN:  # One from before a restart is only said to be older than that.
                found[device].append((said.until, said.since - lag - (age_s + 1) * SECOND, said.command))
    return found


def falls(seen: Seen) -> Iterator[Breach]:
    """A copy may be lost with a disk or an archive after it was counted."""
    clears = all_clears(seen)
    for fall in seen.falls:
        for event, issue in extant(seen):
            if set(seen.lost_with(issue.id, fall.at - 3 * CLEAR_WITHIN, fall.at)) - set(fall.devices):
                continue
            hidden = [(by, (fall.at - at) // SECOND) for at, up_to, by in clears[event.device]
                      if issue.at < up_to and at < fall.at]
            is_due = (max(issue.at, seen.zero + seen.plan.storm_from_s * SECOND) + CLEAR_WITHIN < fall.at
                      and not seen.under(KINDS, seen.plan.devices, fall.at - CLEAR_WITHIN - BACK_WITHIN, fall.at))
            seen.judged.update(exposure_hidden=bool(hidden), not_clear=is_due)
            if issue.id in fall.survivors:
                continue
            about = f"{issue.id}, {(fall.at - issue.at) // SECOND} s old, in a fall of {fall.devices}: {event}"
            if hidden:
                yield Breach(4, "exposure_hidden", f"by these, so many seconds before: {hidden}. {about}")
            if seen.called_clear.get(issue.id, fall.at) < fall.at:
                yield Breach(4, "falsely_clear", about)
            elif is_due:
                breach, due = Breach(4, "not_clear", about), issue.at + CLEAR_WITHIN
                yield late_stamp(seen, event, due, breach) if fall.at < due + CLEAR_WITHIN else breach


def has_a_second_archive(seen: Seen, stock: Stock) -> bool:
    return sum(name.startswith("gateway") for name in stock.archives) > 1 and not seen.plan.relief


def copies(seen: Seen) -> Iterator[Breach]:
    """Copies on devices may be erased only once the collector or two archives have the record. A liar may keep none."""
    calm_from = seen.calm_from()
    for stock in seen.stocks:
        has_second = has_a_second_archive(seen, stock)
        for event, issue in (stamp for stamp in extant(seen) if stamp[1].at < stock.at):
            disks = {device for device, ids in stock.disks.items() if issue.id in ids}
            archives = [name for name in seen.archives_with(issue.id, stock) if seen.plan.relief or name != "mirror"]
            is_due = max(issue.at, calm_from) + ARCHIVED_WITHIN < stock.at
            seen.judged.update(in_one_archive=is_due and has_second)
            if "collected" in archives or len(archives) > (0 if seen.plan.relief else 1):
                continue
            about = f"{issue.id}, issued with {issue.copies}, is on {disks} and in {archives}: {event}"
            has_begun = stock.at > seen.zero + seen.plan.storm_from_s * SECOND
            liars = seen.plan.liars.keys() & seen.signers.get(issue.id, set()) if has_begun else set()
            seen.judged.update(false_count=1, not_made_up=is_due)
            if len(disks.union(liars, seen.lost_with(issue.id, 0, stock.at))) < issue.copies:
                yield Breach(4, "false_count", about)
            elif is_due:
                if len(disks) < 3:
                    is_slowed = (len(disks) + any(issue.id in ids for ids in stock.archives.values()) == 3
                                 and set(seen.lost_with(issue.id, 0, stock.at)) - {SURFACE, *disks}
                                 and is_beside_one(seen, event.device, calm_from, stock.at))
                    yield Breach(4, "impostor_delays_a_copy" if is_slowed else "not_made_up", about)
                if has_second:
                    yield Breach(4, "in_one_archive", about)


def retention(seen: Seen) -> Iterator[Breach]:
    """What a gateway once had stays at the surface, and is in any mirror that says that it lacks nothing."""
    def had_by(at: int) -> set[str]:
        return {each for held in seen.at_gateways if held.at < at for each in held.ids}

    for stock in seen.stocks:
        yield from (Breach(4, "dropped", f"{each} by {stock.at}") for each in had_by(stock.at)
                    if not seen.archives_with(each, stock))
    for mirror in seen.whole_mirrors:
        yield from (Breach(4, "falsely_whole", f"{each} at {mirror.at}") for each in had_by(mirror.at) - mirror.ids
                    if mirror.device not in seen.lost_with(each, 0, mirror.at + BACK_WITHIN))


def given_up(seen: Seen) -> int:
    """How many records the gateways had left to the mirrors by the end."""
    kept = {each for name, ids in seen.stocks[-1].archives.items() if name.startswith("gateway") for each in ids}
    return len({each for held in seen.at_gateways for each in held.ids} - kept)


CHECKS = (falls, copies, retention)
