"""python3 -m verifier.bundle FOLDER: checks a folder that `meshtime bundle` wrote.

Exits 0 if all of it holds, 1 if some of it is false or the evidence has faults, and 2 if a file cannot be read.
"""

import argparse
import sys
from pathlib import Path

from .events import Evidence
from .excerpt import Excerpt
from .pages import Page
from .timeline import check_csv
from .wire import Refused, require


def check(folder: Path, authority: bytes | None, root: bytes | None) -> list[str]:
    """Raises Refused if the bundle is false. Returns the faults in its evidence, which it must own up to."""
    def text(name: str) -> str:
        return (folder / name).read_bytes().decode(errors="replace")

    roster_file, manifest = ((folder / name).read_bytes() for name in ("roster", "manifest"))
    excerpt = Excerpt(folder / "excerpt")
    require((roster_file, manifest) == (excerpt.roster_file, excerpt.manifest),
            "the roster or the manifest is not the excerpt's")
    require(authority in (None, excerpt.roster.authority), "the roster is signed by another authority")
    require(root in (None, excerpt.root), "the excerpt was cut from another root")
    print(f"Authority: {excerpt.roster.authority.hex()}{'' if authority else ' (not compared: give --authority)'}")
    print(f"Root: {excerpt.root.hex()}{'' if root else ' (not compared: give --root)'}")
    reply = folder / "manifest.tsr"
    require(excerpt.countersignature == (reply.read_bytes() if reply.exists() else b""),
            "the countersignature is not the excerpt's")
    excerpt.check_complete()
    page = Page(text("timeline.html"))
    page.check_heading(excerpt)
    print(f"Span: {page.facts['Span']}; devices: {page.facts['Devices']}")
    print(f"Excerpt: {len(excerpt.store.records)} entries, and nothing in its span was left out of it")

    evidence = Evidence(excerpt)
    rows, unfounded = check_csv(text("timeline.csv"), evidence.events, excerpt.roster, page.zone)
    page.check_rows(rows, excerpt.roster)
    doubted = sum(row["in_doubt"] == "1" for row in rows)
    page.check_cover(text("README.html"), f"{len(rows)}, with {doubted} in doubt")
    print(f"Timeline: {len(rows)} events, {doubted} of them in doubt; every time and order in it is proven")

    verdict = page.facts["Audit"]
    require(verdict in text("audit.txt").splitlines(), "the pages do not give the audit's verdict")
    require(not doubted or "IN DOUBT" in verdict, "the audit's verdict hides that some times are in doubt")
    sound = verdict.startswith("SOUND")
    require(not (sound and evidence.faults), f"the audit hides a fault: {min(evidence.faults, default='')}")
    return (evidence.faults or ([] if sound else ["see audit.txt"])) + unfounded


def main() -> int:
    parser = argparse.ArgumentParser(prog="python3 -m verifier.bundle", description=__doc__)
    parser.add_argument("folder", type=Path)
    parser.add_argument("--authority", type=bytes.fromhex, help="the public key that must have signed the roster")
    parser.add_argument("--root", type=bytes.fromhex, help="the root of the archive that it must be cut from")
    arguments = parser.parse_args()
    try:
        faults = check(arguments.folder, arguments.authority, arguments.root)
    except OSError as error:
        print(f"verifier: {error}", file=sys.stderr)
        return 2
    except (Refused, ValueError, KeyError, TypeError) as why:
        print(f"NOT VERIFIED: {why}")
        return 1
    for fault in faults:
        print(f"Fault: {fault}")
    print("VERIFIED, WITH FAULTS: the bundle is true to its evidence, but that has faults" if faults else "VERIFIED")
    return 1 if faults else 0


if __name__ == "__main__":
    sys.exit(main())
