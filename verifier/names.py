"""Gives timescales their whole names: "Names" in docs/formats-evidence.md."""

from contextlib import suppress

from .entry import Entry, Stamp
from .parts import GROUP_DATUM, LATER, WHOLE_NAMES, Opener
from .roster import Roster
from .wire import Refused


def group_text(group: int) -> str:
    """A group of 0.4 or earlier has only 64 bits."""
    return f"{group:032x}" if group >> 64 else f"{group:016x}"


def _group_in(part: bytes, roster: Roster, version: int) -> int:
    """Evidence that cannot be opened names nothing. It is refused when its stamp is checked."""
    with suppress(Refused):
        if part and part[0] - GROUP_DATUM in (WHOLE_NAMES, LATER):
            return Opener(part[1:], roster, version).datum(whole_names=True, later=part[0] == GROUP_DATUM + LATER).group
    return 0


def named(entry: Entry, roster: Roster) -> Entry:
    """An entry states only its era's number and the first half of a group's name. Its terms must have been checked."""
    version = entry.roster_version
    roster = (entry.binding and roster.find(version, entry.binding.roster_digest)) or roster
    entry = entry._replace(era_names={roster.era(version): roster.era_name(version)})

    def whole(stamp: Stamp) -> Stamp:
        groups = (_group_in(part, roster, version) for part in stamp.parts)
        group = next((each for each in groups if each >> 64 == stamp.answer.group), stamp.answer.group)
        return stamp._replace(answer=stamp.answer._replace(group=group), era_name=entry.era_names.get(stamp.era, b""))

    return entry._replace(stamps=[whole(stamp) for stamp in entry.stamps])
