"""One read in 50 of a sound store fails, for 15 s. The store is not called damaged, or copied again and again."""

import signal
import time
from pathlib import Path

from rig import Mine, require, until


def case(folder: Path) -> None:
    mine = Mine(folder, 3, reach=2)
    device = mine.devices[0]
    mine.start()
    until(lambda: mine.stamp(0, "warm-up", keyed=True)[0].copies == 3, "two holders")
    for batch in range(20):
        mine.stamp(0, *(f"event {batch}.{number}" for number in range(100)), keyed=True)
    mine.stop(0, how=signal.SIGTERM)
    mine.launch(0, "strace", "-D", "-f", "-o", folder / "trace", "--seccomp-bpf", "-e", "trace=pread64",
                "-P", device / "store.db", "-e", "inject=pread64:error=EIO:when=20+50")
    time.sleep(15)
    mine.stop(0)
    assert "INJECTED" in (folder / "trace").read_text()
    copies = list(device.glob("damaged-*/store.db"))
    size = sum(copy.stat().st_size for copy in copies)
    require(not copies, f"a sound store was set aside as damaged {len(copies)} times, which takes {size >> 20} MiB")
