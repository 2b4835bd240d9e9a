"""python3 -m verifier.bundle FOLDER: checks a folder that `meshtime bundle` wrote.

Exits 0 if all of it holds, 1 if some of it is false or the evidence has faults, and 2 if a file cannot be read.
"""

import argparse
import io
import re
import sys
from collections import Counter
from collections.abc import Iterator
from hashlib import sha256
from pathlib import Path

from .audit import Audit
from .civil import WRITERS_LIST_ENDS
from .countersignature import read_countersignature
from .early import voided_places
from .events import Event, Evidence
from .excerpt import Excerpt
from .excerpt_rows import check_rows
from .lost_flags import FLAG_MAY_BE_LOST
from .pages import Page
from .parted_tries import parted_tries
from .roster import Roster
from .store import Store
from .timeline import Timeline, read_csv, write_csv
from .wire import SECOND, Refused, require

CAUSES = {"Span": "span than the excerpt's", "Devices": "choice of devices than the excerpt's"}
FILES = {"README.html", "audit.txt", "excerpt", "manifest", "manifest.tsr", "roster", "timeline.csv", "timeline.html"}
LITTER = re.compile(
    r"\.(_.*|DS_Store|Spotlight-V100|Trash(es|-\d+)?|fseventsd|TemporaryItems|DocumentRevisions-V100|VolumeIcon\.icns|"
    r"apdisk|localized|directory|~lock\..*#)|~\$.*|lost\+found|Thumbs\.db|[dD]esktop\.ini|\$RECYCLE\.BIN|"
    r"System Volume Information|__MACOSX|@eaDir", re.ASCII)
OTHER_MODULES = ("__init__", "__main__", "bundle", "counters", "judge", "report")
"""Of this package, though not imported by that name here."""
CODE = re.compile(r"verifier/(\w+\.py|__pycache__/\w[\w.-]*\.pyc)", re.ASCII)


def _unchecked_files(bundle: Path, folder: Path) -> Iterator[Path]:
    """What a desktop has left, and code that is no part of this program. Anything else that was added is refused."""
    for path in folder.iterdir():
        name = path.relative_to(bundle)
        if LITTER.fullmatch(path.name):
            yield name
        elif path.is_dir() and not path.is_symlink():
            yield from _unchecked_files(bundle, path)
        else:
            is_code = CODE.fullmatch(name.as_posix())
            require(not path.is_symlink() and (is_code or str(name) in FILES and path.stat().st_size),
                    f"{name} is no part of a bundle, and nothing vouches for it")
            if is_code and f"verifier.{name.stem}" not in sys.modules and name.stem not in OTHER_MODULES:
                yield name.parent if name.suffix == ".pyc" else name


def _check_form(folder: Path, page: Page, rows: list[dict[str, str]]) -> None:
    """From version 4, every byte follows from the excerpt."""
    digest = sha256((folder / "excerpt").read_bytes()).hexdigest()
    require(page.facts["Archive"] == f"an excerpt, whose SHA-256 is {digest}", "the pages are of another excerpt")
    header, _, body = (folder / "timeline.csv").read_bytes().decode(errors="replace").partition("\n")
    require(body == write_csv(rows) and all(header.split(",") == list(row) for row in rows[:1]),
            "timeline.csv was saved in another form")
    require((folder / "audit.txt").read_bytes().endswith(b"\n"), "audit.txt was cut short")
    page.check_form(header.split(","))


def _open_excerpt(folder: Path, authority: bytes | None, root: bytes | None) -> Excerpt:
    excerpt, reply = Excerpt(Store(folder / "excerpt")), folder / "manifest.tsr"
    require([(folder / name).read_bytes() for name in ("roster", "manifest")]
            == [excerpt.roster_file, excerpt.manifest.text], "the roster or the manifest is not the excerpt's")
    require(authority in (None, excerpt.roster.authority), "the roster is signed by another authority")
    require(root in (None, excerpt.manifest.root), "the excerpt was cut from another root")
    print(f"Authority: {excerpt.roster.authority.hex()}{'' if authority else ' (not compared: give --authority)'}")
    print(f"Root: {excerpt.manifest.root.hex()}{'' if root else ' (not compared: give --root)'}")
    require(excerpt.countersignature == (reply.read_bytes() if reply.exists() else b""),
            "the countersignature is not the excerpt's")
    excerpt.check_complete()
    return excerpt


def _check_heading(page: Page, audit: Audit) -> None:
    for name, value in audit.facts().items():
        if page.version == 1:  # It gave a countersignature's time only to the second.
            value = re.sub(r"(dated [^.Z]*)\S*Z.* (?=\(check)", r"\1Z ", value)
        require(page.facts[name] == value,
                f"the pages state another {CAUSES.get(name, 'authority or root')}: '{name}' should be {value!r}")
    for line in Counter(audit.missing()) - Counter(page.missing):
        require(False, f"the pages do not say what is missing: {line}")


