"""A verified stamp as JSON."""

from base64 import b64encode

from .answer import Scales
from .names import group_text
from .record import Verified


def _times(scales: Scales, **others: int | None) -> dict[str, object]:
    """Nanoseconds are decimal strings, as they pass 2^53."""
    for prefix, edges in zip(("", "group_", "true_"), scales):
        others[f"{prefix}earliest_ns"], others[f"{prefix}latest_ns"] = edges or (None, None)
    return {name: None if time is None else str(time) for name, time in others.items()}


def report(verified: Verified) -> dict[str, object]:
    stamp, answer, said = verified.stamp, verified.stamp.answer, verified.neighbours
    neighbours: dict[str, object] = {
        "holders": sorted(said.holders),
        "vouching": sorted(said.vouching),
        "contradicting": sorted(said.contradicting),
        **_times(said.bounds(), existed_by_ns=said.existed_by(), most_backdated_ns=said.most_backdated()),
    }
    return {
        "verified": not verified.in_doubt,
        "in_doubt": verified.in_doubt,
        "id": verified.id,
        "device": verified.issuer.device,
        "boot": None if stamp.earlier_capture else f"{verified.issuer.boot:016x}",
        "digest": stamp.digest.hex(),
        "status": ("unsynchronized", "holdover", "synchronized")[answer.status],
        "anchored": answer.anchored,
        "group": group_text(answer.group) if answer.group else None,
        **_times(said.stated, time_ns=answer.time, counter_ns=None if stamp.earlier_capture else stamp.counter),
        "era": stamp.era,
        "era_name": stamp.era_name.hex() or None,
        "label": stamp.label,
        "data": None if stamp.data is None else b64encode(stamp.data).decode(),
        "urgent": stamp.urgent,
        "device_name": verified.device.name,
        "place": verified.device.place(verified.roster_version, answer.date and answer.date.earliest),
        "roster_version": verified.roster_version,
        "caution": verified.caution,
        "issuers_word": not said.vouched,
        "neighbours": neighbours,
    }
