"""A small archive, from a mine that has been stopped."""

from pathlib import Path

from rig import Mine, text


def stamped_archive(folder: Path, events: int) -> tuple[Mine, Path]:
    mine, archive = Mine(folder, 5, reach=4), folder / "archive"
    mine.settle()
    for number in range(events):
        mine.stamp(number % 5, f"event {number}")
    mine.stop()
    text("collect", archive, *mine.devices)
    return mine, archive
