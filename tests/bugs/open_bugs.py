"""The list of open bugs. Run it to write docs/known-issues.md, or with --check to compare them."""

import sys
import tomllib
from dataclasses import dataclass
from pathlib import Path

HERE = Path(__file__).resolve().parent
PAGE = HERE.parents[1] / "docs" / "known-issues.md"
OPENING = """# Known issues

These bugs are open, and the worst kinds come first.
Each in the tables has a [test that shows it](../tests/bugs/README.md).
"""
HEADINGS = {"R": "Stamps that can be lost", "TVLO": "Wrong, doubtful or misleading answers",
            "CS": "Time that is wide or missing, and other poor service"}
KINDS = "".join(HEADINGS)


@dataclass(frozen=True)
class Bug:
    name: str
    issue: str
    test: str
    fails_with: str
    sometimes: bool = False


def read() -> list[Bug]:
    bugs = [Bug(file.stem, **tomllib.loads(file.read_text())) for file in (HERE / "open").glob("*.toml")]
    return sorted(bugs, key=lambda bug: (KINDS.index(bug.name[0]), len(bug.name), bug.name))


def row(bug: Bug) -> str:
    assert " " in bug.test or (HERE / bug.test).is_file(), f"{bug.name} names a case that does not exist"
    assert bug.fails_with, f"{bug.name} does not say how it fails"
    issue = " ".join(bug.issue.split()).replace("|", "\\|")
    return f"| [{bug.name}](../tests/bugs/open/{bug.name}.toml) | {issue} |\n"


def section(kinds: str) -> str:
    rows = "".join(row(bug) for bug in read() if bug.name[0] in kinds)
    return rows and f"\n## {HEADINGS[kinds]}\n\n| bug | what is still wrong |\n| --- | --- |\n{rows}"


def main() -> str | None:
    before = PAGE.read_text()
    after = OPENING + "".join(map(section, HEADINGS)) + (HERE / "untested.md").read_text(encoding="utf-8")
    if "--check" in sys.argv:
        return None if after == before else "The known issues are out of date: run tests/bugs/open_bugs.py"
    PAGE.write_text(after)
    return None


if __name__ == "__main__":
    sys.exit(main())
