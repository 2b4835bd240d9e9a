"""An archive takes a new roster, and stamps under it, while it is being read. None of those is called forged."""

import contextlib
import fcntl
import os
import shutil
import subprocess
from pathlib import Path

from _tunnel import collected
from rig import BUILD, require, run, until


def waits_for(folder: Path, pid: int) -> bool:
    with contextlib.suppress(FileNotFoundError):
        return any(each.readlink() == folder for each in Path(f"/proc/{pid}/fd").iterdir())
    return False


def run_while_it_grows(source: Path, later: Path, *words: object) -> tuple[int, str]:
    """The command is held at a volume of format 1, which it reaches after it has read the roster."""
    (source / "logs/0").mkdir(parents=True)
    fcntl.flock(lock := os.open(source / "logs/0", os.O_RDONLY), fcntl.LOCK_EX)
    command = subprocess.Popen([BUILD / "bin/meshtime", *map(str, words), "--jobs", "1"], stdout=subprocess.PIPE,
                               stderr=subprocess.STDOUT, text=True)
    until(lambda: waits_for(source / "logs/0", command.pid), "the command")
    shutil.copytree(later, source, dirs_exist_ok=True)
    os.close(lock)
    said = command.communicate()[0]
    return command.returncode, said


def case(folder: Path) -> None:
    burst = '{at_s = 62, do = "burst", stamps_each = 1, every_s = 50, times = 2}'
    (folder / "early").mkdir()
    early, stamps = collected(folder / "early", 70, burst)
    later, _ = collected(folder, 120, burst + ', {at_s = 75, do = "rotate", devices = [3]}')
    assert (early / "roster").read_bytes() != (later / "roster").read_bytes()

    source, target = Path(shutil.copytree(early, folder / "source")), folder / "target"
    code, said = run_while_it_grows(source, later, "collect", target, source)
    require(code == 0, f"sound stamps are refused: {said}")
    audit = run(BUILD / "bin/meshtime", "audit", target)
    require(audit.returncode == 0 and "spoilt copy" not in audit.stdout, f"the audit says: {audit.stdout}")
    require(f": {len(stamps)} records" in audit.stdout, f"stamps are missing: {audit.stdout}")

    # A disk that lost its power may lack the roster that it signed under. The reading is owed, and blames nobody.
    disk, target = folder / "mine/devices/5", folder / "behind"
    first = run(BUILD / "bin/meshtime", "collect", target, disk, "--roster", early / "roster")
    require(first.returncode == 1 and "give --roster" in first.stderr, f"no cure is named: {first.stderr}")
    run(BUILD / "bin/meshtime", "collect", target, folder / "mine/devices", "--roster", later / "roster")
    audit = run(BUILD / "bin/meshtime", "audit", target)
    require(audit.returncode == 0 and "spoilt copy" not in audit.stdout, f"the audit then says: {audit.stdout}")

    for name in ("seal", "export"):
        words = ["--devices=3", f"--out={folder}/excerpt"] if name == "export" else []
        source = Path(shutil.copytree(early, folder / name))
        code, said = run_while_it_grows(source, later, name, source, *words)
        require(code != 0 and "try again" in said, f"{name} judges stamps by an older roster: {said}")
