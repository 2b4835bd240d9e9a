"""A daemon that restarts with no reboot is soon tight again, and dates what was captured before it did."""

import signal
import time
from pathlib import Path

import meshtime
from rig import BUILD, Mine, eventually, require, run


def interval(answer: meshtime.Answer) -> meshtime.Interval:
    require(answer.interval is not None, f"a capture from before a restart has no time: {answer.reason}")
    assert answer.interval
    return answer.interval


def case(folder: Path) -> None:
    mine = Mine(folder, 7, reach=6)
    mine.settle()
    records: list[Path] = []
    # Among any three, one is likely to be a member of the datum, whose own counter is a ruler.
    for number in range(3):
        client, witness = mine.client(number), mine.client(6)
        mine.stamp(number, "first")
        captures = []
        for _ in range(20):
            captures.append((interval(witness.now()), client.capture(), interval(witness.now())))
            time.sleep(0.17)
        moments = [moment for _, moment, _ in captures]
        usual_ns = max(interval(answer).half_width_ns for answer in client.answers_at(moments))
        mine.stamp(number, "last")
        for _ in range(2):
            mine.stop(number, how=signal.SIGKILL)
            mine.start(number)

        def is_tight() -> bool:
            now, around = client.now().interval, interval(witness.now())
            return now is not None and now.half_width_ns <= max(200_000, 2 * around.half_width_ns)

        eventually(15, is_tight, "a restarted daemon is not tight in 15 s")
        stamps = client.stamp_all([meshtime.Event.of(bytes([n]), at) for n, at in enumerate(moments)])
        for (before, _, after), answer, stamp in zip(captures, client.answers_at(moments), stamps):
            require(isinstance(stamp, meshtime.Stamp), f"a capture from before a restart is refused: {stamp}")
            assert isinstance(stamp, meshtime.Stamp)
            dated = interval(stamp.answer)
            require(dated.earliest_ns <= after.latest_ns and dated.latest_ns >= before.earliest_ns, "it is misdated")
            require(max(dated.half_width_ns, interval(answer).half_width_ns) <= usual_ns + 500_000, f"wide: {dated}")
            records.append(folder / f"{len(records)}.record")
            records[-1].write_bytes(stamp.record)
            Path(f"{records[-1]}.receipts").write_bytes(stamp.receipts)
        never = meshtime.Moment(moments[-1].counter_ns + 60 * 10**9, moments[-1].boot)
        require(isinstance(client.stamp_all([meshtime.Event.of(b"", never)])[0], meshtime.Refused),
                "a reading that the last start never had is stamped")
        mine.stamp(number, "after")
        time.sleep(70 if number < 2 else 0)
    mine.stop()

    for command in (*(("verify", record) for record in records), ("collect", folder / "archive", *mine.devices)):
        done = run(BUILD / "bin/meshtime", *command, "--roster", mine.roster)
        require(done.returncode == 0, f"{command[0]} fails: {done.stdout[-2000:]} {done.stderr}")
    audit = run(BUILD / "bin/meshtime", "audit", folder / "archive")
    require(audit.returncode == 0, f"the audit blames them: {audit.stdout}")
