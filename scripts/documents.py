#!/usr/bin/env python3
"""Writes the journal's index. With --check, fails if that is stale, or if a page links to nothing."""

import re
import sys
from collections.abc import Iterator
from pathlib import Path

ROOT = Path(__file__).resolve().parent.parent
JOURNAL = ROOT / "journal"
AREAS = {"time": "Time", "air": "The air", "records": "Records", "archive": "Archives and inquiries",
         "hosts": "Hosts and fleets", "lab": "The lab"}
OPENING = """# Why it is as it is

Each entry is one decision: the problem, every option that was tried with its numbers, and what failed. Its figures are
of its day, and [the manual](../README.md#documents) has today's. [bugs/](bugs/) has the cause and cure of single
bugs. `scripts/documents.py` writes this index.
"""


def index() -> str:
    text = OPENING
    for area, heading in AREAS.items():
        entries = sorted((page.read_text().splitlines()[0].removeprefix("# "), page.relative_to(JOURNAL))
                         for page in (JOURNAL / area).glob("*.md"))
        text += f"\n## {heading}\n\n" + "".join(f"- [{title}]({path})\n" for title, path in entries)
    return text


def prose(page: Path) -> str:
    return re.sub(r"^```.*?^```", "", page.read_text(), flags=re.MULTILINE | re.DOTALL)


def anchors(page: Path) -> set[str]:
    return {re.sub(r"[^\w -]", "", heading.lower()).replace(" ", "-")
            for heading in re.findall(r"^#+ (.*)", prose(page), re.MULTILINE)}


def dead_links() -> Iterator[str]:
    """The journal's headings are of its day too, so only its files are checked."""
    folders = [each for each in ROOT.iterdir() if each.is_dir() and not each.name.startswith((".", "build", "out"))]
    for page in [*ROOT.glob("*.md"), *(each for folder in folders for each in folder.rglob("*.md"))]:
        for path, anchor in re.findall(r"\]\(([^)#:\s]*)(?:#([^)\s]*))?\)", re.sub(r"`[^`\n]*`", "", prose(page))):
            target = page.parent / path if path else page
            if not target.exists() or (anchor and JOURNAL not in page.parents and anchor not in anchors(target)):
                yield f"{page.relative_to(ROOT)}: nothing is at {path}{'#' if anchor else ''}{anchor}"


def main() -> int:
    problems = []
    if sys.argv[1:] != ["--check"]:
        (JOURNAL / "README.md").write_text(index())
    elif (JOURNAL / "README.md").read_text() != index():
        problems.append("journal/README.md is stale: run scripts/documents.py")
    problems += dead_links()
    print("\n".join(problems) or "The index is current, and every link leads somewhere.")
    return 1 if problems else 0


if __name__ == "__main__":
    sys.exit(main())
