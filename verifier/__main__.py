"""python3 -m verifier RECORD... --roster ROSTER: one line of JSON for each record, with `meshtime verify`'s names.

Each record is held against RECORD.receipts, if there is such a file.
Exits 0 if every record verifies, 1 if one does not, and 2 if a file cannot be read or the roster is bad.
"""

import argparse
import json
import sys
from pathlib import Path

from . import Refused, read_receipts, read_roster, verify
from .entry import MAX_RECORD
from .report import report
from .wire import require


def main() -> int:
    parser = argparse.ArgumentParser(prog="python3 -m verifier", description=__doc__)
    parser.add_argument("records", nargs="+", type=Path, metavar="RECORD")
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
            with path.open("rb") as file:
                record = file.read(MAX_RECORD + 1)
            beside = Path(f"{path.resolve()}.receipts")
            receipts = read_receipts(beside.read_bytes()) if beside.exists() else []
            try:
                print(json.dumps(report(verify(record, roster, event, receipts))))
            except Refused as why:
                print(json.dumps({"verified": False, "file": str(path), "error": str(why)}))
                status = 1
    except (OSError, Refused) as error:
        print(f"verifier: {error}", file=sys.stderr)
        return 2
    return status


sys.exit(main())
