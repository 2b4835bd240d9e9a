"""A mirror reads two gateways. The faulty one answers with 3 MB of empty, unsigned rows. An answer may have 256 MiB.

The mirror's memory must stay in proportion. With CONTROL=1 the answer is as long, in one row.
"""

import contextlib
import struct
import subprocess
import time
from pathlib import Path

from rig import BUILD, Mine, require
from rig.faulty_device import CONTROL, delivery_s, megabytes, place_key
from rig.faulty_outlet import haul, pack, serve


def case(folder: Path) -> None:
    mine = Mine(folder, 6, reach=5, gateways=[0, 5], voters=[0, 1, 2, 3, 4])
    mine.start(0, 1, 2, 3, 4)
    assert delivery_s(mine, 2, "methane", 90)
    first = place_key([2, 1, 0], 0) + b"\1" + bytes(108)
    rows = b"".join((b"\x7f\1" + bytes([count % 256]) if count % 256 else b"\x7c\4" + struct.pack(">I", count))
                    + b"\0\0"
                    for count in range(1, 600_000))
    serve(mine, 5, haul([pack([(first, rows)]) if CONTROL else pack([(first, b"")]) + rows]))

    mirror = subprocess.Popen([BUILD / "bin/meshtime", "mirror", folder / "all", "--key", mine.collector / "key",
                               "--gateway", "127.0.2.1", "--gateway", "127.0.2.6"])
    peak = 0
    while mirror.poll() is None:
        with contextlib.suppress(OSError, StopIteration):
            peak = megabytes(mirror.pid, "VmHWM")
        time.sleep(0.01)
    print(f"the mirror used {peak} MB")
    require(peak < 150, f"an answer of {len(rows) // 10**6} MB made the mirror use {peak} MB")
