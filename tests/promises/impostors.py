"""Gives kinds of their own to the delays that a liar causes by forging beacons, so that their open bug hides no other.

Nothing that is lost, wrong or falsely said is ever put down to it.
"""

from history import Breach
from mending_verdicts import TIGHT_US
from rows import SECOND
from seen import Event, Seen
from service_promises import half_width_us

JUST_BEFORE = 5 * SECOND  # The last stamps outlast the sightings and the answers.
MOST_DELAYED = 0.02  # Of a storm's events, or one.


def is_beside_one(seen: Seen, device: int, since: int, until: int) -> bool:
    return any(seen.plan.steps(place, liar) <= seen.plan.reach
               for liar in seen.plan.impostors for place in seen.places_of(device, since, until))


def late_stamp(seen: Seen, event: Event, until: int, breach: Breach) -> Breach:
    """Its issuer must be a vehicle that was beside one meanwhile, or was wide while one relayed beacons."""
    if event.device in seen.plan.fixed or not seen.plan.impostors:
        return breach
    since = event.asked - JUST_BEFORE
    was_wide = any(lie.how == "wormhole" for lie in seen.plan.liars.values()) and any(
        half_width_us(row.answer.group_interval) > TIGHT_US for row in seen.answers
        if row.device == event.device and since <= row.since <= until)
    if was_wide or is_beside_one(seen, event.device, since, until):
        return Breach(7, "impostor_delays_a_vehicle", f"{breach.kind}: {breach.evidence}")
    return breach


def capped(seen: Seen, breaches: list[Breach]) -> list[Breach]:
    """No open bug excuses more than a few delays."""
    count = sum(breach.kind.startswith("impostor_delays") for breach in breaches)
    if count <= max(1, MOST_DELAYED * len(seen.events)):
        return breaches
    return [*breaches, Breach(7, "many_delayed", f"{count} delays beside impostors, in {len(seen.events)} events")]
