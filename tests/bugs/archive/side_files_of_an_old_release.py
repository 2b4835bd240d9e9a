"""Version 0.5 runs a gateway, a mirror that relieves it, and a consumer, and retires to a shelf. Then all is upgraded.

The consumer's cursor must resume with no repeat, the mirror go on, the shelf attach, and the seal hold. Until the old
mirror is stopped, nothing may write what it would take for damage.
"""

import signal
import subprocess
from pathlib import Path
from unittest import mock

from rig import Mine, archived, ask, eventually, must, require, run, text, until
from rig.archives import GATEWAY, command, own_cache, states
from rig.old_release import released
from rig.surface import events, mirror_once, mirror_words


def case(folder: Path) -> None:
    own_cache(folder)
    old, archive, shelf = released("0.5") / "bin/meshtime", folder / "all", folder / "shelf"
    (event := folder / "event").write_text("gas")
    with mock.patch("mine.BUILD", old.parents[1]), mock.patch("rig.daemons.BUILD", old.parents[1]):
        mine = Mine(folder, 4, gateways=[0])
        mine.settings[0]["gateway"] |= {"listen": GATEWAY, "keep_days": 0}
        mine.start()
        kept, mirror = mine.archives[0], [old, *mirror_words(mine, archive)[1:]]

        def stamp(label: str) -> None:
            must(old, "--device", mine.devices[2], "wait", "--within-us", 100_000)
            must(old, "--device", mine.devices[2], "stamp", event, "--label", label, "--retry-key", label,
                 "--out", folder / f"{label}.record")
            until(lambda: label in archived(kept), "the upload")

        stamp("shelved")
        must(old, "segments", "mend", kept)
        until(lambda: run(*mirror, "--relieve") and "shelved" not in archived(kept), "the relief")
        must(old, "seal", archive)
        must(old, "segments", "mend", archive)
        stamp("seen")
        running = subprocess.Popen([*map(str, mirror), "--follow"], stdout=subprocess.DEVNULL)
        until(lambda: "seen" in must(old, "events", archive), "the mirror")
        must(old, "segments", "retire", archive, shelf, "--keep-days", 0)
        stamp("unseen")
        until(lambda: "unseen" in archived(archive), "the mirror")
    [root] = (each.name for each in (archive / "seals").iterdir())
    cursor = next(each["cursor"] for each in events(archive)[1] if each["label"] == "seen")
    done = command("segments", "mend", archive)
    require(done.returncode == 2 and "0.5" in done.stderr, f"it writes under the old mirror: {done}")
    running.send_signal(signal.SIGTERM)
    running.wait()
    mine.stop(how=signal.SIGKILL)
    assert all((kept / "segments" / each).exists() for each in ("keep-days", "confirmed"))
    assert "retired" in states(archive)

    mine.start()
    mine.stamp(2, "new")
    eventually(90, lambda: mirror_once(mine, archive)[0] == 0 and "new" in archived(archive), "the mirror lacks some")
    code, lines, warning = events(archive, "--after", cursor)
    require((code, [each["label"] for each in lines], warning) == (0, ["unseen", "new"], ""),
            f"{code} {lines} {warning}")
    text("segments", "attach", archive, shelf)
    code, lines, warning = events(archive)
    require((code, [each["label"] for each in lines]) == (0, ["shelved", "seen", "unseen", "new"]),
            f"{lines} {warning}")
    require(ask("audit", archive, "--root", root)["faults"] == 0 and ask("audit", kept)["faults"] == 0, "a fault")
    require(not any((each / "damaged").exists() for each in (archive, kept)), "something was taken for damaged")
    require("format" in run(old, "audit", archive).stderr, "version 0.5 does not refuse the archive")
