"""The stream's verdicts are the timeline's. Later doubts come by default, once, to whoever resumes from any line."""

import sys
from pathlib import Path

import meshtime
from rig import SOURCE, require, run, text
from rig.hosts import command, timeline

sys.path.insert(0, str(SOURCE / "tests/bugs/inquiry"))
from _flagged_sensor import SENSOR, false_stamp  # noqa: E402


def case(folder: Path) -> None:
    mine, stamp = false_stamp(folder)
    archive = folder / "archive"
    text("collect", archive, mine.devices[SENSOR], "--roster", mine.roster)
    early = [*meshtime.events(archive)]
    follower = meshtime.events(archive, early[-1]["cursor"], follow=True)
    was_in_doubt = {each["id"] for each in early if each["in_doubt"]}
    command("collect", archive, *mine.devices[:SENSOR])

    rows = {row["id"]: row for row in timeline(archive)}
    assert rows[stamp]["in_doubt"] == "1", rows[stamp]
    for line in meshtime.events(archive):
        row = rows[line["id"]]
        require((line["kind"], line["name"], line["caution"], line["in_doubt"], line["judged"])
                == ("event", row["name"], row["caution"], row["in_doubt"] == "1", True), f"{line} is not {row}")

    later = [*meshtime.events(archive, early[-1]["cursor"])]
    doubts = [each for each in later if each["kind"] == "doubt"]
    require(stamp in was_in_doubt or [each["event"] for each in doubts] == [stamp], f"a resumed consumer gets {later}")
    require(all(each.keys() > early[0].keys() and each["data"] is None and each["id"] not in rows
                for each in doubts), f"{doubts}")
    require(not [*meshtime.events(archive, later[-1]["cursor"])], "a doubt is told again")
    require(not [*meshtime.events(archive, "end")], "a consumer of only what is new is told of the past")
    plain = later[-1]["cursor"].partition("_")[0]
    require(stamp in [each["event"] for each in meshtime.events(archive, plain)], "a cursor of 0.6 hides a doubt")

    for _ in later:
        next(follower)
    text("roster", "revoke", "--mine", mine.authority, "post-3")
    command("collect", archive, mine.devices[3], "--roster", mine.roster)
    news = next(follower)
    require((news["kind"], news["device"], news["in_doubt"]) == ("doubt", 3, True), f"a follower gets {news}")
    follower.close()

    cursor, told = plain, []
    while line := next(meshtime.events(archive, cursor), None):
        cursor = line["cursor"]
        require(line.get("event") not in told, "a consumer of one line a run is told one doubt again")
        told += [line["event"]] if line["kind"] == "doubt" else []
    require({stamp, news["event"]} <= set(told), f"a consumer of one line a run gets only {told}")

    second = run("env", f"PYTHONPATH={SOURCE}", "/usr/bin/python3", "-Bm", "verifier", archive, "--roster", mine.roster)
    said = next(each for each in second.stdout.splitlines() if stamp in each)
    require("accused" in said, f"the second verifier gives no caution: {said}")
