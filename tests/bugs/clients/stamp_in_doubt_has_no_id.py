"""A C program stamps an alarm while the disk refuses writes. The daemon signs it, and answers in doubt with its id.

meshtime.h sets `id` "with MESHTIME_IN_DOUBT if it is known". With CONTROL=1 the disk works.
"""

import resource
from pathlib import Path

from rig import BUILD, SOURCE, Mine, must, require
from rig.hosts import CONTROL

PROGRAM = r"""
#include <meshtime/meshtime.h>
#include <stdio.h>
int main(int argc, char** argv) {
  meshtime_event event = {{0}, NULL, NULL};
  meshtime_details details = {"gas", "CH4 2.1%", 8, true};
  meshtime_stamp stamp;
  int result = meshtime_stamp_detailed(meshtime_open(argv[argc - 1]), &event, &details, 1, 60000000000, &stamp);
  printf("%d|%s|%s", result, stamp.id, stamp.error);
}
"""


def case(folder: Path) -> None:
    (folder / "alarm.c").write_text(PROGRAM)
    must("cc", folder / "alarm.c", "-o", folder / "alarm", f"-I{SOURCE / 'include'}", f"-L{BUILD / 'lib'}",
         f"-Wl,-rpath,{BUILD / 'lib'}", "-lmeshtime")
    mine = Mine(folder, 5)
    mine.settle()
    mine.stamp(2, "all is well")
    if not CONTROL:
        resource.prlimit(mine.running[2].pid, resource.RLIMIT_FSIZE, (0, resource.RLIM_INFINITY))
    result, stamp_id, error = must(folder / "alarm", mine.devices[2]).split("|")
    assert result == "0" if CONTROL else result == "4" and "signed as" in error, (result, error)
    require(stamp_id != "", f"`id` is empty, though the daemon gave one: {error}")
