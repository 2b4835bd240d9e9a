"""A simulated tunnel of ten devices with three feeds, and the archive of its disks."""

from pathlib import Path

from rig import Simulation, rows, text

START, SECOND = 1_800_000_000 * 10**9, 10**9


def collected(folder: Path, duration_s: int, events: str) -> tuple[Path, list[dict[str, str]]]:
    """The archive, and the stamps that were issued."""
    (folder / "drive.csv").write_text("tunnel,from,to,length_m\ndrive,portal,,270\n")
    (folder / "mine.toml").write_text(f'layout = "drive.csv"\nsettle_s = 60\nduration_s = {duration_s}\n'
                                      f'anchor = {{where = "portal", devices = 3}}\nevent = [{events}]\n')
    Simulation(folder / "mine.toml", folder / "mine", "--keep-disks")
    text("collect", folder / "archive", folder / "mine/devices", "--roster", folder / "mine/roster")
    return folder / "archive", [row for row in rows(folder / "mine/stamps.csv") if row["issued_ns"]]


def false_times(archive: Path, stamps: list[dict[str, str]]) -> list[dict[str, str]]:
    """The rows of its timeline that claim a UTC which misses the true time of their stamp."""
    text("timeline", archive, "--csv", table := archive.with_suffix(".csv"))
    truth = {stamp["id"]: int(stamp["true_ns"]) for stamp in stamps}
    return [row for row in rows(table) if row["true_earliest_ns"] and row["in_doubt"] == "0" and row["id"] in truth
            and not int(row["true_earliest_ns"]) <= truth[row["id"]] <= int(row["true_latest_ns"])]
