"""The list of open bugs. Run it to write the README's known issues, or with --check to compare them."""

import re
import sys
import tomllib
from collections.abc import Mapping, Sequence
from dataclasses import dataclass, field
from pathlib import Path

HERE = Path(__file__).resolve().parent
README = HERE.parents[1] / "README.md"
TITLE = "## Known issues\n"
OPENING = """
These bugs are open, and the worst come first. Each one's name leads to a [test that shows it](tests/bugs/README.md).
Those marked `sometimes` there are races or rare faults, which their tests may miss.
"""
HEADINGS = {"R": "Stamps and alarms that can be lost", "TV": "Wrong times and verdicts",
            "H": "What a stranger or a liar can do", "LO": "Wrong or misleading answers to programs and operators",
            "C": "Crashes, hangs and exhausted resources"}
FOLDED = {"S": "Time that is wide or missing, and other poor service"}
KINDS = "".join(HEADINGS | FOLDED)


@dataclass(frozen=True)
class Bug:
    name: str
    issue: str
    test: str
    fails_with: str
    sometimes: bool = False
    breaks: Sequence[str] = ()
    most: int | None = None
    tries: int = 6
    rank: int = 2
    impossible: bool = False
    also: Mapping[str, int] = field(default_factory=dict)

    def names(self, breach: str) -> bool:
        return breach in (*self.breaks, *re.findall(r"\w+", self.fails_with))


def read() -> list[Bug]:
    bugs = [Bug(file.stem, **tomllib.loads(file.read_text())) for file in (HERE / "open").glob("*.toml")]
    return sorted(bugs, key=lambda bug: (bug.rank, KINDS.index(bug.name[0]), len(bug.name), bug.name))


def line(bug: Bug) -> str:
    for case in (bug.test, *bug.also):
        assert " " in case or (HERE / case).is_file(), f"{bug.name} names a case that does not exist"
    assert bug.fails_with, f"{bug.name} does not say how it fails"
    return f"- [{bug.name}](tests/bugs/open/{bug.name}.toml): {' '.join(bug.issue.split())}\n"


def sections(headings: dict[str, str], form: str) -> str:
    lists = {heading: "".join(line(bug) for bug in read() if bug.name[0] in kinds)
             for kinds, heading in headings.items()}
    return "".join(form.format(heading, lines) for heading, lines in lists.items() if lines)


def main() -> str | None:
    before = README.read_text()
    after = (before.partition(TITLE)[0] + TITLE + OPENING + sections(HEADINGS, "\n### {}\n\n{}")
             + (HERE / "untested.md").read_text(encoding="utf-8")
             + sections(FOLDED, "\n<details><summary>{}</summary>\n\n{}\n</details>\n"))
    if "--check" in sys.argv:
        return None if after == before else "The known issues are out of date: run tests/bugs/open_bugs.py"
    README.write_text(after)
    return None


if __name__ == "__main__":
    sys.exit(main())
