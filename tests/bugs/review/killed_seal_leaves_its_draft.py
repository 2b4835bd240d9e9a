"""`seal` gets SIGTERM just before it ends, as at a shutdown. Two days later the archive is sealed, mended and audited.

Right: the draft, which is as large as a seal, is gone, as those in `segments/` go. With CONTROL=1 it is not ended.
"""

from pathlib import Path

from rig import must, require, run, text
from rig.outside import COMMAND, CONTROL, delivered, host_clock, one_gateway


def case(folder: Path) -> None:
    mine = one_gateway(folder)
    delivered(mine, "reading")
    archive = folder / "all"
    text("collect", archive, mine.archives[0])
    delivered(mine, "another")
    must(COMMAND, "mirror", archive, "--key", mine.collector, "--gateway", "127.0.2.1")
    ended = ("strace", "-f", "-o", "/dev/null", "-e", "inject=rename:signal=TERM:when=2")
    done = run(*(() if CONTROL else ended), COMMAND, "seal", archive)
    assert (done.returncode == 0) == CONTROL, done
    for words in (["seal"], ["segments", "mend"], ["audit"]):
        must(*host_clock(folder, 2), COMMAND, *words, archive)
    left = [each.name for each in archive.glob("seals/draft*/*")]
    require(not left, f"the draft is still there, with {left}")
