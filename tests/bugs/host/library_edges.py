"""The libraries at their edges: zero bytes, copies of a client, a program that is exiting, a forked child."""

import copy
import ctypes
import os
import pickle
from pathlib import Path

import meshtime
from rig import BUILD, SOURCE, Mine, must, require, run

PROGRAM = r"""
#include <cstdio>
#include <cstring>
#include <meshtime/meshtime.hpp>
#include <thread>
static void log_line() {
  const std::vector<char> reused(448, 0);
  std::puts(meshtime::format_utc(1'800'000'037'000'000'000).c_str());
}
int main(int, char** words) {
  try {
    (void)meshtime::Client(words[1]).stamp({{}, std::nullopt, std::string("a\0b", 3)});
  } catch (const meshtime::Error& error) {
    std::puts(error.what());
  }
  std::atexit(log_line);
  log_line();
  std::this_thread::sleep_for(std::chrono::milliseconds(1100));
}
"""
CLONE_NEWTIME = 0x80


def capture_in_a_later_namespace(mine: Mine) -> None:
    before = mine.client(0).capture()
    assert ctypes.CDLL(None).unshare(CLONE_NEWTIME) == 0
    Path("/proc/self/timens_offsets").write_text("monotonic 10000 0\n")
    if (child := os.fork()) == 0:
        os._exit(mine.client(0).capture().counter_ns - before.counter_ns > 5000 * 10**9)
    require(os.waitpid(child, 0)[1] == 0, "a forked child reads the page by another clock")


def case(folder: Path) -> None:
    mine = Mine(folder, 3)
    mine.start(0)
    (folder / "main.cpp").write_text(PROGRAM)
    must("c++", "-std=c++17", f"-I{SOURCE}/include", folder / "main.cpp", "-o", folder / "main",
         f"-L{BUILD}/lib", f"-Wl,-rpath,{BUILD}/lib", "-lmeshtime")
    done = run(folder / "main", mine.devices[0])
    require("zero byte" in done.stdout, "a retry key was cut short")
    require(done.returncode == 0 and done.stdout.count("2027-01-15T08:00:00.000000000") == 2,
            f"UTC is wrong as the program exits: {done}")

    boot = mine.client(0).capture().boot
    for duplicate in (copy.deepcopy(mine.client(0)), pickle.loads(pickle.dumps(mine.client(0)))):
        require(duplicate.capture().boot == boot, "a copy of a client does not work")
    try:
        mine.client(0).stamp(meshtime.Event("0123456789abcdef" * 2))  # type: ignore[arg-type]
        require(False, "text was taken for a digest")
    except ValueError:
        capture_in_a_later_namespace(mine)
