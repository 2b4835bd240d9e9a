"""An archive loses the file that has the accusations of a device, whose false stamp is in a later file.

Right (docs/surface.md, Verdicts): each line has `timeline`'s `in_doubt`, so a consumer that was told of the doubt is
not told that it is cleared, and a new one gets the stamp in doubt. With CONTROL=1 nothing is lost.
"""

import sys
from pathlib import Path

from rig import SOURCE, require, text
from rig.inquiry import CONTROL, timeline
from rig.surface import close_for_good, events

sys.path.append(str(SOURCE / "tests/bugs/inquiry"))
from _flagged_sensor import SENSOR, false_stamp  # noqa: E402


def case(folder: Path) -> None:
    mine, stamp = false_stamp(folder)
    archive = folder / "archive"
    text("collect", archive, *mine.devices[:SENSOR])
    text("collect", archive, mine.devices[SENSOR])
    close_for_good(archive)
    told = events(archive)[1]
    assert [line["in_doubt"] for line in told if line["id"] == stamp] == [True], told
    if not CONTROL:
        min(archive.glob("segments/0*.db")).unlink()
    [row] = [each for each in timeline(archive)[0] if each["id"] == stamp]
    assert row["in_doubt"] == "1", row
    wrong = [f"{who} gets `{line['kind']}` with the caution {line['caution']!r} and judged {line['judged']}"
             for who, options in (("the old consumer", ["--after", told[-1]["cursor"]]), ("a new one", []))
             for line in events(archive, *options)[1]
             if stamp in (line["id"], line.get("event")) and not line["in_doubt"]]
    require(not wrong, f"`timeline` doubts a stamp that is 10 s out ({row['caution']}), but {', and '.join(wrong)}")
