"""The list of open bugs. Run it to write the page of known issues, or with --check to compare that."""

import re
import sys
import tomllib
from collections.abc import Mapping, Sequence
from dataclasses import dataclass, field
from pathlib import Path

HERE = Path(__file__).resolve().parent
ROOT = HERE.parents[1]
PAGE = "docs/known-issues.md"
OPENING = """# Known issues

These bugs are open, and the worst come first. Each one's name leads to a [test that shows it](../tests/bugs/README.md).
Those marked `sometimes` there are races or rare faults, which their tests may miss.
[The README](../README.md#known-issues) has the precautions. `tests/bugs/open_bugs.py` writes this page.
"""
# By the letter of a bug's name. Each has a row in the README's table of risks.
HEADINGS = {"R": "Stamps that can be lost", "T": "Wrong times", "V": "Wrong verdicts",
            "HC": "What a stranger or a liar can do", "LO": "Misleading answers", "S": "Wide or missing time"}
IMPOSSIBLE = "What no design can tell"
UNTESTED = "Seen but not yet tested"
# What holds of every bug under a heading, so that no entry repeats it.
PREFACES = {HEADINGS["R"]: "A stamp is *late* if one fall could still destroy it after the promised minute. "
                           "The mine then reports it as exposed, unless it is misled as below.\n\n",
            HEADINGS["S"]: "None of these makes an interval wrong.\n\n"}
KINDS = "".join(HEADINGS)


@dataclass(frozen=True)
class Bug:
    name: str
    issue: str
    test: str
    fails_with: str
    sometimes: bool = False
    breaks: Sequence[str] = ()
    most: int | None = None
    figure: Sequence[float] = ()
    tries: int = 6
    rank: int = 2
    impossible: bool = False
    also: Mapping[str, int] = field(default_factory=dict)

    def names(self, breach: str) -> bool:
        return breach in (*self.breaks, *re.findall(r"\w+", self.fails_with))

    def explains(self, failure: str) -> bool:
        """The first group in `fails_with` is a figure, if the bug has a range for one."""
        found = re.search(self.fails_with, failure)
        return bool(found and (not self.figure or self.figure[0] <= float(found[1]) <= self.figure[1]))

    def heading(self) -> str:
        return IMPOSSIBLE if self.impossible else next(HEADINGS[kinds] for kinds in HEADINGS if self.name[0] in kinds)


def read() -> list[Bug]:
    bugs = [Bug(file.stem, **tomllib.loads(file.read_text())) for file in (HERE / "open").glob("*.toml")]
    return sorted(bugs, key=lambda bug: (bug.rank, KINDS.index(bug.name[0]), len(bug.name), bug.name))


def line(bug: Bug) -> str:
    for case in (bug.test, *bug.also):
        assert " " in case or (HERE / case).is_file(), f"{bug.name} names a case that does not exist"
    assert bug.fails_with, f"{bug.name} does not say how it fails"
    return f"- [{bug.name}](../tests/bugs/open/{bug.name}.toml): {' '.join(bug.issue.split())}\n"


def sections() -> dict[str, str]:
    lists = {heading: "".join(line(bug) for bug in read() if bug.heading() == heading)
             for heading in (*HEADINGS.values(), IMPOSSIBLE)}
    lists[UNTESTED] = (HERE / "untested.md").read_text(encoding="utf-8")
    return {heading: lines for heading, lines in lists.items() if lines}


def main() -> str | None:
    page = OPENING + "".join(f"\n## {heading}\n\n{PREFACES.get(heading, '')}{lines}"
                             for heading, lines in sections().items())
    if "--check" not in sys.argv:
        (ROOT / PAGE).write_text(page, encoding="utf-8")
    elif (ROOT / PAGE).read_text(encoding="utf-8") != page:
        return "The known issues are out of date: run tests/bugs/open_bugs.py"
    rows = re.findall(rf"^\|.*\({PAGE}#([a-z-]+)\)", (ROOT / "README.md").read_text(encoding="utf-8"), re.MULTILINE)
    lacking = [heading for heading in sections() if heading.lower().replace(" ", "-") not in rows]
    return f"The README's table of risks has no row for: {', '.join(lacking)}" if lacking else None


if __name__ == "__main__":
    sys.exit(main())
