"""A bit of an archive's roster or format flips, or a manifest is emptied. Collecting it anew takes every stamp."""

import shutil
from pathlib import Path

from _stamped import stamped_archive
from rig import BUILD, archived, ask, require, run


def case(folder: Path) -> None:
    mine, archive = stamped_archive(folder, 10)
    root = ask("seal", archive)["root"]
    for number, name in enumerate(("roster", "format", f"seals/{root}/manifest")):
        broken, mended = folder / f"broken{number}", folder / f"mended{number}"
        shutil.copytree(archive, broken)
        content = bytearray((broken / name).read_bytes())
        content[len(content) // 2] ^= 4
        (broken / name).write_bytes(b"" if name.endswith("manifest") else content)
        run(BUILD / "bin/meshtime", "collect", mended, broken, "--roster", mine.roster)
        taken = len(archived(mended))
        require(taken == 10, f"with a damaged {name}, {taken} of 10 stamps are taken")