def _check_audit(lines: list[str], page: Page, audit: Audit, has_faults: bool) -> list[str]:
    """Returns the findings in audit.txt that neither the excerpt nor its manifest bears out."""
    stated, derived = Counter(lines), Counter(map(audit.line, audit.findings))
    require(page.facts["Audit"] in stated, "the pages do not give the audit's verdict")
    old_wording = "caution key: " if page.version == 1 else "\n"
    for line in derived - stated:
        require(line.startswith(old_wording), f"audit.txt leaves out a finding: {line}")
    unfounded = [line for line in stated - derived
                 if re.match("FAULT|caution|unknown", line) and not line.startswith(old_wording)]
    # Only a check of signatures and bounds finds what a manifest lacks. `Evidence` words that in its own way.
    for line in unfounded:
        require(line.startswith("FAULT   damaged: ") and has_faults,
                f"audit.txt has a finding with no evidence: {line}")
    if unfounded:
        require(page.facts["Audit"].startswith("NOT SOUND"), "the audit hides a fault")
        return unfounded
    require(page.facts["Audit"] == audit.verdict(), "the audit's verdict is false")
    require(page.version == 1 or stated - derived == Counter(audit.closing_lines()), "audit.txt has false totals")
    require(page.missing == audit.missing() if page.version > 3 else len(page.missing) == len(audit.missing()),
            "the pages call something missing that is not")
    return []


def _unproven(events: list[Event], timeline: Timeline, roster: Roster, page: Page) -> Iterator[str]:
    """What the release that wrote a bundle took for proven, and this one does not."""
    if page.version < 4 and (revoked := sum(bool(roster.devices[each.issuer.device].revoked) and not each.doubt
                                            for each in events)):
        yield f"{revoked} rows are in doubt, as their devices were revoked, and only dates told them from a thief's"
    if narrowed := sum(any(not note.allows_for_steps for note in event.notes) for event in events):
        yield (f"the times and orders of {narrowed} rows are not proven, as notes of an early release narrow them, "
               "and allow for no step of a counter")
    if 4 < page.version < 8 and (rows := timeline.count_overclaims(roster)):
        yield (f"{rows} rows give hindsight time as mesh time, or an order that rests on a third device's word, as "
               "their release did")
    if page.version < 3 and timeline.rows != Timeline([each._replace(unbroken=None) for each in events], roster,
                                                      page.zone, page.version).rows:
        yield "some gaps or orders are not proven, as they go by a counter for over 54 s, and that may have stepped"


