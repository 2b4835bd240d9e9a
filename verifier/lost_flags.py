"""Whether damage to an excerpt's archive may hide an accusation: "Findings" in docs/formats-inquiry.md."""

from collections import defaultdict
from collections.abc import Iterable

from .beside_root import is_of_a_lost_journal
from .entry import Entry
from .excerpt import Excerpt
from .flags import stated_by
from .manifest import ALL_TIME, WHOLE_ARCHIVE
from .spells import Vigil, vigils_in
from .survey import Survey
from .trails import Tag, tag_of
from .wire import Bounds, Start

FLAG_MAY_BE_LOST = "the archive is damaged, so a flag on its issuer may be missing: see `meshtime audit`"


class LostFlags:
    def __init__(self, excerpt: Excerpt, journal_entries: Iterable[Entry]) -> None:
        general = [each for each in excerpt.manifest.findings if each.device == WHOLE_ARCHIVE]
        self._has_lost_files = any(each.kind == "damaged" for each in general)
        self._losses: dict[int, list[Bounds]] = defaultdict(list)
        for each in filter(is_of_a_lost_journal, general):
            self._losses[each.first].append(Bounds(each.when.earliest - excerpt.disorder,
                                                   each.when.latest + excerpt.disorder))
        self._survey = Survey(excerpt.roster, excerpt.roster, excerpt.roster.version)
        self._vigils: dict[Tag, list[Vigil]] = defaultdict(list)
        journals: dict[Start, list[Entry]] = defaultdict(list)
        for entry in journal_entries if self._has_lost_files or self._losses else ():
            journals[entry.issuer].append(entry)
        for journal in journals.values():
            for vigil in vigils_in(sorted(journal, key=lambda each: each.seq)):
                if vigil.watcher != vigil.watched[0]:
                    self._vigils[vigil.watched].append(vigil)

    def may_bear_on(self, entry: Entry) -> bool:
        """One neighbour whose journal is whole for that time rules it out."""
        if not self._has_lost_files:
            if not self._losses:
                return False
            first = min((each.answer.rough or ALL_TIME).earliest for each in entry.stamps)
            last = max((each.answer.interval or each.answer.true_interval or ALL_TIME).latest for each in entry.stamps)
            neighbours = self._survey.links(entry.issuer.device) or self._losses.keys()
            if not any(loss.earliest <= last and first <= loss.latest
                       for each in self._losses.keys() & neighbours for loss in self._losses[each]):
                return False
        when = stated_by(entry)
        return not any(vigil.spans(when) for vigil in self._vigils[tag_of(entry.issuer)])
