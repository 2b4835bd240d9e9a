"""A recorder's host is suspended for 10 s, and its digitizer with it. The daemon is stopped before and started after,
as the packaged service is. In the model, the monotonic clocks stand still, and CLOCK_BOOTTIME and the date go on.

Right (docs/instruments.md, miniSEED): each record's quality holds for all its samples.
With CONTROL=1 the digitizer and the daemon stop for as long, but the clocks run on.
"""

import os
import signal
import struct
import subprocess
import sys
import time
from pathlib import Path

from feeds import true_posix_ns
from rig import SOURCE, Bridge, Mine, must, require, until

sys.path.append(str(SOURCE / "tests/instruments"))
from spoilt_samples import RATE_HZ, records  # noqa: E402

CONTROL = os.environ.get("CONTROL") == "1"
HOST, PERIOD_NS = 4, 10**9 // RATE_HZ
MODEL = r"""
#define _GNU_SOURCE
#include <dlfcn.h>
#include <fcntl.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <time.h>
static const volatile long long* slept;
static int (*real)(clockid_t, struct timespec*);
int clock_gettime(clockid_t clock, struct timespec* out) {
  if (!slept) {
    real = dlsym(RTLD_NEXT, "clock_gettime");
    slept = mmap(0, 8, PROT_READ, MAP_SHARED, open(getenv("SLEPT"), O_RDONLY), 0);
  }
  if (real(clock, out) != 0) return -1;
  if (clock == CLOCK_MONOTONIC || clock == CLOCK_MONOTONIC_RAW || clock == CLOCK_MONOTONIC_COARSE) {
    const long long ns = out->tv_sec * 1000000000LL + out->tv_nsec - *slept;
    *out = (struct timespec){ns / 1000000000, ns % 1000000000};
  }
  return 0;
}
"""


def raw_ns() -> int:
    return time.clock_gettime_ns(time.CLOCK_MONOTONIC_RAW)


def case(folder: Path) -> None:
    def digitize(began: int, seconds: int, slept: int) -> None:
        for first in range(0, seconds * RATE_HZ, 100):
            time.sleep(max(began + (first + 100) * PERIOD_NS - raw_ns(), 0) / 1e9)
            for at in range(began + first * PERIOD_NS, began + (first + 100) * PERIOD_NS, PERIOD_NS):
                timing = b" %d 5000" % (at - slept) if len(taken) % 100 == 50 else b""
                recorder.stdin.write(b"%d%s\n" % (len(taken), timing))
                taken.append(at)
            recorder.stdin.flush()

    (folder / "model.c").write_text(MODEL)
    (folder / "slept").write_bytes(bytes(8))
    must("cc", "-O2", "-shared", "-fPIC", "-o", folder / "model.so", folder / "model.c")
    host = ("env", f"LD_PRELOAD={folder / 'model.so'}", f"SLEPT={folder / 'slept'}")
    mine, taken = Mine(folder, 5, reach=4, anchors=[0, 1, 2], voters=range(4)), list[int]()
    mine.start()
    with Bridge(mine.devices[0]), Bridge(mine.devices[1]), Bridge(mine.devices[2]):
        until(lambda: mine.client(HOST).now().anchored, "an anchored mine")
        recorder = subprocess.Popen([*host, sys.executable, SOURCE / "examples/miniseed.py", mine.devices[HOST],
                                     folder / "geo.mseed", str(RATE_HZ), "50"], stdin=subprocess.PIPE)
        time.sleep(2)
        digitize(began := raw_ns(), 3, 0)
        time.sleep(0.3)
        mine.stop(HOST, how=signal.SIGTERM)
        recorder.send_signal(signal.SIGSTOP)
        time.sleep(10)
        woke = raw_ns()
        slept = 0 if CONTROL else woke - began - len(taken) * PERIOD_NS
        with (folder / "slept").open("r+b") as file:
            file.write(struct.pack("q", slept))
        recorder.send_signal(signal.SIGCONT)
        mine.launch(HOST, *host)
        digitize(woke, 20, slept)
        recorder.communicate()
    found = [(quality, abs(start - true_posix_ns(taken[int(samples[0])])), len(samples))
             for start, quality, samples in records(folder / "geo.mseed")]
    assert found[-2][0], "it has no quality again"
    false = [each for each in found if each[0] and each[1] > 10_000 * 10 ** ((100 - each[0]) / 20)]
    require(not false, f"{sum(each[2] for each in false)} samples are locked, with a quality of up to "
                       f"{max(false, default=[0])[0]}, and are {max(false, default=[0, 0])[1] / 1e9:.1f} s out")
