"""Each file that `segments mend` opens fails to open, once or for a while, as when a host is short of files.

Right: the command fails or goes on, and nothing is marked or set aside as damaged.
"""

import shutil
from pathlib import Path

from rig import SOURCE, must, require, run, text
from rig.archives import COMMAND, own_cache, states


def case(folder: Path) -> None:
    own_cache(folder)
    shutil.unpack_archive(SOURCE / "tests/released/version-0.5.tar.xz", folder)
    sound, archive, trace = folder / "sound", folder / "all", folder / "trace"
    text("collect", sound, folder / "daemons/archive")
    mend = (COMMAND, "segments", "mend", archive, "--jobs", 1, "--roster", sound / "roster")
    shutil.copytree(sound, archive)
    must("strace", "-o", trace, "-e", "trace=openat", *mend)
    calls = [number for number, line in enumerate(trace.read_text().splitlines(), 1) if str(archive) in line]
    assert len(calls) > 10
    spells = [("-P", archive / name, f"{first}..{first + 1}") for name in ("roster", "format") for first in range(1, 5)]
    for *only, when in [*((call,) for call in calls), *spells]:
        shutil.rmtree(archive)
        shutil.copytree(sound, archive)
        done = run("strace", "-o", trace, "-e", "trace=openat", *only, "-e", f"inject=openat:error=ENFILE:when={when}",
                   *mend)
        marks = [*archive.glob("*damaged*"), *(name for name in ("sources", "roster")
                                               if (archive / name).read_bytes() != (sound / name).read_bytes())]
        failed = [line for line in trace.read_text().splitlines() if "INJECTED" in line]
        require(done.returncode >= 0 and not marks and "Damaged" not in done.stdout
                and set(states(archive)) == {"here"},
                f"after {failed}: {marks}, {done}")
