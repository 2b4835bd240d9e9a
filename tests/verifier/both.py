"""Puts a record before both verifiers."""

import json
import os
import subprocess
import tempfile
from pathlib import Path
from typing import Any

from verifier import Refused, read_receipts, read_roster, verify
from verifier.report import report

ROOT = Path(__file__).resolve().parents[2]
SAMPLES = ROOT / "tests" / "records"
BIN = Path(os.environ.get("MESHTIME_BUILD", ROOT / "build")) / "bin"


def samples() -> dict[str, tuple[bytes, bytes]]:
    """Each record with its roster. Those of later versions have names like v2/anchored."""
    paths = sorted([*SAMPLES.glob("*.record"), *SAMPLES.glob("v?/*.record")])
    return {str(path.relative_to(SAMPLES).with_suffix("")): (path.read_bytes(), path.with_name("roster").read_bytes())
            for path in paths}


def first_verdict(record: bytes, roster: bytes, receipts: bytes | None = None) -> Any:
    with tempfile.TemporaryDirectory() as folder:
        Path(folder, "record").write_bytes(record)
        Path(folder, "roster").write_bytes(roster)
        if receipts is not None:
            Path(folder, "record.receipts").write_bytes(receipts)
        done = subprocess.run([BIN.resolve() / "meshtime", "--json", "verify", "record", "--roster", "roster"],
                              cwd=folder, capture_output=True, check=False)
    assert done.returncode in (0, 1, 2), f"meshtime verify ended with {done.returncode}: {done.stderr!r}"
    return {"verified": False, **json.loads(done.stdout)}


def agreed_verdict(record: bytes, roster: bytes, receipts: bytes | None = None) -> Any:
    """What `meshtime verify` said. Fails unless the second verifier says the same, field for field."""
    first = first_verdict(record, roster, receipts)
    try:
        second = report(verify(record, read_roster(roster), receipts=read_receipts(receipts) if receipts else ()))
    except Refused as why:
        assert "error" in first, f"only the second verifier refuses: {why}"
        return first
    assert "error" not in first, f"only the first verifier refuses: {first}"
    assert bool(first["caution"]) == bool(second.pop("caution")), f"only one verifier cautions: {first}"
    assert second.items() <= first.items(), f"the answers differ: {first}, {second}"
    return first
