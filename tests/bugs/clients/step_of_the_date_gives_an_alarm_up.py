"""An alarm waits for the control room to subscribe, as after a power cut at the surface. The bridge's host then has its
date corrected by a minute, which a model shows to the bridge alone. The room subscribes a few seconds later.

Right (docs/surface.md, MQTT): the bridge "repeats such an alarm for ten minutes". With CONTROL=1 the date is left.
"""

import os
from pathlib import Path

import meshtime
from _bridge import Room
from rig import SOURCE, Mine, eventually, must, until, within

CONTROL = os.environ.get("CONTROL") == "1"
MODEL = r"""
#define _GNU_SOURCE
#include <dlfcn.h>
#include <stdlib.h>
#include <time.h>
#include <unistd.h>
int clock_gettime(clockid_t clock, struct timespec* out) {
  static int (*real)(clockid_t, struct timespec*);
  if (!real) real = dlsym(RTLD_NEXT, "clock_gettime");
  const int result = real(clock, out);
  if (clock == CLOCK_REALTIME && access(getenv("CORRECTED"), F_OK) != 0) out->tv_sec += 60;
  return result;
}
"""


def case(folder: Path) -> None:
    (folder / "model.c").write_text(MODEL)
    must("cc", "-O2", "-shared", "-fPIC", "-o", folder / "model.so", folder / "model.c")
    mine = Mine(folder, 5, gateways=[0])
    mine.settle()
    room = Room(folder)
    room.listener.kill()
    room.broker.kill()
    room.broker.wait()
    room.serve()
    alarm = mine.client(1).stamp(meshtime.Event.of(b"CH4 2.1%", label="gas", carry=True, urgent=True)).id
    room.start("said", "env", f"LD_PRELOAD={folder / 'model.so'}", f"CORRECTED={folder / 'corrected'}",
               "/usr/bin/python3", SOURCE / "examples/to_mqtt.py", mine.archives[0], folder / "cursor", "127.0.0.1")
    until(lambda: "nobody subscribes" in room.said(), "the bridge's first try")
    if not CONTROL:
        (folder / "corrected").touch()
    within(8, lambda: "given up" in room.said())
    room.listen()
    eventually(30, lambda: room.has(alarm), f"the alarm is dropped at once. The bridge said {room.said()[:200]!r}")
