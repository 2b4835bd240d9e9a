#!/usr/bin/env python3
"""Writes the journal's indexes. With --check, fails if one is stale, or if a page links to nothing."""

import os
import re
import sys
from collections.abc import Iterator
from pathlib import Path

ROOT = Path(__file__).resolve().parent.parent
JOURNAL = ROOT / "journal"
AREAS = {"time": "Time", "air": "The air", "records": "Records", "archive": "Archives and inquiries",
         "hosts": "Hosts and fleets", "lab": "The lab", ".": "Other decisions"}
BUG_AREAS = {"time": "Wrong times", "service": "Wide or missing time", "records": "Records", "verdicts": "Verdicts",
             "crashes": "Crashes", "operating": "Operating a mine", "library": "Libraries", "lab": "The lab"}
LINK = re.compile(r"\]\(([^)#:\s]*)(#[^)\s]*)?\)")
STATUS = "**Status:** "
OPENING = f"""# Why it is as it is

Each entry is one decision: the problem, every option that was tried with its numbers, and what failed. Its figures are
of its day, and [the manual](../README.md#documents) has today's. [Single bugs](bugs/README.md) have an index of their
own.

`scripts/documents.py` writes this index from each entry's title and first paragraph, which gives the result. A decision
stands unless its entry has a paragraph that begins with `{STATUS.strip()}`. Add one when you replace it.
"""
BUGS_OPENING = """# Single bugs

Each entry has one bug's cause, and its cure or the attempts that failed.
[The known issues](../../docs/known-issues.md) say which are open. `scripts/documents.py` writes this index.
"""


def title(page: Path) -> str:
    return page.read_text().splitlines()[0].removeprefix("# ")


def entries(folder: Path) -> list[Path]:
    """In the order of their titles, with R9 before R10."""
    pages = set(folder.glob("*.md")) - {folder / "README.md"}
    return sorted(pages, key=lambda page: (re.sub(r"\d+", lambda n: n[0].zfill(9), title(page)), page))


def cell(page: Path, paragraph: str) -> str:
    """An entry's paragraph on one line of the index, from which its links must still lead."""
    def moved(link: re.Match[str]) -> str:
        return f"]({os.path.relpath(page.parent / (link[1] or page.name), JOURNAL)}{link[2] or ''})"
    return LINK.sub(moved, " ".join(paragraph.split())).replace("|", r"\|")


def decision(page: Path) -> str:
    paragraphs = re.split(r"\n\s*\n", re.sub(r"^#.*", "", prose(page), flags=re.MULTILINE).strip())
    result = next((each for each in paragraphs if not each.startswith(STATUS)), "")
    status = next((each.removeprefix(STATUS) for each in paragraphs if each.startswith(STATUS)), "Stands.")
    return f"| [{title(page)}]({page.relative_to(JOURNAL)}) | {cell(page, result)} | {cell(page, status)} |\n"


def index() -> str:
    text = OPENING
    for area, heading in AREAS.items():
        if rows := "".join(map(decision, entries(JOURNAL / area))):
            text += f"\n## {heading}\n\n| decision | result | today |\n| --- | --- | --- |\n{rows}"
    return text


def bugs_index() -> str:
    text = BUGS_OPENING
    for folder in sorted(each for each in (JOURNAL / "bugs").iterdir() if each.is_dir()):
        text += f"\n## {BUG_AREAS.get(folder.name, folder.name.capitalize())}\n\n"
        text += "".join(f"- [{title(page)}]({folder.name}/{page.name})\n" for page in entries(folder))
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
        for path, anchor in LINK.findall(re.sub(r"`[^`\n]*`", "", prose(page))):
            target = page.parent / path if path else page
            if not target.exists() or (anchor and JOURNAL not in page.parents and anchor[1:] not in anchors(target)):
                yield f"{page.relative_to(ROOT)}: nothing is at {path}{anchor}"


def main() -> int:
    problems = []
    for page, text in {JOURNAL / "README.md": index(), JOURNAL / "bugs/README.md": bugs_index()}.items():
        if sys.argv[1:] != ["--check"]:
            page.write_text(text)
        elif not page.exists() or page.read_text() != text:
            problems.append(f"{page.relative_to(ROOT)} is stale: run scripts/documents.py")
    problems += dead_links()
    print("\n".join(problems) or "The indexes are current, and every link leads somewhere.")
    return 1 if problems else 0


if __name__ == "__main__":
    sys.exit(main())
