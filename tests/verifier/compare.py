"""compare.py RUN [MUTANTS]: puts every stamp of a lab's run before both verifiers, and mutants of each as well.

RUN is the folder of `meshtime-lab run`, or of `sim --keep-disks`. Exits 1 if the verifiers ever disagree.
"""

import csv
import subprocess
import sys
import tempfile
from collections import Counter
from functools import partial
from multiprocessing import Pool
from pathlib import Path
from random import Random

from both import BIN, agreed_verdict
from mint import mutant


def judge(scratch: Path, roster: bytes, mutants: int, name: str) -> list[str]:
    subprocess.check_output([BIN / "meshtime", "export", scratch / "archive", name, "--out", scratch / name])
    record = (scratch / name).read_bytes()
    receipts = (scratch / f"{name}.receipts").read_bytes()
    cases: list[tuple[str, tuple[bytes, ...]]] = [("as issued", (record, roster, receipts))]
    cases += [("mutant", mutant(record, roster, Random(f"{name} {number}"))) for number in range(mutants)]
    outcomes = []
    for kind, case in cases:
        try:
            verdict = agreed_verdict(*case)
            outcome = verdict["status"] + ", anchored" * verdict["anchored"] if verdict["verified"] else "refused"
            outcomes.append(f"{kind}: {outcome}")
        except AssertionError as disagreement:
            print(name, kind, disagreement, flush=True)
            outcomes.append("disagreed")
    return outcomes


def main(run: Path, mutants: int) -> bool:
    with (run / "stamps.csv").open() as table:
        names = [row["id"] for row in csv.DictReader(table) if row["recovered"] == "1"]
    with tempfile.TemporaryDirectory() as scratch, Pool(4) as pool:
        subprocess.check_output([BIN / "meshtime", "collect", Path(scratch, "archive"), run / "devices",
                                 "--roster", run / "roster"])
        work = partial(judge, Path(scratch), (run / "roster").read_bytes(), mutants)
        tally = Counter(outcome for outcomes in pool.imap_unordered(work, names) for outcome in outcomes)
    for outcome, count in sorted(tally.items()):
        print(f"{count:7} {outcome}")
    return bool(tally) and not tally["disagreed"]


if __name__ == "__main__":
    sys.exit(not main(Path(sys.argv[1]), int(sys.argv[2]) if sys.argv[2:] else 0))
