"""Installs the manual: `manual.py PROGRAMS DOC MAN`, each a folder.

The README and the changelog go beside the pages of docs/. Man pages are made from the programs' own help.
"""

import gzip
import os
import re
import subprocess
import sys
from pathlib import Path

SOURCE = Path(__file__).resolve().parent.parent
PAGES = [SOURCE / "README.md", SOURCE / "CHANGELOG.md", *sorted((SOURCE / "docs").glob("*.md"))]
CODE_OR_LINK = re.compile(r"^```.*?^```|`[^`\n]*`|\[((?:`[^`\n]*`|[^][`])*)\]\(([^)#:\s]+)(#[^)\s]*)?\)",
                          re.MULTILINE | re.DOTALL)


def installed_link(page: Path, match: re.Match[str]) -> str:
    """A link to what is not installed gives way to words that say where it is."""
    if match[2] is None:
        return match[0]
    target = (page.parent / match[2]).resolve().relative_to(SOURCE)
    if SOURCE / target in PAGES or target.parts[:1] in (("docs",), ("examples",)):
        return f"[{match[1]}]({Path(*target.parts[target.parts[0] == 'docs':])}{match[3] or ''})"
    return f"{match[1]} (`{target}` in the source)"


def roff(text: str) -> str:
    escaped = " ".join(text.split()).replace("\\", r"\e").replace("-", r"\-").replace("'", r"\(aq")
    return r"\&" + re.sub(r"`([^`]*)`", r"\\fB\1\\fR", escaped)


def write_man_pages(program: Path, command: list[str], folder: Path) -> None:
    """One for the command, and one for each command inside it."""
    words = [program.name, *command]
    text = subprocess.run([program, *command, "--help"], capture_output=True, text=True, check=True).stdout
    opening, *blocks = re.split(r"\n\n+", text.strip())
    summary, usage = opening.split("\nUsage: ")
    section = 8 if program.name == "meshtimed" else 1
    lines = [f'.TH {"-".join(words).upper()} {section} "" meshtime', ".nh", ".ad l",
             ".SH NAME", roff(f"{'-'.join(words)} - {summary}"), ".SH SYNOPSIS", roff(usage)]
    for block in blocks:
        heading, *items = re.split(r"\n  (?=\S)", block)
        if not items:
            lines += [".SH NOTES", roff(block)]
            continue
        lines.append(".SH " + {"Positionals:": "ARGUMENTS", "Subcommands:": "COMMANDS"}.get(heading, "OPTIONS"))
        for item in items:
            name, *meaning = re.split(r"\s{2,}|(?<=^.{27}) (?=[A-Z][a-z ])", item, maxsplit=1)
            if heading == "Subcommands:":
                write_man_pages(program, [*command, name], folder)
                name = f"{'-'.join([*words, name])}(1)"
            lines += [".TP", roff(f"`{name}`"), roff("".join(meaning))]
    others = ", ".join(page for page in ("`meshtime`(1)", "`meshtimed`(8)") if f"`{'-'.join(words)}`" not in page)
    lines += [".SH SEE ALSO", roff(f"{others}, and the manual, which begins at share/doc/meshtime/README.md")]
    page = folder / f"man{section}/{'-'.join(words)}.{section}.gz"
    page.parent.mkdir(parents=True, exist_ok=True)
    page.write_bytes(gzip.compress("\n".join([*lines, ""]).encode(), mtime=0))


def main(programs: Path, doc: Path, man: Path) -> None:
    doc.mkdir(parents=True, exist_ok=True)
    for page in PAGES:
        text = CODE_OR_LINK.sub(lambda match: installed_link(page, match), page.read_text("utf-8"))
        (doc / page.name).write_text(text, "utf-8")
    for name in ("meshtime", "meshtimed"):
        write_man_pages(programs / name, [], man)


if __name__ == "__main__":
    os.umask(0o022)
    main(*map(Path, sys.argv[1:]))
