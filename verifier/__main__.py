"""python3 -m verifier FILE... --roster ROSTER: one line of JSON for each record, with `meshtime verify`'s names.

A FILE is a record, which is held against FILE.receipts and FILE.cover if they are there. It may also be an archive, an
excerpt, or a stopped device's folder, whose every stamp is held against the receipts and accusations in it.

Exits 0 if every record verifies, 1 if one does not or is in doubt, and 2 if a file cannot be read or the roster is bad.
"""

import argparse
import contextlib
import json
import sys
from collections.abc import Iterator
from pathlib import Path

from . import Refused, Roster, read_receipts, read_roster, verify
from .accusations import ACCUSATION, Accusations
from .covers import covered_in, place_of, proves_cover
from .entry import MAX_RECORD, Entry, read_entry, read_envelope
from .receipts import Receipt
from .record import Verified, check_entry, survey_for
from .report import report
from .store import Store, stores_in
from .wire import require


def covered_beside(path: Path, record: bytes, roster: Roster) -> set[bytes]:
    beside = Path(f"{path.resolve()}.cover")
    if not beside.exists():
        return set()
    entry = read_entry(read_envelope(record)[2])
    return {entry.hash} if proves_cover(beside.read_bytes(), place_of(entry), entry.hash, roster) else set()


def accusing_entries(stores: list[Store], roster: Roster) -> Iterator[Entry]:
    """Those that are soundly signed, in the order of their logs."""
    for _, record in sorted({each for store in stores for each in store.records if each[0].stream}):
        with contextlib.suppress(Refused):
            _, _, payload, signature = read_envelope(record)
            entry = read_entry(payload)
            if any(kind == ACCUSATION for kind, _ in entry.notes):
                check_entry(entry, payload, signature, roster)
                yield entry


def with_accusations(verified: Verified, record: bytes, roster: Roster, flags: Accusations) -> Verified:
    device, stated = verified.issuer.device, verified.stamp.answer.interval
    if not (accusers := flags.accusers(device, stated)):
        standing = sorted(flags.uncleared(device, stated))
        caution = f"devices {standing} accused its device and never cleared it, so `meshtime verify` may doubt it"
        return verified._replace(caution="; ".join(filter(None, [verified.caution, caution]))) if standing else verified
    survey = survey_for(read_entry(read_envelope(record)[2]), roster)
    caution = f"its device was accused, then or within a minute, by devices {sorted(accusers)}"
    return verified._replace(
        caution="; ".join(filter(None, [verified.caution, caution])),
        in_doubt=verified.in_doubt or flags.convict(device, stated, survey, roster.terms.tolerated_faults))


def records_in(path: Path, stores: list[Store], roster: Roster) -> Iterator[tuple[bytes, list[Receipt], set[bytes]]]:
    """Each with its receipts, and the hashes of the entries that are under a cover."""
    for store in stores:
        covered = covered_in(store, roster)
        yield from ((record, receipts, covered) for record, receipts in store.stamps())
    if not stores:
        with path.open("rb") as file:
            record = file.read(MAX_RECORD + 1)
        beside = Path(f"{path.resolve()}.receipts")
        receipts = read_receipts(beside.read_bytes()) if beside.exists() else []
        yield record, receipts, covered_beside(path, record, roster)


def main() -> int:
    parser = argparse.ArgumentParser(prog="python3 -m verifier", description=__doc__)
    parser.add_argument("records", nargs="+", type=Path, metavar="FILE")
    parser.add_argument("--roster", required=True, type=Path)
    parser.add_argument("--authority", type=bytes.fromhex, help="the public key that must have signed the roster")
    parser.add_argument("--event", type=Path, help="the file that was stamped")
    arguments = parser.parse_args()
    status = 0
    try:
        roster = read_roster(arguments.roster.read_bytes())
        require(arguments.authority in (None, roster.authority), "the roster is signed by another authority")
        event = arguments.event.read_bytes() if arguments.event else None
        for path in arguments.records:
            stores = [Store(each) for each in stores_in(path)]
            flags = Accusations(accusing_entries(stores, roster), ())
            for record, receipts, covered in records_in(path, stores, roster):
                try:
                    verified = with_accusations(verify(record, roster, event, receipts, covered), record, roster, flags)
                    print(json.dumps(report(verified)))
                    status |= verified.in_doubt
                except Refused as why:
                    print(json.dumps({"verified": False, "file": str(path), "error": str(why)}))
                    status = 1
    except (OSError, Refused) as error:
        print(f"verifier: {error}", file=sys.stderr)
        return 2
    return status


sys.exit(main())
