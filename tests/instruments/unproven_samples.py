"""A digitizer loses samples where no pair of timestamps can show it, and recorders are stopped with input in hand.

No record may claim a timing quality that one of its samples lacks, and nothing that was read may be lost.
"""

import signal
import subprocess
import sys
import time
from collections.abc import Container
from pathlib import Path

from feeds import true_posix_ns
from rig import SOURCE, Bridge, Mine, eventually, require, until

sys.path.append(str(SOURCE / "tests/instruments"))
from spoilt_samples import RATE_HZ, check, records  # noqa: E402

COUNT = 1050


def lines(began: int, lost: Container[int] = (), spoilt: int = -1, error_ns: int = 5000) -> bytes:
    """The middle line of each hundred is dated."""
    return b"".join(b"?\n" if sample == spoilt else b"%d\n" % sample if place % 100 != 50
                    else b"%d %d %d\n" % (sample, began + sample * 10**9 // RATE_HZ, error_ns)
                    for place, sample in enumerate(each for each in range(COUNT) if each not in lost))


def case(folder: Path) -> None:
    def start(example: str, name: str, given: bytes, *words: str) -> "subprocess.Popen[bytes]":
        child = subprocess.Popen([sys.executable, SOURCE / "examples" / example, mine.devices[3], folder / name,
                                  *words], stdin=subprocess.PIPE, bufsize=0)
        assert child.stdin
        child.stdin.write(given)
        return child

    def record(name: str, given: bytes) -> "subprocess.Popen[bytes]":
        child = start("miniseed.py", name, given, str(RATE_HZ), "50")
        until(lambda: (folder / name).exists() and (folder / name).stat().st_size, "the first record")
        return child

    def kept(name: str) -> list[float]:
        return [sample for _, _, samples in records(folder / name) for sample in samples]

    mine = Mine(folder, 5, anchors=[0, 1, 2])
    mine.start()
    with Bridge(mine.devices[0]), Bridge(mine.devices[1]), Bridge(mine.devices[2]):
        until(lambda: mine.client(3).now().anchored, "an anchored mine")
        began = time.clock_gettime_ns(time.CLOCK_MONOTONIC_RAW)
        time.sleep(COUNT / RATE_HZ + 0.1)
        for name, given in {"start": lines(began, range(10, 40)), "end": lines(began, range(960, 990)),
                            "gap": lines(began, range(510, 540), spoilt=505),
                            "coarse": lines(began, range(520, 524), error_ns=2_000_000)}.items():
            record(name, given).communicate()
            check(folder / name, true_posix_ns(began), given.count(b"\n") - 1, 750)

        silent = record("silent", lines(began))
        for number in (signal.SIGTERM, signal.SIGHUP):
            stopped = record(number.name, lines(began) + b"10")
            stopped.send_signal(number)
            stopped.wait(60)
            require(kept(number.name) == [*range(COUNT)], f"{number.name} leaves {len(kept(number.name))} samples")
        eventually(60, lambda: kept("silent") == [*range(COUNT)], "samples are held while the input is silent")
        check(folder / "silent", true_posix_ns(began), COUNT, 900)
        silent.communicate()

        (folder / "gas").mkdir()
        monitor, hung = start("gas_monitor.py", "gas", b"0.1\n"), record("hung", b"0\n" * 100)
        until((folder / "gas/0.record").exists, "the first reading")
        assert monitor.stdin and hung.stdin
        with mine.paused(3):
            hung.stdin.write(lines(began))
            for _ in range(3):
                monitor.stdin.write(b"2.1\n")
                time.sleep(1)
            monitor.terminate()
            hung.terminate()
            hung.wait(60)
        require(kept("hung")[100:] == [*range(COUNT)], "samples are lost behind a daemon that hangs")
        require(monitor.wait(60) == 0 and (folder / "gas/3.reading").exists(), "a signal loses gas readings")
