"""Whether damage to an excerpt's archive may hide an accusation: "Findings" in docs/formats-inquiry.md."""

from collections import defaultdict
from collections.abc import Iterable

from .entry import Entry
from .excerpt import Excerpt
from .flags import stated_by
from .manifest import ALL_TIME, WHOLE_ARCHIVE
from .spells import Vigil, vigils_in
from .survey import Survey
from .trails import Tag, tag_of
from .wire import Start

FLAG_MAY_BE_LOST = "the archive is damaged, so a flag on its issuer may be missing: see `meshtime audit`"
LOST_JOURNAL = "the archive was damaged, and lacks part of the journal of device "


class LostFlags:
    def __init__(self, excerpt: Excerpt, journal_entries: Iterable[Entry]) -> None:
        general = [each for each in excerpt.manifest.findings if each.device == WHOLE_ARCHIVE]
        self._has_lost_files = any(each.kind == "damaged" for each in general)
        self._lost_since = {each.first: each.when.earliest - excerpt.disorder for each in general
                            if each.detail.startswith(LOST_JOURNAL)}
        self._survey = Survey(excerpt.roster, excerpt.roster, excerpt.roster.version)
        self._vigils: dict[Tag, list[Vigil]] = defaultdict(list)
        journals: dict[Start, list[Entry]] = defaultdict(list)
        for entry in journal_entries if self._has_lost_files or self._lost_since else ():
            journals[entry.issuer].append(entry)
        for journal in journals.values():
            for vigil in vigils_in(sorted(journal, key=lambda each: each.seq)):
                if vigil.watcher != vigil.watched[0]:
                    self._vigils[vigil.watched].append(vigil)

    def may_bear_on(self, entry: Entry) -> bool:
        """One neighbour whose journal is whole for that time rules it out."""
        if not self._has_lost_files:
            if not self._lost_since:
                return False
            until = max((each.answer.interval or ALL_TIME).latest for each in entry.stamps)
            neighbours = self._survey.links(entry.issuer.device) or self._lost_since.keys()
            if not any(self._lost_since[each] <= until for each in self._lost_since.keys() & neighbours):
                return False
        when = stated_by(entry)
        return not any(vigil.spans(when) for vigil in self._vigils[tag_of(entry.issuer)])
