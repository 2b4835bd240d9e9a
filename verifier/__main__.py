"""python3 -m verifier FILE... --roster ROSTER: one line of JSON for each record, with `meshtime verify`'s names.

A FILE is a record, which is held against FILE.receipts and FILE.cover if they are there. It may also be an archive, an
excerpt, or a stopped device's folder, whose every stamp is held against the receipts in it.

Exits 0 if every record verifies, 1 if one does not or is in doubt, and 2 if a file cannot be read or the roster is bad.
"""

import argparse
import json
import sys
from collections.abc import Iterator
from pathlib import Path

from . import Refused, Roster, read_receipts, read_roster, verify
from .covers import covered_in, place_of, proves_cover
from .entry import MAX_RECORD, read_entry, read_envelope
from .receipts import Receipt
from .report import report
from .store import Store, stores_in
from .wire import require


def covered_beside(path: Path, record: bytes, roster: Roster) -> set[bytes]:
    beside = Path(f"{path.resolve()}.cover")
    if not beside.exists():
        return set()
    entry = read_entry(read_envelope(record)[2])
    return {entry.hash} if proves_cover(beside.read_bytes(), place_of(entry), entry.hash, roster) else set()


def records_in(path: Path, roster: Roster) -> Iterator[tuple[bytes, list[Receipt], set[bytes]]]:
    """Each with its receipts, and the hashes of the entries that are under a cover."""
    stores = stores_in(path)
    for store in map(Store, stores):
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
            for record, receipts, covered in records_in(path, roster):
                try:
                    verified = verify(record, roster, event, receipts, covered)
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
