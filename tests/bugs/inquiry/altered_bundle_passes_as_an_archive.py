"""A bundle's maker swaps two labels in timeline.html and timeline.csv, and copies the archive's own files into the
folder. The outsider runs `meshtime audit .` with the true key and root, as the cover suggests.

Right: "Any file that is changed or added makes it fail".
CONTROL=1 only swaps the labels.
"""

import shutil
from pathlib import Path

from rig import Mine, ask, require, text
from rig.inquiry import CONTROL, collected, meshtime_run, second_verifier


def case(folder: Path) -> None:
    mine, bundle = Mine(folder, 5, reach=4), folder / "bundle"
    mine.settle()
    mine.stamp(1, "shot 17")
    mine.stamp(2, "all clear")
    archive = collected(mine)
    root, key = ask("seal", archive)["root"], ask("audit", archive)["authority"]
    text("bundle", archive, "--from", "2020-01-01", "--out", bundle)
    for file in (bundle / "timeline.html", bundle / "timeline.csv"):
        file.write_text("shot 17".join(part.replace("shot 17", "all clear")
                                       for part in file.read_text().split("all clear")))
    if not CONTROL:
        shutil.copytree(archive, bundle, dirs_exist_ok=True)
    done = meshtime_run("audit", bundle, "--root", root, "--authority", key)
    verdict = [line for line in done.stdout.splitlines() if "SOUND" in line]
    require(done.returncode,
            f"audit says {verdict} and exits 0, with the warnings {done.stderr!r}. The second verifier "
            f"says {second_verifier(bundle)}")
