"""Earlier releases bundled a gap by a counter that had jumped by 5 s. Neither verifier stands by that gap."""

import shutil
from pathlib import Path

from rig import SOURCE, require, rows, run, text


def case(folder: Path) -> None:
    shutil.unpack_archive(Path(__file__).with_name("_jump-in-old-bundles.tar.xz"), folder)
    for bundle in (folder / "0.2", folder / "0.3"):
        assert rows(bundle / "timeline.csv")[1]["basis"] == "counter"
        text("timeline", bundle / "excerpt", "--csv", folder / "rows.csv")
        require(not any(row["gap_least_ns"] for row in rows(folder / "rows.csv")), "the first verifier gives a gap")
        done = run("env", "-C", SOURCE, "/usr/bin/python3", "-B", "-m", "verifier.bundle", bundle)
        require(done.returncode == 0 and done.stdout.splitlines()[-1].startswith("VERIFIED, WITH A CAUTION"),
                f"the second verifier passes a false gap: {done.stdout}")
    # Such a counter also puts a later row of this one before its first, which the bundle does not say.
    done = run("env", "-C", SOURCE, "/usr/bin/python3", "-B", "-m", "verifier.bundle", folder / "0.2-first")
    require(done.returncode == 0, f"an order that is not proven is held against a bundle: {done.stdout}")
