"""One bad sector, in a small file beside sound stores, does not keep `collect` from their stamps."""

from pathlib import Path

from rig import BUILD, SOURCE, Mine, archived, must, require, run, text


def case(folder: Path) -> None:
    mine, surface, library = Mine(folder, 5, reach=4), folder / "surface", folder / "bad_sector.so"
    mine.settle()
    mine.stamp(3, "roof fall")
    mine.stop()
    text("collect", surface, *mine.devices)
    must("cc", "-shared", "-fPIC", SOURCE / "tests/inquiry/bad_sector.c", "-o", library)
    lost = []
    for file in (mine.devices[3] / "roster", mine.devices[3] / "newest-row", surface / "sources", surface / "format"):
        archive = folder / f"without-{file.name}"
        run("env", f"LD_PRELOAD={library}", "ASAN_OPTIONS=verify_asan_link_order=0", f"BAD_INODE={file.stat().st_ino}",
            "BAD_OFFSET=0", BUILD / "bin/meshtime", "collect", archive, file.parent, "--roster", mine.roster)
        lost += [file.name] * ("roof fall" not in archived(archive))
    assert "roster" not in lost
    require(not lost, f"a bad sector in one of these cost every stamp: {lost}")
