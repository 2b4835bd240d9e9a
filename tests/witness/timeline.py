"""The mine's state as time passes, from which each recovery can be read."""
import csv
from collections import Counter, defaultdict
from pathlib import Path

from history import History
from rows import SECOND, STATUSES, Told
from service_promises import half_width_us, percentile

STEP_S = 5


def write_timeline(history: History, path: Path) -> None:
    zero = history.starts[0].zero
    steps: dict[int, list[Told]] = defaultdict(list)
    for row in history.readings():
        steps[(row.since - zero) // SECOND // STEP_S * STEP_S].append(row)
    with open(path, "w", newline="") as file:
        out = csv.writer(file)
        out.writerow(["from_s", *STATUSES, "anchored", "groups", "half_width_p50_us", "half_width_p99_us",
                      "group_half_width_p50_us", "group_half_width_p99_us", "faults"])
        for second, rows in sorted(steps.items()):
            answers, since = [row.answer for row in rows], zero + second * SECOND
            statuses = Counter(answer.status for answer in answers)
            widths = ([half_width_us(answer.interval) for answer in answers],
                      [half_width_us(answer.group_interval) for answer in answers])
            kinds = {fault.kind for fault in history.faults
                     if fault.since < since + STEP_S * SECOND and since <= fault.until}
            out.writerow([second, *(statuses[status] for status in range(len(STATUSES))),
                          sum(answer.anchored for answer in answers),
                          len({answer.group for answer in answers if answer.group_interval}),
                          *(percentile(some, share) for some in widths for share in (0.5, 0.99)),
                          " ".join(sorted(kinds))])
