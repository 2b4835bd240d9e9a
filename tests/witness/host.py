"""One machine's share of a running mine, as a client sees it."""
import hashlib
import json
import subprocess
import time
from pathlib import Path
from typing import Any

from rows import UNANSWERED, VERSION, Edges, Start, Writer


def edges_in(printed: dict[str, Any], prefix: str) -> Edges:
    """One of the intervals in a command's JSON."""
    earliest, latest = printed.get(f"{prefix}earliest_ns"), printed.get(f"{prefix}latest_ns")
    return (int(earliest), int(latest)) if earliest and latest else None


def stated(printed: dict[str, Any]) -> str:
    """A fingerprint of the answer in a command's JSON, or in a row of the lab's tables."""
    fields = (printed["status"], printed["time_ns"] or None, (printed["group"] or "")[:16], int(printed["anchored"]),
              int(printed["era"]), *(edges_in(printed, prefix) for prefix in ("", "group_", "true_")))
    return hashlib.sha256(repr(fields).encode()).hexdigest()[:16]


class Host:
    """`mine` is the folder of `meshtime-lab up`, and `command` is the `meshtime` program."""

    def __init__(self, name: str, mine: Path, command: Path, record: Path) -> None:
        self.name = name
        self.mine = mine
        self.record = record
        self._command = command
        clock = json.loads((mine / "clock").read_text())
        self.zero = int(clock["start_ns"])
        self.speed = float(clock["speed"])
        self.devices = sorted(int(folder.name) for folder in (mine / "devices").iterdir() if folder.name.isdigit())

    def true(self) -> int:
        """True time now, which the lab defines from this host's monotonic clock, and keeps with other hosts'."""
        origin = int(json.loads((self.mine / "clock").read_bytes())["origin_ns"])
        return self.zero + int((time.monotonic_ns() - origin) * self.speed)

    def folder(self, device: int) -> Path:
        return self.mine / "devices" / str(device)

    def writer(self, job: str) -> Writer:
        start = Start(VERSION, self.name, self.devices, self.zero, self.speed, self.true(), time.time())
        return Writer(self.record, job, start)

    def words(self, *words: object) -> list[str]:
        return [str(self._command), "--json", *map(str, words)]

    def meshtime(self, *words: object, timeout_s: float = 60) -> dict[str, Any]:
        """The command's JSON, which has `error` if it failed."""
        try:
            done = subprocess.run(self.words(*words), capture_output=True, timeout=timeout_s)
        except subprocess.TimeoutExpired:
            return {"error": UNANSWERED}
        result: dict[str, Any] = json.loads(done.stdout or '{"error": "no output"}')
        return result
