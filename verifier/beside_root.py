"""Judges the findings that an excerpt has beside its root: "An excerpt" in docs/formats-archive.md."""

from collections import defaultdict

from .entry import Entry, read_entry, read_envelope
from .manifest import ALL_TIME, DOUBTS, KINDS, LOSSES, WHOLE_ARCHIVE, Finding, Manifest
from .receipts import read_receipt
from .roster import Roster
from .store import Store
from .wire import SECOND, Reader, Start, require

ACCUSATION = 1
FLAG_DELAY, REACH = 60 * SECOND, 80 * SECOND
LAST_STAMPS = ("its device may have stopped before neighbours could check its clock again (nothing here shows yet that "
               "it ran on), so it can have been as late as they first saw it")
LOST_JOURNAL = "the archive was damaged, and lacks part of the journal of device "
FORGED = "the excerpt has a finding with no evidence, which no root covers"


def _times_accused(entries: list[Entry], device: int) -> list[list[int]]:
    """From each accusation to its clearing."""
    times: list[list[int]] = []
    raised: dict[Start, list[list[int]]] = defaultdict(list)
    for entry in entries:
        for reader in (Reader(body) for kind, body in entry.notes if kind == ACCUSATION and entry.stream):
            accused, _, cleared, _ = reader.u(32), reader.u(8), reader.u(8), reader.take(16)
            when = [reader.i64() - REACH, reader.i64() + REACH] if reader.u(8) else None
            if accused == device and not cleared:
                times.append([(when or ALL_TIME)[0], ALL_TIME.latest])
                raised[entry.issuer].append(times[-1])
            elif accused == device and when:
                for time in raised.pop(entry.issuer, []):
                    time[1] = when[1]
    return times


def _is_of_last_stamps(finding: Finding) -> bool:
    """It says only that evidence is lacking, and changes no order."""
    return (finding.kind, finding.detail) == ("unwitnessed", LAST_STAMPS)


def is_of_a_lost_journal(finding: Finding) -> bool:
    """Its first place is then the device."""
    return ((*finding[:3], finding.kind, finding.detail)
            == (WHOLE_ARCHIVE, 0, False, "spoilt copy", f"{LOST_JOURNAL}{finding.first}"))


def _shows_the_loss(manifest: Manifest, finding: Finding) -> bool:
    """Version 0.7 sealed the damage and what that cost a journal, but not that an excerpt must heed them."""
    is_mended = any((each.device, each.kind) == (WHOLE_ARCHIVE, "unread") for each in manifest.findings)
    return any(each.device == finding.first and each.kind in (LOSSES if is_mended else ["damaged"])
               and (each.journal or not each.boot) and each.when.earliest <= finding.when.earliest
               for each in manifest.findings)


def may_lie_beside(manifest: Manifest, finding: Finding) -> bool:
    """Only what the manifest's writer did not look for, and no caution that would be shown in place of a sealed one."""
    if is_of_a_lost_journal(finding):
        return _shows_the_loss(manifest, finding)
    if not _is_of_last_stamps(finding):
        return manifest.version == 1 and finding.kind in KINDS
    return manifest.version < 4 and not any(
        (sealed.kind, *sealed[:3]) == (finding.kind, *finding[:3])
        and sealed.first <= finding.last and finding.first <= sealed.last for sealed in manifest.findings)


def is_borne_out(finding: Finding, store: Store, roster: Roster) -> bool:
    """For a root of version 1. Raises Refused if it is not, and would change the order of events."""
    if finding.kind not in DOUBTS:
        return _is_of_last_stamps(finding) or is_of_a_lost_journal(finding)
    if finding.kind == "disputed" and roster.devices[finding.device].revoked:
        return True
    entries = [read_entry(read_envelope(record)[2]) for _, record in store.records]
    log = [each for each in entries if (*each.issuer, each.stream) == finding[:3] and each.stamps]
    named = [each for each in log if finding.first <= each.seq <= finding.last]
    accused = _times_accused(entries, finding.device)
    for entry in named:
        held = (read_receipt(data).said.held for place, data in store.receipts if place == (*finding[:3], entry.seq))
        edges = [edge for each in (*(stamp.answer.interval or ALL_TIME for stamp in entry.stamps), *held)
                 for edge in each or ()]
        admitted = any(stamp.own_clock_fault and later.stamps[-1].counter - entry.stamps[-1].counter <= FLAG_DELAY
                       for later in log if later.seq >= entry.seq for stamp in later.stamps)
        met = any(first <= max(edges) and min(edges) <= last for first, last in accused)
        require(finding.kind == "flagged" and (admitted or met), FORGED)
    return bool(named or finding.kind == "flagged" and accused)
