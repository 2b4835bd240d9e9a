"""Times as the timelines show them."""

import functools
import os
import re
from datetime import datetime, timedelta, timezone, tzinfo
from pathlib import Path
from zoneinfo import ZoneInfo

from .wire import SECOND

FROM_1900 = 2_208_988_800
LAST_LEAP = (1_483_228_800, 37)  # From 2017, TAI is 37 s ahead.
KNOWN_UNTIL = 1_814_140_800  # No other comes before 28 June 2027.


@functools.cache
def leap_list() -> tuple[int, list[tuple[int, int]]]:
    """The POSIX second at which the newest list ends, and each of its steps from 2017 with TAI's lead after it."""
    lists = [(KNOWN_UNTIL, [LAST_LEAP])]
    for path in map(Path, ("/usr/share/zoneinfo/leap-seconds.list", os.environ.get("MESHTIME_LEAP_LIST", ""))):
        text = path.read_text(errors="replace") if path.is_file() else ""
        end = re.search(r"^#@\s*(\d+)", text, re.M)
        steps = [(int(at) - FROM_1900, int(lead)) for at, lead in re.findall(r"^(\d+)[ \t]+(\d+)", text, re.M)]
        if end and LAST_LEAP in steps and ("\n#h" in text or "#$" not in text):
            lists.append((int(end[1]) - FROM_1900, steps[steps.index(LAST_LEAP):]))
    return max(lists)


def utc_is_known(tai: int) -> bool:
    end, steps = leap_list()
    return tai < (end + steps[-1][1]) * SECOND


def every_host_knows_utc(tai: int) -> bool:
    """Later, whoever wrote a time down may have had an older list than this host's."""
    return tai < (KNOWN_UNTIL + LAST_LEAP[1]) * SECOND


def _zone(name: str) -> tzinfo:
    if name.upper() in ("UTC", "Z"):
        return timezone.utc
    offset = re.fullmatch(r"(?:UTC|GMT)?([+-])(\d\d??)(?::?(\d\d))?", name)
    if not offset:
        return ZoneInfo(name)
    sign, hours, minutes = offset.groups("0")
    return timezone(timedelta(hours=int(sign + hours), minutes=int(sign + minutes)))


def show_time(tai: int, zone: str, leaps_known: int | None = None) -> str:
    """As in 2027-01-15T18:04:23.500000000+10:00, by the first `leaps_known` steps of the list. Right from 2017 on."""
    seconds, nanos = divmod(tai, SECOND)
    posix, leaping = seconds - LAST_LEAP[1], False
    for start, lead in leap_list()[1][1:leaps_known]:
        if posix == start or seconds - lead >= start:
            posix, leaping = seconds - lead, seconds - lead < start
    text = datetime.fromtimestamp(posix, _zone(zone)).isoformat()
    return f"{text[:17]}{'60' if leaping else text[17:19]}.{nanos:09}{'Z' if zone == 'UTC' else text[19:]}"
