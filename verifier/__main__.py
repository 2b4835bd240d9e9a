"""python3 -m verifier RECORD... --roster ROSTER: one line of JSON for each record, with `meshtime verify`'s names.

Exits 0 if every record verifies, 1 if one does not, and 2 if a file cannot be read or the roster is bad.
"""

import argparse
import json
import sys
from pathlib import Path

from . import Refused, read_roster, verify
from .record import MAX_RECORD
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
            try:
                print(json.dumps(report(verify(record, roster, event))))
            except Refused as why:
                print(json.dumps({"verified": False, "file": str(path), "error": str(why)}))
                status = 1
    except (OSError, Refused) as error:
        print(f"verifier: {error}", file=sys.stderr)
        return 2
    return status


sys.exit(main())
