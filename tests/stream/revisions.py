"""A revocation puts many stamps in doubt, and a cover then takes that back.

An alarm does not wait for the doubts. A consumer that stops after any line ends with the timeline's verdicts, also for
doubts that end while it is away.
"""

import random
from pathlib import Path

import meshtime
from rig import require, text, until
from rig.hosts import timeline
from rig.surface import one_gateway

STAMPS, SENSOR = 3000, 4


def case(folder: Path, keeps_told: bool = True) -> None:
    mine, draw = one_gateway(folder), random.Random(1)
    archive, view, cursor = mine.archives[0], dict[str, bool](), None

    def consume() -> None:
        nonlocal cursor
        for _ in range(200):
            lines = [*meshtime.events(archive, cursor)][:draw.choice((1, 300, 2000))]
            if not lines:
                break
            for line in lines:
                event, cursor = line.get("event", line["id"]), line["cursor"]
                require(line["kind"] == "caution" or view.get(event) != line["in_doubt"], f"{line} is no news")
                view[event] = line["in_doubt"]
        rows = {row["id"]: row["in_doubt"] == "1" for row in timeline(archive)}
        require(view == rows, f"{sum(view.get(each) != rows[each] for each in rows)} verdicts are not the timeline's")

    for batch in range(STAMPS // 500):
        stamps = mine.client(SENSOR).stamp_all([meshtime.Event.of(b"%d" % (500 * batch + each)) for each in range(500)],
                                               timeout_s=200)
        assert all(mine.client(SENSOR).wait_delivered(each.id, 200) for each in stamps)
    consume()
    mine.stop(SENSOR)
    text("roster", "revoke", f"post-{SENSOR}", "--mine", mine.authority)
    mine.install(0)
    until(lambda: (archive / "roster").read_bytes() == mine.roster.read_bytes(), "the archive's roster")

    # It can get only a pipe's worth ahead of this reader.
    follower = meshtime.events(archive, cursor, follow=True)
    assert next(follower)["kind"] == "doubt"
    alarm = mine.client(1).stamp(meshtime.Event.of(b"CH4 2.1%", carry=True, urgent=True))
    assert mine.client(1).wait_delivered(alarm.id, 200)
    before = next(count for count, line in enumerate(follower, 1) if line["id"] == alarm.id)
    require(before < STAMPS / 2, f"the alarm waited for {before} doubts")
    follower.close()

    consume()
    assert sum(view.values()) == STAMPS
    if not keeps_told:
        (archive / "told").unlink()
        consume()
    text("roster", "cover", f"post-{SENSOR}", "--mine", mine.authority, "--archive", archive, "--all")
    mine.install(0)
    until(lambda: (archive / "roster").read_bytes() == mine.roster.read_bytes(), "the archive's roster")
    consume()
    assert not any(view.values())
