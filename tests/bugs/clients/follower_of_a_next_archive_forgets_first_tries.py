"""As inquiry/next_archive_gives_a_retry_as_the_event.py, but a consumer follows the next archive from its beginning.

A retry has a `caution` if an earlier try "was retired before this archive began". With CONTROL=1 the consumer starts
only once the retry is there.
"""

import json
import subprocess
import time
from pathlib import Path

from rig import Mine, archived, confirmed, require, run, text, until
from rig.archives import CONTROL, GATEWAY
from rig.hosts import COMMAND, events
from rig.surface import mirror_once, mirror_words

OTHERS, HOLDERS, ISSUER = range(5), (5, 6), 7


def case(folder: Path) -> None:
    mine, archive = Mine(folder, 8, reach=7, voters=range(4), gateways=[0]), folder / "archive"
    mine.settings[0]["gateway"] |= {"listen": GATEWAY, "keep_days": 0}
    kept, lines = mine.archives[0], folder / "lines"

    def follow() -> None:
        with lines.open("w") as out:
            subprocess.Popen([COMMAND, "events", archive, "--follow"], stdout=out)

    mine.cut([ISSUER], OTHERS)  # So that HOLDERS get its copies.
    mine.settle()
    shot, = mine.stamp(ISSUER, "shot", keyed=True)
    until(lambda: "shot" in archived(kept), "the upload")
    mine.stop(*HOLDERS, ISSUER)
    mine.wipe(ISSUER)
    mine.heal()
    text("segments", "mend", kept)
    until(lambda: run(*mirror_words(mine, confirmed(archive)), "--relieve") and "shot" not in archived(kept),
          "the relief")
    archive.rename(folder / "finished")
    mirror_once(mine, archive)
    if not CONTROL:
        follow()
    mine.start(ISSUER)
    mine.settle()
    retry, = mine.stamp(ISSUER, "shot", keyed=True)
    assert retry.id != shot.id and mine.client(ISSUER).wait_delivered(retry.id, 120)
    until(lambda: mirror_once(mine, archive) and "shot" in archived(archive), "the retry")
    if CONTROL:
        follow()
    until(lambda: time.sleep(1) or lines.read_text(), "the event")
    followed, (later,) = json.loads(lines.read_text()), events(archive)
    print("the follower's caution:", repr(followed["caution"]), "a later consumer's:", repr(later["caution"]))
    require(shot.id in followed["caution"] and shot.id in later["caution"],
            "the retry comes as a new event, with no caution")
