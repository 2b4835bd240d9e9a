"""Words an excerpt's findings and its heading again, as audit.txt and the pages must have them."""

import re
from collections import defaultdict

from .civil import LAST_LEAP, show_time
from .countersignature import read_countersignature
from .events import Evidence
from .excerpt import Excerpt
from .manifest import ALL_TIME, BLIND_SPOTS, DOUBTS, FAULTS, KINDS, LOSSES, OPEN_TAILS, WHOLE_ARCHIVE, Finding, general
from .roster import GATEWAY
from .wire import SECOND, Bounds, require

END_OF_TIME = 2**62
LAST_SEQ = 2**40 - 2
MOST_BLIND_SPOTS, MOST_NAMED = 40, 24
PLAIN_WORDS = {"missing disk": "its own disk is missing, so it may have recorded more",
               "awaited": "some of its records have not arrived",
               **dict.fromkeys(("uncovered", "past head"), "it may have recorded more than was read")}
EARLY_WORDS = {**PLAIN_WORDS, "uncovered": "it may have recorded more since its disk was last read"}


def _counted(count: int, noun: str) -> str:
    return f"{count} {noun}{'s' * (count != 1)}"


def _subject(finding: Finding) -> str:
    device, boot, journal, first, last, stamp, *_ = finding
    if stamp is not None:
        return f"{device}-{boot:016x}-{first}-{stamp}"
    if device == WHOLE_ARCHIVE or not boot:
        return "the archive" if device == WHOLE_ARCHIVE else f"device {device}"
    end = ".." if last == LAST_SEQ else f"..{last}" * (last > first)
    return f"{'journal ' * journal}{device}-{boot:016x}-{first}{end}"


