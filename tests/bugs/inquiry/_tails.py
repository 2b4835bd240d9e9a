"""What an audit says of a stamp that its archive lacks."""

import json
from pathlib import Path

from rig import BUILD, run


def is_named(archive: Path, stamp: str) -> bool:
    """Whether it lies in a gap or an open tail, or nothing of its device is said to be complete."""
    device, boot, seq, _ = stamp.split("-")
    said = json.loads(run(BUILD / "bin/meshtime", "--json", "timeline", archive, "--from", "2020-01-01", "--csv",
                          f"{archive}.csv").stdout)
    return any(each["subject"] == f"device {device}" and each["before_ns"] is None
               or each["subject"].startswith(f"{device}-{boot}-") and each["first"] <= int(seq)
               and (each["last"] is None or int(seq) <= each["last"]) for each in said["missing"])
