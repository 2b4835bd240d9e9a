"""Finds the entries that a root covered before their issuers were revoked."""

from hashlib import sha256
from pathlib import Path

from .civil import show_time
from .entry import read_entry, read_envelope
from .excerpt import Excerpt
from .manifest import Manifest, Summary
from .roster import Change, Roster
from .store import Store
from .wire import Reader


def _root(items: list[Summary]) -> Summary:
    half = 1 << (len(items) - 1).bit_length() >> 1
    return _root(items[:half]).join(_root(items[half:])) if half else items[0]


def _sealed(folder: Path, device: int, revoked_in: int) -> set[bytes]:
    manifest = Manifest((folder / "manifest").read_bytes())
    if manifest.root.hex() != folder.name or manifest.roster_version >= revoked_in:
        return set()
    rows = Store(folder / "items.db").rows
    reader = Reader(b"".join(rows[key] for key in sorted(rows) if key[:5] == b"P" + device.to_bytes(4, "big")))
    items = [Summary.read(reader) for _ in range(reader.left() // 50)]
    return {item.digest for item in items} if items and _root(items) == manifest.shares.get(device) else set()


def _was_sealed_before(cut: Excerpt, revoked: Change, record: bytes) -> bool:
    """No seal is older than its sources, or than what it covers."""
    if not cut.may_be_sealed or cut.manifest.roster_version >= revoked.version:
        return False
    stamps = read_entry(read_envelope(record)[2]).stamps
    dates = (stamp.answer.true_interval for stamp in stamps)
    return revoked.signed is None or (
        cut.manifest.last_taken() <= show_time(max(revoked.signed, revoked.other.by_signer), "UTC")
        and all(each.earliest <= revoked.signed for each in dates if each)
        and not any(revoked.precedes(stamp.answer, stamp.era) for stamp in stamps))


def spared_entries(path: Path, store: Store, roster: Roster) -> set[bytes]:
    """Their hashes. `path` is the archive that the store is part of, or the excerpt that it is."""
    revoked = {place.device: change for place, _ in store.records
               if place.device < len(roster.devices) and (change := roster.devices[place.device].revoked)}
    sealed = {digest for device, change in revoked.items() for file in path.glob("seals/*/manifest")
              for digest in _sealed(file.parent, device, change.version)}
    cut = Excerpt(store) if revoked and store.rows.get(b"A", b"")[:1] == b"\2" else None
    keys = [each for each in cut.manifest.findings if each.kind == "key"] if cut else []
    return {read_entry(read_envelope(record)[2]).hash for place, record in store.records
            if place.device in revoked and (sha256(b"E" + record).digest() in sealed
                                            or cut and _was_sealed_before(cut, revoked[place.device], record)
                                            or any(each.covers(place.device, place.boot, place.seq) for each in keys))}