class Audit:
    def __init__(self, excerpt: Excerpt, evidence: Evidence, zone: str, stated_span: str, version: int) -> None:
        """In the words of that version of a bundle."""
        self._stated_span, self._version = stated_span, version
        self._excerpt, self._evidence, self._zone = excerpt, evidence, zone
        unread = ["unread"] * (version < 4)
        self.faults = FAULTS + unread
        self._gateways = [number for number, each in enumerate(excerpt.roster.devices)
                          if each.was_gateway or any(flags & GATEWAY for flags in (each.flags, *each.roles.values()))]
        self.unread_gateways = [
            general("missing gateway", f"the archive of a gateway, {excerpt.roster.describe(each)}, was not read")
            for each in self._gateways if excerpt.manifest.version < 3 and not excerpt.manifest.has_read(each)]
        """Under an early root, which has no such findings."""
        excerpt.manifest.findings += (excerpt.manifest.unread(by_path=version < 3) if version < 4
                                      else excerpt.manifest.failed_readings() + self.unread_gateways)
        self._missing = sorted(excerpt.missing(LOSSES + unread), key=lambda each: (
            *each[:4], each.stamp is not None, each.stamp, KINDS.index(each.kind), each.detail))
        held = defaultdict(list)
        for place, _ in excerpt.store.records:
            held[place.device, place.boot, bool(place.stream)].append(place.seq)
        self._logs = held.keys()
        missing = set(self._missing)
        self.findings = evidence.key_findings + [
            each for each in excerpt.manifest.findings if each in missing or each.device == WHOLE_ARCHIVE
            or (seqs := held.get(each[:3])) and seqs[0] <= each.last and each.first <= seqs[-1]]

    def _when(self, when: Bounds) -> str:
        ends = [f"after {show_time(when.earliest, self._zone, False)[:19]}"] if when.earliest > 0 else []
        if when.latest < ALL_TIME.latest:
            ends.append(f"before {show_time(min(when.latest, END_OF_TIME) + SECOND, self._zone, False)[:19]}")
        return f" ({' and '.join(ends)} by the mine's clock)" if ends else ""

    def _describe(self, device: int) -> str:
        return "The archive" if device == WHOLE_ARCHIVE else self._excerpt.roster.describe_holders(device)

    def line(self, finding: Finding) -> str:
        rank = "FAULT  " if finding.kind in self.faults else "unknown" if finding.kind in BLIND_SPOTS else "caution"
        name = self._describe(finding.device).partition(" ")[2].partition(" ")[2]
        return (f"{rank} {finding.kind}: {_subject(finding)}{name and ' ' + name}: {finding.detail}"
                + self._when(finding.when))

    def verdict(self) -> str:
        kinds = [each.kind for each in self.findings if each.kind not in BLIND_SPOTS]
        faults = sum(kind in self.faults for kind in kinds)
        cautions = _counted(len(kinds) - faults, "caution")
        awaited = sum(each.last - each.first + 1 for each in self.findings if each.kind == "awaited")
        unread = self._count_unread_gateways()
        verdict = (f"NOT SOUND: {_counted(faults, 'fault')}, {cautions}; records that no finding names still verify"
                   if faults else f"INCOMPLETE: no fault, {cautions}; gateways not read: {unread}; "
                   f"entries awaited: {awaited}" if unread or awaited else f"SOUND: no fault, {cautions}")
        return verdict + ". The times of some stamps are IN DOUBT" * any(kind in DOUBTS for kind in kinds)

    def _count_unread_gateways(self) -> int:
        """A failed reading has a time only where a gateway has retired what the archive lacks."""
        return sum(each.kind == "missing gateway" or each.kind == "unread" and each.when != ALL_TIME
                   for each in self.findings)

    def _reading(self) -> dict[str, str]:
        gateways = len(self._gateways)
        unread = min(gateways, self._count_unread_gateways())
        read = f"{gateways - unread} of {_counted(gateways, 'gateway')}; " * bool(gateways)
        logs = ("each log up to its last signed head" if self._excerpt.manifest.version > 2
                else "its root is of an early release, so any log may have gone on unseen")
        return {"Read": read + logs} if self._version > 3 else {}

    def facts(self) -> dict[str, str]:
        def brief(instant: int) -> str:
            text = show_time(instant, self._zone)
            early = re.match(r"from ([\d:.TZ+-]+) ", self._stated_span)
            # There were other leap seconds before 2017, and no stamps.
            if early and instant < sum(LAST_LEAP) * SECOND and early[1] < "2017-01-02":
                return early[1]
            return text[:19] + text[19:29].rstrip("0").rstrip(".") + text[29:]

        excerpt, roster = self._excerpt, self._excerpt.roster
        start, end = excerpt.during or Bounds(0, END_OF_TIME)
        origin = "not countersigned"
        if excerpt.countersignature:
            digest, _, words = read_countersignature(excerpt.countersignature)
            require(digest == excerpt.manifest.root, "the countersignature is for another root")
            origin = f"with a countersignature dated {words} (check it with `openssl ts -verify`)"
        return {**self._reading(),
                "Span": f"from {brief(start) if start else 'the start'} to "
                        f"{brief(end) if end < END_OF_TIME else 'the end'}",
                "Devices": f"only {', '.join(map(roster.describe, excerpt.devices))}" if excerpt.devices else "all",
                "Authority": f"{roster.authority.hex()}, roster version {roster.version}",
                "Cut from root": f"{excerpt.manifest.root.hex()}, {origin}"}

    def closing_lines(self) -> list[str]:
        store = self._excerpt.store
        facts = {"Verified": f"{sum(1 for _ in store.stamps())} records, {len(store.records)} entries, "
                             f"{len(store.receipts)} receipts, {sum(map(len, self._evidence.notes.values()))} notes",
                 "Logs of": f"{len({log[0] for log in self._logs})} devices, each cut to this excerpt's span"}
        if lost := sorted({each.device for each in self.findings if each.kind == "missing disk"}):
            names = [*map(self._describe, lost[:MOST_NAMED]), *["..."] * (len(lost) > MOST_NAMED)]
            facts["Disks missing"] = f"{len(lost)}: {', '.join(names)}"
        return [self.verdict(), *(f"{name:<16}: {value}" for name, value in {**facts, **self.facts()}.items())]

    def _in_plain_words(self, finding: Finding) -> str:
        words = PLAIN_WORDS if self._version > 3 else EARLY_WORDS
        what = words.get(finding.kind, "something is damaged: " * (finding.kind == "damaged") + finding.detail)
        if finding.kind in ("gap", "lost tail"):
            what = ("part of its diary of its neighbours is missing" if finding.journal
                    else "some of its records are missing")
        where = f' In the audit, this is "{_subject(finding)}".' if finding.boot else ""
        return f"{self._describe(finding.device)}: {what}{self._when(finding.when)}.{where}"

    def timeless(self) -> int:
        """How many stamps may belong in the span, though they have no time."""
        counts = self._evidence.timeless
        counted = sum(counts[device] for device in filter(self._excerpt.chosen, counts))
        return counted + self._excerpt.overlooked if self._excerpt.during else 0

    def missing(self) -> list[str]:
        """What the pages list as missing, in their order."""
        excerpt = self._excerpt
        lines = [f"Events that have no time, and so may belong in this span though they are not listed: "
                 f"{'at most ' * (self._version > 3)}{count}." for count in [self.timeless()] if count]
        doubted = {each.device for each in excerpt.manifest.findings if each.kind in DOUBTS and excerpt.during}
        lines += [f"Some times of {self._describe(device)} are in doubt, so more of its events may belong in this span."
                  for device in filter(excerpt.chosen, sorted(doubted))]
        if not any(journal for _, _, journal in self._logs):
            lines.append("The events were not checked for flags against their devices, "
                         "as the archive holds no journal.")
        blind = [each for each in self._missing if each.kind in OPEN_TAILS]
        lines += [self._in_plain_words(each) for each in self._missing if each.kind not in OPEN_TAILS]
        if len(blind) > MOST_BLIND_SPOTS:
            devices = len({each.device for each in blind})
            lines.append(f"The logs of {devices} of the devices are not known to be complete, so they may have "
                         "recorded more. The audit says from when." if self._version > 3 else
                         f"The own disks of {devices} of the devices are not here, so they may have recorded more. "
                         "The audit names them.")
        return lines + [self._in_plain_words(each) for each in blind if len(blind) <= MOST_BLIND_SPOTS]
