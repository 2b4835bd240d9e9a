"""run.py CASE runs one case. If an open bug names it, it must fail for that bug's reason; otherwise it must pass."""

import contextlib
import os
import re
import runpy
import sys
import tempfile
from collections.abc import Callable, Sequence
from pathlib import Path

import open_bugs
from rig import BUILD, Broken, Simulation, must, run

HERE = Path(__file__).resolve().parent
SEED_STEP = 100_003
MENDED = "It passes, so remove from open/"


def run_googletest(case: str) -> None:
    program, name = case.split()
    path = next(path for path in BUILD.rglob(program) if path.is_file())
    os.environ["RC_PARAMS"] = "seed=1"
    done = run(path, "--gtest_also_run_disabled_tests", f"--gtest_filter={name}", timeout_s=None)
    assert "[ RUN      ]" in done.stdout, f"there is no {case}"
    if done.returncode:
        raise Broken(done.stdout + done.stderr)


def run_case(case: str) -> None:
    if " " in case:
        return run_googletest(case)
    file, folder = HERE / case, Path(tempfile.mkdtemp(prefix="meshtime-"))
    try:
        if file.suffix == ".toml":
            Simulation(file, folder / "out").require_what_it_expects()
        else:
            sys.path.insert(0, str(file.parent))
            runpy.run_path(str(file))["case"](folder)
    except BaseException:
        for log in sorted(folder.glob("*.log")):
            print(f"--- {log.name}", *log.read_text(errors="replace").splitlines()[-12:], sep="\n")
        raise
    finally:
        clear(folder)


def clear(folder: Path) -> None:
    """Ends the daemons that the case left, and removes its disks."""
    for children in Path("/proc/self/task").glob("*/children"):
        with contextlib.suppress(FileNotFoundError, ProcessLookupError):  # That thread has just ended.
            if pids := children.read_text().split():
                run("sh", "-c", 'kill -KILL "$@"', "-", *pids)
    mounts = [line.split()[1] for line in Path("/proc/self/mounts").read_text().splitlines()]
    for mount in reversed(mounts):
        if Path(mount).is_relative_to(folder):
            must("umount", "--lazy", mount)
    run("rm", "-rf", folder)


def breaches_in(failure: str) -> list[str]:
    """The kinds of broken promise that the lab's checker gives in it, in any of the ways in which they are shown."""
    lists = re.findall(r"(?:broken|breaks) promises: ([a-z_, ]+)", failure)
    kinds = {kind.strip() for each in lists for kind in each.split(",")}
    return sorted(kinds.union(re.findall(r"\b([a-z_]+): promise \d", failure)) - {""})


def judge(case: str, failure: str | None, bugs: list[open_bugs.Bug]) -> str | None:
    """What is wrong with this outcome of the case, if anything."""
    named = [bug for bug in bugs if bug.test == case]
    beside = [bug for bug in bugs if case in bug.also]
    unnamed = [kind for kind in breaches_in(failure or "") if not any(bug.names(kind) for bug in named + beside)]
    if failure is None or not any(bug.explains(failure) for bug in named):
        if failure is not None and not (beside and re.fullmatch(r"broken promises: [a-z_, ]+", failure)):
            return "It fails, but not as its open bug does" if named else "It fails"
        if not unnamed and (mended := [bug.name for bug in named if not bug.sometimes]):
            return f"{MENDED}: {', '.join(mended)}"
    return f"It also breaks what no open bug names: {', '.join(unnamed)}" if unnamed else None


def excess(case: str, breaches: Sequence[tuple[str, int]], bugs: list[open_bugs.Bug]) -> str | None:
    """Says so if the case shows an open bug more often than that allows."""
    for bug in bugs:
        shown = sum(count for kind, count in breaches if bug.names(kind))
        allowed = bug.most if case == bug.test else bug.also.get(case)
        if allowed is not None and shown > allowed:
            return f"It shows {bug.name} {shown} times, where {allowed} are allowed"
    return None


def outcome(case: str) -> str | None:
    """How the case fails, if it does."""
    failure = None
    Simulation.breaches = []
    try:
        run_case(case)
    except Broken as broken:
        failure = str(broken)
    if kinds := sorted({kind for kind, _ in Simulation.breaches}):
        failure = "\n".join(filter(None, (failure, f"broken promises: {', '.join(kinds)}")))
    print("It passes" if failure is None else f"The product is wrong: {failure}")
    return failure


def seek(case: str, bugs: list[open_bugs.Bug], attempt: Callable[[str], str | None] = outcome) -> str | None:
    """Judges the case. Where a simulation misses its open bug, it tries other seeds until the bug shows."""
    verdict = None
    for number in range(max((bug.tries for bug in bugs if bug.test == case), default=1)):
        Simulation.seed_shift = number * SEED_STEP
        failure = attempt(case)
        verdict = excess(case, Simulation.breaches, bugs) or judge(case, failure, bugs)
        if not (Simulation.runs and verdict and verdict.startswith(MENDED)):
            break
    return verdict


if __name__ == "__main__":
    sys.exit(seek(sys.argv[1], open_bugs.read()))
