"""Times as the timelines show them."""

import re
from datetime import datetime, timedelta, timezone, tzinfo
from zoneinfo import ZoneInfo

from .wire import SECOND

TAI_AHEAD = 37  # Seconds, since 2017.


def _zone(name: str) -> tzinfo:
    if name.upper() in ("UTC", "Z"):
        return timezone.utc
    offset = re.fullmatch(r"(?:UTC|GMT)?([+-])(\d\d??)(?::?(\d\d))?", name)
    if not offset:
        return ZoneInfo(name)
    sign, hours, minutes = offset.groups("0")
    return timezone(timedelta(hours=int(sign + hours), minutes=int(sign + minutes)))


def show_time(tai: int, zone: str) -> str:
    """As in 2027-01-15T18:04:23.500000000+10:00. Right from 2017 on."""
    seconds, nanos = divmod(tai, SECOND)
    text = datetime.fromtimestamp(seconds - TAI_AHEAD, _zone(zone)).isoformat()
    return f"{text[:19]}.{nanos:09}{'Z' if zone == 'UTC' else text[19:]}"
