"""Checks a record offline, by the same judgement as the `meshtime` command, which it runs."""

import json
import os
import shutil
import subprocess
import tempfile
from pathlib import Path
from typing import Any

from ._client import BadInput, Error, Stamp
from ._native import lib


class NotVerified(Error):
    """The record does not prove what it says, or is not of that event."""


def _program() -> str:
    """The command that was built or installed with the library, or else the one on the PATH."""
    beside = [folder / "bin/meshtime" for folder in Path(lib._name).parents[1:3] if folder.is_absolute()]
    found = next((str(path) for path in beside if path.is_file()), None) or shutil.which("meshtime")
    if found is None:
        raise Error("verifying needs the meshtime command, which is not on the PATH")
    return found


def _with_integer_times(fields: dict[str, Any]) -> dict[str, Any]:
    return {name: int(value) if name.endswith("_ns") and isinstance(value, str) else value
            for name, value in fields.items()}


def verify(record: Stamp | bytes, roster: str | os.PathLike[str], event: bytes | None = None,
           receipts: bytes = b"") -> dict[str, Any]:
    """What `meshtime verify --json` prints, with times as integers. Show its `caution`, if there is one.

    `event` is the data that was stamped, to check that too. A Stamp brings its own receipts.
    """
    if isinstance(record, Stamp):
        return verify(record.record, roster, event, record.receipts)
    with tempfile.TemporaryDirectory(prefix="meshtime-") as folder:
        Path(folder, "record").write_bytes(record)
        words = [_program(), "--json", "verify", f"{folder}/record", "--roster", os.path.abspath(roster)]
        if receipts:
            Path(folder, "record.receipts").write_bytes(receipts)
        if event is not None:
            Path(folder, "event").write_bytes(event)
            words += ["--event", f"{folder}/event"]
        done = subprocess.run(words, capture_output=True, check=False)
    found: dict[str, Any] = json.loads(done.stdout or "{}", object_hook=_with_integer_times)
    if done.returncode != 0:
        cause = found.get("error") or done.stderr.decode(errors="replace")
        raise NotVerified(cause) if done.returncode == 1 else BadInput(cause)
    return found
