"""Every unit around an issuer was retired an hour ago. It names the roster from before, and they sign its receipts.

Whoever has discarded units can do that, so no verifier or timeline may say that neighbours vouch for the stamp.
"""

import shutil
import signal
import time
from pathlib import Path

from rig import SOURCE, Mine, ask, must, require, text, until
from rig.fleet import change, spread
from rig.inquiry import collected, second_verifier, timeline


def case(folder: Path) -> None:
    date = time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime(time.time() - 3600))
    mine = Mine(folder, 8, voters=range(4), seal=["--date", date])
    mine.settle()
    change(mine, 7, "survey", *(f"--together=post-{number}" for number in range(4, 8)))
    spread(mine)
    record = folder / "shot.record"

    def is_vouched_for() -> bool:
        stamp = mine.stamp(7, "shot")[0]
        record.write_bytes(stamp.record)
        record.with_suffix(".record.receipts").write_bytes(stamp.receipts)
        time.sleep(1)
        return "neighbours vouch for it" in text("verify", record, "--roster", mine.roster)

    until(is_vouched_for, "a stamp that a pair vouches for")
    archive = collected(mine, signal.SIGTERM)
    assert "0" in {row["issuers_word"] for row in timeline(archive)[0]}
    text("roster", "retire", "post-4", "post-5", "post-6", "--for-good", "--mine", mine.authority, "--date", date)
    require("had ended" in (ask("verify", record, "--roster", mine.roster)["caution"] or ""), "`verify` has no caution")
    second = must("env", f"PYTHONPATH={SOURCE}", "/usr/bin/python3", "-m", "verifier", record, "--roster", mine.roster)
    require("had ended" in second, "the second verifier has no caution")
    require("neighbours vouch for it" not in text("verify", record, "--roster", mine.roster), "`verify` counts them")
    shutil.copy(mine.roster, archive / "roster")
    require({row["issuers_word"] for row in timeline(archive)[0]} == {"1"}, "the timeline counts them")
    text("bundle", archive, "--out", folder / "bundle")
    said = second_verifier(folder / "bundle")
    require("VERIFIED" in said and "NOT VERIFIED" not in said, f"the verifiers disagree: {said}")
