"""Which events are on a disk, by its bytes alone."""

import functools
import tempfile
from collections.abc import Collection
from pathlib import Path

from rig.volatile_disks import Disk
from segments import sound_items


@functools.lru_cache(maxsize=256)
def _events_in(name: str, data: bytes) -> frozenset[str]:
    with tempfile.TemporaryDirectory(dir="/run") as folder:
        (file := Path(folder, name)).write_bytes(data)
        return frozenset(f"{item.device}-{item.key[5:13].hex()}-{int.from_bytes(item.key[14:19], 'big')}-0"
                         for item in sound_items(file) if item.key[:1] == b"E" and item.key[13] == 0 and item.blobs)


def _events_under(folder: Path) -> set[str]:
    """What is retired, or may be at any moment, does not count. Nor do the files that it has replaced."""
    going = [each.stem for each in folder.glob("*.retired") if not each.with_suffix(".db").exists()]
    going += (folder / "released").read_text().split()[::4] if (folder / "released").exists() else []
    ends = {"db": slice(13, 25), "open": slice(0, 12)}
    return {event for ending in ("db", "open") for file in folder.glob(f"0*.{ending}")
            if not any(each[:12] <= file.name[:12] < each[13:25] >= file.name[ends[ending]] for each in going)
            for event in _events_in(file.name, file.read_bytes())}


def events_on(disk: Disk, folders: Collection[Path], keeps: str) -> dict[Path, set[str]]:
    """Those in each archive or shelf, at one instant, after a cut that `keeps` so much of what was not synced."""
    with tempfile.TemporaryDirectory(dir="/run") as name:
        image = disk.image(Path(name), keeps)
        inside = {each: image / each.relative_to(disk.folder) for each in folders}
        return {each: _events_under(copy) | _events_under(copy / "segments") for each, copy in inside.items()}


def durable_on(disk: Disk, folders: Collection[Path]) -> dict[Path, set[str]]:
    """They outlast a cut, whether that keeps every new name and removal, or none."""
    with_none, with_all = events_on(disk, folders, "none"), events_on(disk, folders, "names")
    return {each: with_none[each] & with_all[each] for each in folders}
