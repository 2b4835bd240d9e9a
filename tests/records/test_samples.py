"""The committed records still verify with the same answers, and no forgery of them does."""

import json
import subprocess
import tempfile
import unittest
from pathlib import Path
from typing import Any

from remake import BIN, HERE, NEWEST, meshtime

FOLDERS = (HERE, HERE / "v2", NEWEST)


def forge(samples: Path, out: Path) -> list[Path]:
    """Bad variants of every sample in a folder. altered/ has those that only the first release could write."""
    subprocess.check_call([BIN / "forge-records", HERE / "mine.toml", out, *samples.glob("*.record")])
    return sorted([*out.glob("*.record"), *samples.glob("altered/*.record")])


def as_now(expected: Any, found: Any) -> Any:
    """No survey places an old record's witnesses, and their bounds now run on to when they had the record."""
    if "neighbours" not in expected:
        return expected
    said, says = dict(expected["neighbours"]), found["neighbours"]
    said["latest_ns"] = said["latest_ns"] and said["existed_by_ns"]
    for end in ("group_latest_ns", "true_latest_ns"):
        if said[end] and 0 < int(says[end]) - int(said[end]) < int(said["most_backdated_ns"] or 10**9) + 10**6:
            said[end] = says[end]
    return {**expected, "issuers_word": True, "neighbours": said}


class Samples(unittest.TestCase):
    def test_good_records_verify_and_are_explained(self) -> None:
        for samples in FOLDERS:
            for kind, expected in json.loads((samples / "expected.json").read_text()).items():
                with self.subTest(kind, samples=samples.name):
                    words = (samples / f"{kind}.record", "--roster", samples / "roster")
                    found = meshtime("verify", *words)
                    expected = expected if samples == NEWEST else as_now(expected, found)
                    fields = [field for field in expected if field != "reason"]
                    self.assertEqual([found[field] for field in fields], [expected[field] for field in fields])
                    if found["earliest_ns"]:
                        terms = meshtime("explain", *words)["terms"]
                        width = int(found["latest_ns"]) - int(found["earliest_ns"])
                        self.assertEqual(sum(map(int, terms.values())), (width + 1) // 2)

    def test_forgeries_do_not(self) -> None:
        for samples in FOLDERS:
            with tempfile.TemporaryDirectory() as folder:
                forgeries = forge(samples, Path(folder))
                self.assertGreater(len(forgeries), 300)
                for record in forgeries:
                    with self.subTest(record.name, samples=samples.name):
                        self.refuse(record, samples / "roster")

    def test_stored_forgeries_fail_for_the_reason_that_the_first_release_gave(self) -> None:
        reasons = {"few-endorsements": "too few members endorse", "forged-claim": "the claim of device",
                   "forged-vote": "the vote of device", "moved-links": "not the one that its evidence gives",
                   "one-witness": "does not bound mesh time", "other-number": "the vote of device",
                   "short-quorum": "no binding quorum", "witness-twice": "not distinct and in order"}
        forgeries = list(HERE.glob("altered/*.record"))
        self.assertEqual(len(forgeries), 50)
        for record in forgeries:
            with self.subTest(record.name):
                self.assertIn(reasons[record.name.split(".")[1]], self.refuse(record, HERE / "roster"))

    def refuse(self, record: Path, roster: Path) -> str:
        done = subprocess.run([BIN / "meshtime", "verify", record, "--roster", roster],
                              capture_output=True, text=True, check=False)
        self.assertIn(done.returncode, (1, 2), done.stdout)
        if not any(how in record.name for how in ("flipped", "cut-short", "trailing", "another-key")):
            self.assertNotIn("the signature is not", done.stdout)
        return done.stdout
