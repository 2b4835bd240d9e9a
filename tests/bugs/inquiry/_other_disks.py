"""All that is done with an archive, on some other kind of file system."""

from pathlib import Path

from _tunnel import collected
from rig import BUILD, archived, confirmed, require, run


def keep_an_archive_on(disk: Path, folder: Path) -> None:
    elsewhere, _ = collected(folder, 80, '{at_s = 70, do = "burst", stamps_each = 2}')
    archive, shelf = disk / "archive", disk / "shelf"
    for words in (("collect", archive, folder / "mine/devices", elsewhere), ("seal", archive),
                  ("segments", "retire", archive, confirmed(shelf), "--keep-days", 0), ("audit", archive),
                  ("segments", "attach", archive, shelf), ("reconcile", archive), ("audit", archive),
                  ("events", archive), ("bundle", archive, "--out", disk / "bundle"), ("audit", disk / "bundle")):
        done = run(BUILD / "bin/meshtime", *words)
        require(done.returncode == 0, f"{words} fails: {done.stderr}")
    require(archived(archive).keys() == archived(elsewhere).keys(), "it lacks stamps")
