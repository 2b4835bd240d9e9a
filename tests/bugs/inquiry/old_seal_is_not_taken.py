"""Version 0.3 sealed an archive, in which a vehicle's accusation is now set aside. Its bundle is under that root."""

import shutil
from pathlib import Path

from rig import BUILD, require, run, text


def case(folder: Path) -> None:
    shutil.unpack_archive(Path(__file__).with_name("_sealed-by-0.3.tar.xz"), folder)
    archive, bundle = folder / "seed-5035", folder / "bundle"
    (seal,) = (archive / "seals").iterdir()
    said = text("bundle", archive, "--out", bundle)
    require(run(BUILD / "bin/meshtime", "audit", bundle / "excerpt", "--root", seal.name).returncode == 0, said)
    checked = run("env", "-C", bundle, "/usr/bin/python3", "-B", "-m", "verifier.bundle", ".")
    require(checked.returncode == 0, f"the second verifier disagrees: {checked.stdout}{checked.stderr}")
