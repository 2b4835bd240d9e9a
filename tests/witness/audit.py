"""After the faults: fetches issued records again, and has `meshtime verify` recompute each one."""
import os
import tempfile
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

from host import Host
from protocol import STAMPED, Line, Reply, digest_of, fingerprint, get_request
from rows import Edges, Fetched, Issued

VERIFIED = "verified"
STATUSES = ("unsynchronized", "holdover", "synchronized")


def as_printed(stamp: Issued) -> dict[str, Any]:
    """What `verify` must print for the stamp that the client was given."""
    def edges(prefix: str, pair: Edges) -> dict[str, Any]:
        return {f"{prefix}earliest_ns": pair and str(pair[0]), f"{prefix}latest_ns": pair and str(pair[1])}

    answer = stamp.answer
    return {"verified": True, "id": stamp.id, "digest": digest_of(stamp.key).hex(), "status": STATUSES[answer.status],
            "time_ns": answer.time and str(answer.time), "anchored": answer.anchored, "boot": f"{answer.boot:016x}",
            "counter_ns": str(answer.counter), "group": f"{answer.group:016x}" if answer.group_interval else None,
            **edges("", answer.interval), **edges("group_", answer.group_interval),
            **edges("true_", answer.true_interval)}


def verdict(host: Host, stamp: Issued, record: bytes) -> str:
    with tempfile.NamedTemporaryFile() as file:
        Path(file.name).write_bytes(record)
        printed = host.meshtime("verify", file.name, "--roster", host.mine / "roster")
    differing = [name for name, value in as_printed(stamp).items() if printed.get(name) != value]
    return str(printed.get("error", f"differs in {', '.join(differing)}")) if differing else VERIFIED


def audit(host: Host, stamps: list[Issued], everywhere: bool) -> None:
    """Asks each stamp's issuer if it is on this host; with `everywhere`, asks every device here until one has it."""
    out = host.writer("audit")
    lines = {device: Line(host.folder(device), 30) for device in host.devices}

    def verify(device: int, stamp: Issued, record: bytes) -> None:
        out.add(Fetched(device, stamp.id, host.true(), fingerprint(record), verdict(host, stamp, record)))

    with ThreadPoolExecutor(min(4, os.cpu_count() or 1)) as pool:
        jobs = []
        for stamp in {stamp.id: stamp for stamp in stamps}.values():
            for device in (device for device in host.devices if everywhere or device == stamp.device):
                try:
                    reply = Reply(lines[device].call(get_request(stamp.id)), STAMPED).stamped()
                except OSError:
                    continue
                if not reply.error:
                    jobs.append(pool.submit(verify, device, stamp, reply.record))
                    break
                if device == stamp.device:
                    out.add(Fetched(device, stamp.id, host.true(), "", ""))
        for job in jobs:
            job.result()
    for line in lines.values():
        line.close()
    out.close()
