"""After a merge, the inquiry tells apart two devices that had one number: in verdicts, names, tries and covers."""

import shutil
from pathlib import Path

from _one_number import merged
from rig import BUILD, require, rows, run, text


def case(folder: Path) -> None:
    mine, archive, ids = merged(folder)
    program = BUILD / "bin/meshtime"
    done = run(program, "audit", archive)
    require(done.returncode == 0, f"the archive is not sound: {done}")
    for name, (first, *_, last) in ids.items():
        require(f"{first.rsplit('-', 2)[0]}-4.. (pump or fan)" in done.stdout, f"{name} has no open tail: {done}")
        said = text("compare", first, last, "--archive", archive)
        require([each for each in ids if f"({each})" in said] == [name], f"{name} is taken for another: {said}")
    said = text("compare", ids["pump"][0], ids["fan"][0], "--archive", archive)
    require("tries of one event" not in said, f"two devices' events are taken for one: {said}")

    bundle = folder / "bundle"
    text("bundle", archive, "--out", bundle)
    listed = {row["id"]: row["name"] for row in rows(bundle / "timeline.csv")}
    require(listed == {each: name for name in ids for each in ids[name]}, f"the timeline has {listed}")
    done = run("env", "-C", bundle, "/usr/bin/python3", "-Bm", "verifier.bundle", ".")
    require(done.returncode == 0, f"the second verifier refuses the bundle: {done}")

    def trusted(authority: Path) -> list[str]:
        return [each for name in ids for each in ids[name]
                if run(program, "verify", each, "--archive", archive, "--roster", authority / "roster").returncode == 0]

    for one, other in (("pump", "fan"), ("fan", "pump")):
        authority = shutil.copytree(mine.authority, folder / one)
        text("roster", "revoke", "--mine", authority, one, "--archive", archive, "--all")
        text("roster", "revoke", "--mine", authority, other)
        require(trusted(authority) == ids[one], f"a cover of all of {one} is not of its records alone")
        cover = (program, "roster", "cover", "--mine", authority, other, "--archive", archive, "--through")
        require(run(*cover, ids[one][1]).returncode == 2, f"a record of {one} is taken for one of {other}")
        done = run(*cover, ids[other][1])
        require(set(trusted(authority)) == {*ids[one], *ids[other][:2]}, f"{other} is not covered: {done}")
