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


def program() -> str:
    """$MESHTIME_COMMAND, or the command that was built or installed with the library, or the one on the PATH."""
    if named := os.environ.get("MESHTIME_COMMAND"):
        return named
    beside = [folder / "bin/meshtime" for folder in Path(lib._name).parents[1:3] if folder.is_absolute()]
    found = next((str(path) for path in beside if path.is_file()), None) or shutil.which("meshtime")
    if found is None:
        raise Error("this needs the meshtime command, which is not on the PATH")
    return found


def _with_integer_times(fields: dict[str, Any]) -> dict[str, Any]:
    return {name: int(value) if name.endswith("_ns") and isinstance(value, str) else value
            for name, value in fields.items()}


def ask_command(words: list[str], answered_by: str = "") -> dict[str, Any]:
    """What it prints with `--json`. A failure raises, unless that has the field `answered_by`."""
    done = subprocess.run([program(), "--json", *words], capture_output=True, check=False)
    found: dict[str, Any] = json.loads(done.stdout or "{}", object_hook=_with_integer_times)
    if done.returncode != 0 and answered_by not in found:
        cause = found.get("error") or found.get("caution") or done.stderr.decode(errors="replace")
        raise NotVerified(cause) if done.returncode == 1 else BadInput(cause)
    return found


def write_record(path: Path, record: Stamp | bytes, receipts: bytes = b"") -> str:
    if isinstance(record, Stamp):
        return write_record(path, record.record, receipts or record.receipts)
    path.write_bytes(record)
    if receipts:
        Path(f"{path}.receipts").write_bytes(receipts)
    return str(path)


def verify(record: Stamp | bytes, roster: str | os.PathLike[str], event: bytes | None = None,
           receipts: bytes = b"") -> dict[str, Any]:
    """What `meshtime verify --json` prints, with times as integers. Show its `caution`, if there is one.

    `event` is the data that was stamped, to check that too. A Stamp brings its own receipts, unless given others.
    """
    with tempfile.TemporaryDirectory(prefix="meshtime-") as folder:
        words = ["verify", write_record(Path(folder, "record"), record, receipts), "--roster", os.path.abspath(roster)]
        if event is not None:
            Path(folder, "event").write_bytes(event)
            words += ["--event", f"{folder}/event"]
        return ask_command(words)
