"""A C program that changes its ticker's period, as 0.3 allowed, is not told that a new era has begun."""

from pathlib import Path

from rig import BUILD, SOURCE, Mine, must, require, run

PROGRAM = r"""
#include <meshtime/meshtime.h>
#include <stdio.h>
int main(int count, char** words) {
  meshtime_client* device = meshtime_open(words[1]);
  meshtime_ticker ticker = {10000000, 0, 0};
  meshtime_wakeup woke;
  for (int tick = 1; tick <= 40; ++tick) {
    if (tick % 5 == 0) ticker.period_ns = 110000000 - ticker.period_ns; /* 100 Hz or 10 Hz. */
    if (meshtime_tick(device, &ticker, NULL, 1000000000, &woke) != MESHTIME_OK) return puts(meshtime_error()), 1;
  }
  return 0;
}
"""


def case(folder: Path) -> None:
    mine = Mine(folder, 5)
    (folder / "sampler.c").write_text(PROGRAM)
    must("cc", folder / "sampler.c", f"-I{SOURCE}/include", f"-L{BUILD}/lib", f"-Wl,-rpath,{BUILD}/lib", "-lmeshtime",
         "-o", folder / "sampler")
    mine.settle()
    done = run(folder / "sampler", mine.devices[0])
    require(done.returncode == 0, f"in era {mine.client(0).now().era}, the sampler was told: {done.stdout}")
