"""A job runs with its disk away, after an earlier run has left something under the mount point: a backup, an archive
that was refused, or one that version 0.6 made while its note said that the disk was away.

Right: nothing is given up until the folder is confirmed.
"""

import shutil
from pathlib import Path

from rig import SOURCE, require, text
from rig.archives import command, own_cache, states


def case(folder: Path) -> None:
    own_cache(folder)
    shutil.unpack_archive(SOURCE / "tests/released/version-0.5.tar.xz", folder)
    gateway, archive, bare, noted = (folder / name for name in ("daemons/surface1/archive", "all", "bare", "noted"))
    text("segments", "mend", gateway)
    text("collect", archive, gateway)
    for point in (bare, noted):
        point.mkdir()
        point.chmod(0o755)
    (noted / "readme").touch()
    text("collect", noted / "all", gateway)
    (noted / "all/.identity").unlink()
    for giver, stem in ((gateway, ".collector"), (archive, ".shelf")):
        (giver / f"{stem}.mount-01234567").write_text(f"{noted}/all\n{noted}\n")
    text("collect", bare / "backups/daily", archive)
    for job in (("segments", "retire", archive, bare / "shelf"), ("collect", bare / "monday", gateway),
                ("collect", bare / "tuesday", gateway), ("collect", noted / "all", gateway),
                ("segments", "retire", archive, noted / "shelf")):
        done = command(*job, "--keep-days", 0)
        require(done.returncode and "not mounted" in done.stderr and "retired" not in states(gateway) + states(archive),
                f"{job} exits {done.returncode}: {done.stderr}")
    for target, job in ((noted / "all", ("collect", noted / "all", gateway)),
                        (bare / "shelf", ("segments", "retire", archive, bare / "shelf"))):
        text("segments", "confirm", target)
        text(*job, "--keep-days", 0)
    require("retired" in states(gateway) and "retired" in states(archive), "a confirmed folder is given nothing")
