"""The list of open bugs. Run it to write docs/known-issues.md, or with --check to compare them."""

import re
import sys
import tomllib
from dataclasses import dataclass
from pathlib import Path

HERE = Path(__file__).resolve().parent
PAGE = HERE.parents[1] / "docs" / "known-issues.md"
TABLE = re.compile(r"^\| bug \| what is still wrong \|\n(?:\|.*\n)*", re.MULTILINE)
# Lost records, wrong time and false verdicts come first.
KINDS = "RTVLOCS"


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


def main() -> str | None:
    before = PAGE.read_text()
    table = "| bug | what is still wrong |\n| --- | --- |\n" + "".join(map(row, read()))
    after, found = TABLE.subn(lambda _: table, before)
    assert found == 1, "the page needs one table of known issues"
    if "--check" in sys.argv:
        return None if after == before else "The known issues are out of date: run tests/bugs/open_bugs.py"
    PAGE.write_text(after)
    return None


if __name__ == "__main__":
    sys.exit(main())
