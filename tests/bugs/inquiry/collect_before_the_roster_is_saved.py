"""A running device signs under a roster that a full disk kept it from saving. `collect` calls no stamp forged."""

from pathlib import Path

from rig import BUILD, Mine, archived, fill, require, run, text, until


def case(folder: Path) -> None:
    mine = Mine(folder, 3, disks_mb={0: 16})
    mine.settle()
    filler = fill(mine.devices[0])
    text("roster", "place", "--mine", mine.authority, "post-2", "ramp")
    mine.install(1)
    until(lambda: "is not saved" in mine.log(0), "a failed save")
    filler.unlink()
    program, archive = BUILD / "bin/meshtime", folder / "archive"
    until(lambda: run(program, "--device", mine.devices[0], "stamp", mine.roster, "--label", "late", "--out",
                      folder / "record").returncode == 0, "a stamp")
    done = run(program, "collect", archive, mine.devices[0], "--key", mine.collector)
    require(done.returncode == 0 and "late" in archived(archive), f"a sound stamp is set aside: {done.stdout}")
