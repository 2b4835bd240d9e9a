"""python3 -m verifier FILE... --roster ROSTER: one line of JSON for each record, with `meshtime verify`'s names.

A FILE is a record, which is held against FILE.receipts and FILE.cover if they are there. It may also be an archive, an
excerpt, or a stopped device's folder, whose every stamp is held against all else in it.

Exits 0 if every record verifies, 1 if one does not or is in doubt, and 2 if a file cannot be read or the roster is bad.
"""

import argparse
import contextlib
import json
import sys
from pathlib import Path

from . import Refused, Roster, read_receipts, read_roster, verify
from .covers import place_of, proves_cover
from .entry import MAX_RECORD, choose_stamp, read_entry, read_envelope
from .judge import Judge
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


def record_in(path: Path, roster: Roster) -> tuple[bytes, list[Receipt], set[bytes]]:
    """With its receipts, and its hash if that is under a cover."""
    with path.open("rb") as file:
        record = file.read(MAX_RECORD + 1)
    beside = Path(f"{path.resolve()}.receipts")
    return record, read_receipts(beside.read_bytes()) if beside.exists() else [], covered_beside(path, record, roster)


def id_of(record: bytes) -> str | None:
    with contextlib.suppress(Refused):
        _, unprotected, payload, _ = read_envelope(record)
        return choose_stamp(read_entry(payload), unprotected)[0]
    return None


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
            judge = Judge(stores, roster)
            held = ((record, receipts, judge.covered) for store in stores for record, receipts in store.stamps())
            for record, receipts, covered in held if stores else [record_in(path, roster)]:
                try:
                    verified = verify(record, roster, event, receipts, covered)
                    verified = judge.on(verified, record) if stores else verified
                    print(json.dumps(report(verified) | {"flags_checked": judge.knows_of_flags}))
                    status |= verified.in_doubt
                except Refused as why:
                    print(json.dumps({"verified": False, "id": id_of(record), "file": str(path), "error": str(why)}))
                    status = 1
    except (OSError, Refused) as error:
        print(f"verifier: {error}", file=sys.stderr)
        return 2
    return status


sys.exit(main())
