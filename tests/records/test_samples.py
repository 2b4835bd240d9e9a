"""The committed records still verify with the same answers, and no forgery of them does."""

import json
import subprocess
import tempfile
import unittest
from pathlib import Path

from remake import BIN, HERE, meshtime

EXPECTED = json.loads((HERE / "expected.json").read_text())


def forge(folder: Path) -> list[Path]:
    """Bad variants of every sample."""
    samples = [HERE / f"{kind}.record" for kind in EXPECTED]
    subprocess.check_call([BIN / "forge-records", HERE / "mine.toml", folder, *samples])
    return sorted(folder.glob("*.record"))


class Samples(unittest.TestCase):
    def test_good_records_verify(self) -> None:
        for kind, expected in EXPECTED.items():
            with self.subTest(kind):
                found = meshtime("verify", HERE / f"{kind}.record", "--roster", HERE / "roster")
                fields = [field for field in expected if field != "reason"]
                self.assertEqual([found[field] for field in fields], [expected[field] for field in fields])

    def test_forgeries_do_not(self) -> None:
        with tempfile.TemporaryDirectory() as folder:
            forgeries = forge(Path(folder))
            self.assertGreater(len(forgeries), 300)
            for record in forgeries:
                with self.subTest(record.name):
                    done = subprocess.run([BIN / "meshtime", "verify", record, "--roster", HERE / "roster"],
                                          capture_output=True, text=True, check=False)
                    self.assertIn(done.returncode, (1, 2), done.stdout)
                    if not any(how in record.name for how in ("flipped", "cut-short", "trailing", "another-key")):
                        self.assertNotIn("the signature is not", done.stdout)
