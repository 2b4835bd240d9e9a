"""After the faults: fetches issued records again, has `meshtime verify` recompute each one, and lists archives."""
import csv
import os
import tempfile
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing
from pathlib import Path
from typing import Any, Optional

from host import Host, edges_in
from protocol import STAMPED, Line, Reply, digest_of, fingerprint, get_request
from rows import STATUSES, SURFACE, Edges, Fetched, Issued, Listed, Row, Sought, Vouched

SURFACE_ARCHIVE = "surface-archive"
MIRROR = "mirror"
VERIFIED = "verified"


def as_printed(stamp: Issued) -> dict[str, Any]:
    """What `verify` must print for the stamp that the client was given."""
    def edges(prefix: str, pair: Edges) -> dict[str, Any]:
        return {f"{prefix}earliest_ns": pair and str(pair[0]), f"{prefix}latest_ns": pair and str(pair[1])}

    answer = stamp.answer
    return {"verified": True, "id": stamp.id, "digest": digest_of(stamp.key).hex(), "status": STATUSES[answer.status],
            "time_ns": answer.time and str(answer.time), "anchored": answer.anchored,
            "boot": f"{answer.boot:016x}" if answer.boot else None,
            "counter_ns": str(answer.counter) if answer.boot else None,
            "group": f"{answer.group:016x}" if answer.group_interval else None,
            "era": answer.era, "label": stamp.key,
            **edges("", answer.interval), **edges("group_", answer.group_interval),
            **edges("true_", answer.true_interval)}


def verify(host: Host, stamp: Issued, record: bytes) -> tuple[str, Vouched]:
    """Checks the record beside the receipts that the client was given."""
    with tempfile.TemporaryDirectory() as folder:
        file = Path(folder, "record")
        file.write_bytes(record)
        if stamp.receipts:
            file.with_suffix(".receipts").write_bytes(bytes.fromhex(stamp.receipts))
        printed = host.meshtime("verify", file, "--roster", host.mine / "roster")
    if printed.get("group"):
        printed["group"] = printed["group"][:16]  # Version 2 of the local protocol gives only this half.
    differing = [name for name, value in as_printed(stamp).items() if printed.get(name) != value]
    neighbours = printed.get("neighbours") or {}
    true = edges_in(neighbours, "true_")
    return (str(printed.get("error", f"differs in {', '.join(differing)}")) if differing else VERIFIED,
            Vouched(stamp.id, neighbours.get("holders", []), neighbours.get("contradicting", []),
                    list(true) if true else None))


def surface_of(host: Host) -> Path:
    return host.mine / (MIRROR if (host.mine / MIRROR).exists() else SURFACE_ARCHIVE)


def get(host: Host, device: int, stamp: Issued) -> Optional[bytes]:
    """The record; no bytes if the device says that it has none; None if it gives no reply."""
    if device == SURFACE:
        with tempfile.TemporaryDirectory() as folder:
            file = Path(folder, "record")
            host.meshtime("export", surface_of(host), stamp.id, "--out", file)
            return file.read_bytes() if file.exists() else b""
    with closing(Line(host.folder(device), 30)) as line:
        try:
            return Reply(line.call(get_request(stamp.id)), STAMPED).stamped().record
        except OSError:
            return None


def audit(host: Host, stamps: list[Issued], everywhere: bool) -> None:
    """Asks each stamp's issuer, then the holders that signed for it. If the issuer lacks it, asks all others first.

    Stamps of other hosts are left out, unless `everywhere` is set.
    """
    out = host.writer("audit")
    device_of = {host.meshtime("--device", host.folder(device), "status").get("device"): device
                 for device in host.devices}
    up = {device for number, device in device_of.items() if number is not None}
    others = [*host.devices, *([SURFACE] if surface_of(host).exists() else [])]

    def fetch(stamp: Issued) -> list[Row]:
        seen: list[Row] = []
        replied = set()
        for device in sorted(others, key=lambda other: other != stamp.device):
            record = get(host, device, stamp)
            if record:
                verdict, vouched = verify(host, stamp, record)
                seen += [Fetched(device, stamp.id, host.true(), fingerprint(record), verdict), vouched]
                for holder in {device_of[number] for number in vouched.holders if number in device_of}:
                    if (copy := get(host, holder, stamp)) is not None:
                        seen.append(Fetched(holder, stamp.id, host.true(), fingerprint(copy) if copy else "", ""))
                return seen
            if record is not None:
                replied.add(device)
                if device == stamp.device:
                    seen.append(Fetched(device, stamp.id, host.true(), "", ""))
        return [*seen, Sought(stamp.id)] if up and up <= replied else seen

    first = {stamp.id: stamp for stamp in reversed(stamps) if everywhere or stamp.device in host.devices}
    with ThreadPoolExecutor(min(4, os.cpu_count() or 1)) as pool:
        for seen in pool.map(fetch, first.values()):
            for row in seen:
                out.add(row)
    out.close()


def list_events(host: Host) -> None:
    """Lists the gateways' archive, and an archive collected from the stopped devices' disks."""
    out = host.writer("events")
    with tempfile.TemporaryDirectory() as folder:
        collected, table = Path(folder, "archive"), Path(folder, "timeline.csv")
        host.meshtime("collect", collected, host.mine / "devices")
        for archive in [collected, *host.mine.glob(SURFACE_ARCHIVE)]:
            table.unlink(missing_ok=True)
            printed = host.meshtime("timeline", archive, "--csv", table)
            if not table.exists():
                raise ValueError(f"no timeline of {archive}: {printed.get('error')}")
            with open(table, newline="") as lines:
                for event in csv.DictReader(lines):
                    out.add(Listed(archive != collected, event["id"], event["label"], event["in_doubt"] == "1",
                                   event.get("other_tries", ""), f"{host.name} {archive}"))
    out.close()