def check(folder: Path, authority: bytes | None, root: bytes | None) -> tuple[list[str], list[str], bool]:
    """Raises Refused if the bundle is false. Returns its faults, any cautions, and whether more is known to exist."""
    def text(name: str) -> str:
        return (folder / name).read_bytes().decode(errors="replace")

    excerpt, page = _open_excerpt(folder, authority, root), Page(text("timeline.html"))
    old = page.version == 1
    WRITERS_LIST_ENDS.set(page.leap_list_ends)
    require(max(page.version, 2) > excerpt.manifest.version, "the pages are of an earlier version than the manifest")
    excerpt.roster.mesh_time_dates = page.version < 3
    excerpt.roster.names_show_marks = page.version < 5
    if page.version < 3:
        excerpt.disorder = 120 * SECOND
    evidence = Evidence(excerpt, page.version, voided_places(text("audit.txt")))
    audit = Audit(excerpt, evidence, page.zone, page.facts["Span"], page.version)
    check_rows(excerpt)
    # Version 0.5 left tries out in good faith.
    parted = [f"another try of the event of {each} is not here" for each in parted_tries(excerpt)]
    require(page.version < 5 or not parted, min(parted, default=""))
    if unchecked := sorted({str(name) for name in _unchecked_files(folder, folder)}):
        print(f"Not checked, and no part of the evidence: {', '.join(map(repr, unchecked))}")
    _check_heading(page, audit)
    if page.version < 4:
        require(re.fullmatch("an excerpt of [^/]{1,255}", page.facts["Archive"]), "the pages do not name an archive")
        print(f"Archive, by its maker's word alone: {page.facts['Archive']!r}")
    print(f"Span: {page.facts['Span']}; devices: {page.facts['Devices']}")
    print(f"Excerpt: {len(excerpt.store.records)} entries, and no stamp with a time in its span was left out of it")
    for each in dict.fromkeys(audit.unread_gateways + audit.findings):
        if each.kind in ("missing gateway", "awaited"):
            print(f"Not in the archive: {audit.line(each)}")
    if audit.timeless():
        print(f"Not listed: at most {audit.timeless()} stamps that have no time, and so may have come first")

    unfounded = _check_audit(text("audit.txt").removesuffix("\n").split("\n"), page, audit, bool(evidence.faults))
    require(page.facts["Audit"].startswith("NOT SOUND") or not evidence.faults,
            f"the audit hides a fault: {min(evidence.faults, default='')}")
    rows = read_csv(text("timeline.csv"))
    events = evidence.events
    timeline = Timeline(events, excerpt.roster, page.zone, page.version,
                        evidence.journals() if page.version > 3 else ())
    mistakes = timeline.check_csv(rows, page.version)
    page.check_rows(rows)
    doubted = sum(event.doubt for event in events)
    # The audit judges stamps, and an event can be in doubt though each of its tries is sound, or for damage.
    require("IN DOUBT" in page.facts["Audit"]
            or all(event.other_tries or event.caution.endswith(FLAG_MAY_BE_LOST) for event in events if event.doubt),
            "the audit's verdict hides that some times are in doubt")
    dated = read_countersignature(excerpt.countersignature).unix_seconds if excerpt.countersignature else None
    page.check_cover(text("README.html"), f"{len(rows)}, with {doubted} in doubt", dated)
    if page.version > 3:
        _check_form(folder, page, rows)
    on_word = sum(row.get("order_witnessed") == "0" for row in rows)
    print(f"Timeline: {len(rows)} events, {doubted} of them in doubt; its times and orders hold if issuers were honest")
    if not old:
        print(f"Rows whose order against the row above is an issuer's word: {on_word}")
    if page.version < 4:
        print("Not checked, as its roster has no survey: that the witnesses of its rows were neighbours")
    if excerpt.manifest.version == 1:
        print("Not checked, as its root is of an early release: whether counters were watched where a row is narrowed "
              "later, how many stamps with only a group's time may belong in the span, and which disks were read early")
    if excerpt.manifest.version < 4:
        print("Not checked, as its root is of 0.7 or earlier: which of a stopped device's last stamps have a caution")
    if page.version == 4 and (tied := sum(row["basis"] in ("links", "trails") for row in rows)):
        print(f"Not checked: that nobody forged the trails on which the gaps of {tied} rows rest")
    if page.version < 3:
        print("Not checked, as an early release cut it: doubts that it did not look for, which only its archive shows")
    print("Not checked: " + ("in this old bundle, the wording of cautions, the audit's totals, and which orders "
                             "rest on an issuer's word" if old else "what README.html lists under 'It does not check'"))
    outdated: list[str] = []
    faults = [*mistakes, *evidence.faults, *(audit.line(each) for each in audit.findings if each.kind in audit.faults),
              *(f"audit.txt says this, but the evidence here does not show it: {line}" for line in unfounded)]
    if page.version == 4:
        today = Evidence(excerpt, 5)
        rows_today = Timeline(today.events, excerpt.roster, page.zone, 4, today.journals()).rows
        outdated = ["version 0.5 misjudged a retry in it, or did not mark a later name or place, or a blackout"] * (
            rows_today != timeline.rows)
    cautions = [*parted, *outdated, *_unproven(events, timeline, excerpt.roster, page),
                *(f"only its maker's word is behind this: {audit.line(each)}" for each in excerpt.on_its_word)]
    return faults, cautions, page.facts["Audit"].startswith("INCOMPLETE")


def main() -> int:
    parser = argparse.ArgumentParser(prog="python3 -m verifier.bundle", description=__doc__)
    parser.add_argument("folder", type=Path)
    parser.add_argument("--authority", type=bytes.fromhex, help="the public key that must have signed the roster")
    parser.add_argument("--root", type=bytes.fromhex, help="the root of the archive that it must be cut from")
    arguments = parser.parse_args()
    if isinstance(sys.stdout, io.TextIOWrapper):
        sys.stdout.reconfigure(errors="backslashreplace")
    try:
        faults, cautions, incomplete = check(arguments.folder, arguments.authority, arguments.root)
    except OSError as error:
        print(f"verifier: {error}", file=sys.stderr)
        return 2
    except (Refused, ValueError, LookupError, TypeError) as why:
        print(f"NOT VERIFIED: {why}")
        return 1
    for caution in cautions:
        print(f"Caution: {caution}. `meshtime timeline excerpt` gives what is proven")
    for fault in faults:
        print(f"Fault: {fault}")
    print("VERIFIED, WITH FAULTS: the bundle is true to its evidence, but that has faults" if faults else
          "VERIFIED, WITH A CAUTION: its records hold, but its timeline claims more than they prove" if cautions else
          "VERIFIED, BUT INCOMPLETE: its archive lacked a gateway, or records on their way" if incomplete else
          "VERIFIED")
    return 1 if faults else 0


if __name__ == "__main__":
    sys.exit(main())
