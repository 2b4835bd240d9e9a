"""A verified stamp as JSON."""

from .record import Verified


def report(verified: Verified) -> dict[str, object]:
    """Nanoseconds are decimal strings, as they pass 2^53."""
    stamp, answer = verified.stamp, verified.stamp.answer
    times = {"time_ns": answer.time, "counter_ns": stamp.counter}
    for prefix, edges in (("", answer.interval), ("group_", answer.group_interval), ("true_", answer.true_interval)):
        times[f"{prefix}earliest_ns"], times[f"{prefix}latest_ns"] = edges or (None, None)
    return {
        "verified": True,
        "id": verified.id,
        "device": verified.issuer.device,
        "boot": f"{verified.issuer.boot:016x}",
        "digest": stamp.digest.hex(),
        "status": ("unsynchronized", "holdover", "synchronized")[answer.status],
        "anchored": answer.anchored,
        "group": f"{answer.group:016x}" if answer.group else None,
        **{name: None if time is None else str(time) for name, time in times.items()},
        "roster_version": verified.roster_version,
        "caution": verified.caution,
    }
