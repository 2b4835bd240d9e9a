"""What must hold of keyed events that are tried again on a device that may have lost them."""

import meshtime
from rig import BUILD, Mine, require, rows, run


def try_again(mine: Mine, labels: list[str]) -> None:
    """As `Mine.stamp` gave them to device 0."""
    events = [meshtime.Event.of(label.encode(), retry_key=label, label=label) for label in labels]
    for outcome in mine.client(0).stamp_all(events, timeout_s=30):
        require(isinstance(outcome, (meshtime.Stamp, meshtime.Archived)), f"a retry is not logged: {outcome}")


def require_one_event_each(mine: Mine, first: dict[str, str]) -> None:
    """Each label has one row in a timeline of all the disks, under its first stamp, unless the row is in doubt."""
    mine.stop()
    archive, table = mine.folder / "archive", mine.folder / "events.csv"
    run(BUILD / "bin/meshtime", "collect", archive, *mine.devices, "--roster", mine.roster)
    run(BUILD / "bin/meshtime", "timeline", archive, "--csv", table)
    events = rows(table)
    for label, stamp in first.items():
        found = [row for row in events if row["label"] == label]
        may_stand = [[row["id"], *(row["other_tries"].split() if row["in_doubt"] == "1" else ())] for row in found]
        require(len(found) == 1 and stamp in may_stand[0], f"{label}, first stamped as {stamp}, has the rows {found}")
