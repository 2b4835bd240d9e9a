"""No reader of its log, lack of descriptors or writer of its roster freezes, spins or ends a daemon."""

import contextlib
import os
import resource
import socket
import subprocess
import time
from pathlib import Path

from rig import BUILD, Mine, eventually, require, run, text


def connect(mine: Mine) -> socket.socket:
    link = socket.socket(socket.AF_UNIX)
    link.connect(str(mine.devices[0] / "socket"))
    return link


def starve(mine: Mine) -> None:
    pid = mine.running[0].pid

    def busy_s() -> float:
        return sum(map(int, Path(f"/proc/{pid}/stat").read_text().split()[13:15])) / os.sysconf("SC_CLK_TCK")

    limits = resource.prlimit(pid, resource.RLIMIT_NOFILE)
    resource.prlimit(pid, resource.RLIMIT_NOFILE, (3, limits[1]))
    with connect(mine):
        before = busy_s()
        time.sleep(2)
        require(busy_s() - before < 0.5, "it spins")
    resource.prlimit(pid, resource.RLIMIT_NOFILE, limits)
    eventually(30, lambda: mine.answers(0), "it takes no client any more")


def damage_roster(mine: Mine) -> None:
    (mine.devices[0] / "roster").write_bytes(b"")
    require(mine.answers(0) and mine.running[0].poll() is None, "it dies when its roster is written over")
    eventually(60, lambda: (mine.devices[0] / "roster").exists() and (mine.devices[0] / "roster").stat().st_size,
               "it does not write its roster again")
    mine.stop(0)
    damaged = bytearray(mine.roster.read_bytes())
    damaged[len(damaged) // 2] ^= 4
    (mine.devices[0] / "roster").write_bytes(damaged)
    other = Mine(mine.folder / "trial", 3)
    key = text("roster", "keygen", "--device", mine.devices[0]).strip()
    text("roster", "enrol", "--mine", other.authority, key)
    done = run(BUILD / "bin/meshtime", "roster", "install", other.roster, "--device", mine.devices[0])
    require(done.returncode == 2, "another mine's roster replaces a damaged one")
    done = run(BUILD / "bin/meshtime", "roster", "install", mine.roster, "--device", mine.devices[0])
    require(done.returncode == 0, f"a sound roster cannot replace a damaged one: {done.stderr}")


def stall_log(mine: Mine) -> None:
    _, writer = os.pipe2(os.O_NONBLOCK)
    with contextlib.suppress(BlockingIOError):
        while os.write(writer, b"\n" * 4096):
            pass
    os.set_blocking(writer, True)
    mine.running[0] = subprocess.Popen([BUILD / "bin/meshtimed", "--config", mine.devices[0].with_suffix(".toml")],
                                       stderr=writer)
    eventually(60, lambda: mine.answers(0), "it waits for its log")
    text("--device", mine.devices[0], "stamp", "-", "--out", mine.folder / "record")


def case(folder: Path) -> None:
    mine = Mine(folder, 3)
    mine.start(0)
    starve(mine)
    damage_roster(mine)
    stall_log(mine)
