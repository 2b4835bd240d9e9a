"""Runs clang-tidy on the sources that are, or include, the named files, and remembers which were clean."""

import argparse
import hashlib
import json
import os
import re
import shlex
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

BUILD = Path("build")
# From this version on, it does not search system headers, which halves its time.
PROGRAM = "clang-tidy-22"
CLEAN = Path(os.environ.get("XDG_CACHE_HOME") or Path.home() / ".cache") / "meshtime" / "tidy-clean"


def inputs_of(entry: dict[str, str]) -> list[Path]:
    """The source and every header of this project that it includes."""
    command = shlex.split(entry["command"])
    del command[command.index("-o"):command.index("-o") + 2]
    rule = subprocess.run([*command, "-MM", "-MG"], cwd=entry["directory"], capture_output=True, text=True)
    return [Path(entry["directory"], name).resolve() for name in shlex.split(rule.stdout.replace("\\\n", ""))[1:]]


def own_headers() -> str:
    """A pattern for all of this checkout's headers but the one in C, wherever the checkout lies."""
    root = re.findall(r"^CMAKE_HOME_DIRECTORY:\w+=(.*)$", (BUILD / "CMakeCache.txt").read_text(), re.MULTILINE)[0]
    return rf"^{re.escape(root)}/((src|lab|apps|firmware|tests|fuzz|bench|examples|experiments)/.*\.h|include/.*\.hpp)$"


def tidy(entry: dict[str, str], inputs: list[Path], settings: bytes) -> bool:
    digest = hashlib.sha256(settings + entry["command"].replace(str(Path.cwd()), "").encode())
    for path in inputs:
        digest.update(path.read_bytes() if path.exists() else b"")
    mark = CLEAN / digest.hexdigest()
    if inputs and mark.exists():
        return True
    command = [PROGRAM, "-p", str(BUILD), "--quiet", "--extra-arg=-Wno-unknown-warning-option", entry["file"]]
    command.append("--extra-arg=-Wno-deprecated-declarations")  # GCC 12's own headers use some. GCC reports ours.
    command.append(f"--header-filter={own_headers()}")
    if entry["file"].endswith("_test.cpp"):
        command.append("--checks=-clang-analyzer-*")  # It spends minutes inside GoogleTest's macros.
    result = subprocess.run(command, capture_output=True, text=True)
    if result.returncode != 0:
        print(result.stdout or result.stderr, flush=True)
        return False
    mark.touch()
    return True


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--jobs", type=int, default=2)
    parser.add_argument("files", nargs="+", type=Path)
    arguments = parser.parse_args()
    named = {path.resolve() for path in arguments.files}
    entries = {Path(e["file"]).resolve(): e for e in json.loads((BUILD / "compile_commands.json").read_text())}
    version = subprocess.run([PROGRAM, "--version"], capture_output=True, check=True).stdout
    settings = version + Path(".clang-tidy").read_bytes()
    CLEAN.mkdir(parents=True, exist_ok=True)

    with ThreadPoolExecutor(arguments.jobs) as pool:
        # A header is checked through the sources beside it.
        folders = {path.parent for path in named}
        nearby = [source for source in entries if source.parent in folders]
        inputs = dict(zip(nearby, pool.map(lambda source: inputs_of(entries[source]), nearby)))
        chosen = [source for source in nearby if source in named]
        for header in sorted(named - set(chosen)):
            if not any(header in inputs[source] for source in chosen):
                chosen += [source for source in nearby if header in inputs[source]][:1]
        for source in sorted(path for path in named - set(entries) if path.suffix in (".c", ".cpp")):
            print(f"note: {source} is not part of this build, so clang-tidy skips it")
        chosen.sort(key=lambda source: -source.stat().st_size)
        results = list(pool.map(lambda source: tidy(entries[source], inputs[source], settings), chosen))
    return 0 if all(results) else 1


if __name__ == "__main__":
    sys.exit(main())
