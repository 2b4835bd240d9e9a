"""Gives kinds of their own to the delays that a liar causes by forging beacons, so that their open bug hides no other.

Nothing that is lost, wrong or falsely said is ever put down to it.
"""

from history import Breach
from mending_verdicts import TIGHT_US
from rows import SECOND
from seen import Event, Seen
from service_promises import half_width_us

JUST_BEFORE = 5 * SECOND  # The last stamps outlast the sightings and the answers.


def is_beside_one(seen: Seen, device: int, since: int, until: int) -> bool:
    return any(seen.plan.steps(place, liar) <= seen.plan.reach
               for liar in seen.plan.impostors for place in seen.places_of(device, since, until))


def late_stamp(seen: Seen, event: Event, until: int, breach: Breach) -> Breach:
    """Its issuer must be a vehicle that was beside one meanwhile, or was wide for lack of neighbours."""
    if event.device in seen.plan.fixed or not seen.plan.impostors:
        return breach
    since = event.asked - JUST_BEFORE
    was_wide = any(half_width_us(row.answer.group_interval) > TIGHT_US for row in seen.answers
                   if row.device == event.device and since <= row.since <= until)
    if was_wide or is_beside_one(seen, event.device, since, until):
        return Breach(7, "impostor_delays_a_vehicle", f"{breach.kind}: {breach.evidence}")
    return breach
