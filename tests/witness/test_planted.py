"""Each broken promise is planted in a sound record, beside the nearest case that is allowed."""
import random
import tempfile
import unittest
from pathlib import Path
from typing import Any

import judge
import rows
from audit import VERIFIED
from history import Fault, History
from rows import SECOND, SYNCHRONIZED, Answer, Asked, Failed, Fetched, Issued, Row, Start, Told, Watched
from time_promises import conflicts

US = 1000
START = Start(rows.VERSION, "here", [0, 1, 2], 0, 1, 0, 0)
AT = 10 * SECOND


def told(device: int, at: int, off: int = 0, half: int = 50 * US, **changes: Any) -> Told:
    """An answer at exactly `at`, from a clock that is `off` from true time."""
    edges = (at + off - half, at + off + half)
    answer = Answer(SYNCHRONIZED, 0, at, 1, at + off, edges, False, 0, None, None)
    return Told(device, at, at, answer._replace(**changes))


def stamp(key: str = "k", stamp_id: str = "a", at: int = AT, copies: int = 3) -> list[Row]:
    return [Asked(0, key, AT, False, None), Issued(0, key, at, stamp_id, copies, "sha", told(0, AT).answer)]


def found(stamp_id: str = "a", sha: str = "sha", verdict: str = VERIFIED) -> Fetched:
    return Fetched(0, stamp_id, 50 * SECOND, sha, verdict)


def fault(kind: str, device: int = 0, since: int = 20 * SECOND, until: int = 30 * SECOND) -> Fault:
    return Fault(kind, frozenset([device]), since, until)


class Planted(unittest.TestCase):
    def gives(self, expected: str, *record: Row, faults: tuple[Fault, ...] = ()) -> None:
        history = History([START, *record])
        history.faults = list(faults)
        kinds = {breach.kind for breach in judge.breaches(history, history.readings())}
        self.assertEqual(kinds, set(expected.split()))

    def test_intervals_at_one_instant_overlap(self) -> None:
        for sign in (1, -1):
            self.gives("", told(0, AT), told(1, AT, sign * 100 * US))
            self.gives("time_line", told(0, AT), told(1, AT, sign * (100 * US + 1)))

    def test_one_line_fits_different_instants(self) -> None:
        for sign in (1, -1):
            self.gives("", told(0, AT), told(1, AT + SECOND, sign * 600 * US))
            self.gives("time_line", told(0, AT), told(1, AT + SECOND, sign * 601 * US))

    def test_a_wide_bracket_gives_the_benefit_of_the_doubt(self) -> None:
        self.gives("", told(0, AT), told(1, AT, 150 * US)._replace(until=AT + 50 * US))
        self.gives("time_line", told(0, AT), told(1, AT, 150 * US)._replace(until=AT + 49 * US))

    def test_the_sweep_agrees_with_comparing_every_pair(self) -> None:
        draw = random.Random(1)
        outcomes = set()
        for _ in range(500):
            answers = [told(0, at, draw.randrange(700 * US))._replace(until=at + draw.randrange(100 * US))
                       for at in draw.sample(range(2 * SECOND), 4)]
            intervals = [(row, row.answer.interval or (0, 0)) for row in answers]
            clash = any((low - high + b.since - a.until) * 2000 > abs(b.since - a.until)
                        for a, (low, _) in intervals for b, (_, high) in intervals)
            self.assertEqual(any(conflicts(intervals)), clash)
            outcomes.add(clash)
        self.assertEqual(outcomes, {True, False})

    def test_group_intervals_are_compared_within_a_group(self) -> None:
        first = told(0, AT, group=7, group_interval=(0, 10))
        self.gives("", first, told(1, AT, group=8, group_interval=(11, 20)))
        self.gives("group_time_line", first, told(1, AT, group=7, group_interval=(11, 20)))

    def test_true_time(self) -> None:
        self.gives("", told(0, AT, 50 * US, anchored=True, true_interval=(AT, AT)))
        self.gives("anchored", told(0, AT, 51 * US, anchored=True))
        self.gives("true_bounds", told(0, AT, true_interval=(AT + 1, AT + 9)))
        around = [told(0, AT + step, anchored=True) for step in (-SECOND // 4, SECOND // 4)]
        self.gives("anchored", *around, told(1, AT, -51 * US))
        self.gives("", around[0], told(1, AT, -51 * US))

    def test_time_never_runs_backward_across_a_restart(self) -> None:
        before = told(0, AT, 2 * SECOND, half=5 * SECOND)
        self.gives("", before, told(0, AT + 2 * SECOND, boot=2))
        self.gives("backward", before, told(0, AT + 2 * SECOND - 1, boot=2))

    def test_slew(self) -> None:
        first, later = told(0, AT, half=SECOND), AT + SECOND
        self.gives("", first, told(0, later, 500 * US, half=SECOND))
        self.gives("rate_counter", first, told(0, later, counter=later + 501 * US))
        self.gives("rate_true", first, told(0, later, 501 * US, half=SECOND, counter=later + 40 * US))

    def test_malformed_answers(self) -> None:
        self.gives("time_outside", told(0, AT, time=AT + 51 * US))
        self.gives("malformed", told(0, AT, interval=None))
        self.gives("malformed", told(0, AT, status=rows.UNSYNCHRONIZED))

    def test_a_stamp_is_held_to_the_time_line(self) -> None:
        self.gives("time_line", *stamp(), found(), told(1, AT, SECOND))

    def test_records_are_kept(self) -> None:
        self.gives("", *stamp(), found())
        self.gives("lost", *stamp())
        self.gives("changed", *stamp(), found(sha="other"))
        self.gives("not_verified", *stamp(), found(verdict="a signature does not hold"))
        self.gives("forgotten", *stamp(), found(sha="", verdict=""), found())

    def test_only_a_record_with_few_copies_may_go_with_its_disk(self) -> None:
        self.gives("", *stamp(copies=2), faults=(fault("empty"),))
        self.gives("lost", *stamp(copies=3), faults=(fault("empty"),))
        self.gives("lost", *stamp(copies=1), faults=(fault("power"),))

    def test_ids_and_retry_keys(self) -> None:
        self.gives("id_twice", *stamp(), *stamp(key="other"), found())
        twice = [*stamp(), *stamp(stamp_id="b", at=40 * SECOND), found(), found("b")]
        self.gives("stamped_twice", *twice, faults=(fault("power"),))
        self.gives("", *twice, faults=(fault("empty"),))
        self.gives("not_as_asked", Asked(0, "k", AT, False, [AT - 1, 1, AT, AT]), stamp()[1], found())

    def test_stamping_goes_on(self) -> None:
        refused: list[Row] = [Asked(0, "k", 25 * SECOND, False, None), Failed(0, "k", 26 * SECOND, "no")]
        self.gives("", *refused, faults=(fault("full"),))
        self.gives("not_issued", *refused, faults=(fault("cut"),))
        self.gives("not_issued", *refused, faults=(fault("power", device=1),))
        self.gives("not_issued", refused[0])

    def test_flags(self) -> None:
        liar, lie = Watched(1, 0, 11, [], []), (fault("lie", device=1),)
        self.gives("", liar, Watched(0, 80 * SECOND, 10, [11], [11]), faults=lie)
        self.gives("unflagged", liar, Watched(0, 81 * SECOND, 10, [11], [11]), faults=lie)
        self.gives("false_flag", liar, Watched(0, AT, 10, [], [11]))
        self.gives("not_cleared", liar, *(Watched(0, s * SECOND, 10, [11], []) for s in (25, 121)), faults=lie)

    def test_a_liar_is_exempt_for_a_minute_after_its_lie(self) -> None:
        flagged = [Watched(1, 0, 11, [], []), Watched(0, 25 * SECOND, 10, [11], [])]
        for second, expected in ((90, ""), (91, "anchored")):
            self.gives(expected, *flagged, told(1, second * SECOND, SECOND, anchored=True), faults=(fault("lie", 1),))

    def test_tight_again(self) -> None:
        for second, half, expected in ((149, 999, ""), (150, 200, ""), (150, 201, "not_tight")):
            answer = told(0, second * SECOND, group=1, group_interval=(0, 2 * half * US))
            self.gives(expected, answer, faults=(fault("power"), fault("cut", 1, 151 * SECOND, 160 * SECOND)))

    def test_a_record_reads_back_without_its_torn_line(self) -> None:
        record = [told(0, AT), *stamp(), found()]
        with tempfile.TemporaryDirectory() as folder:
            out = rows.Writer(Path(folder), "time", START)
            for row in record:
                out.add(row)
            out.close()
            with open(next(Path(folder).iterdir()), "a") as file:
                file.write('["Told",0,')
            self.assertEqual(list(rows.read([Path(folder)])), [START, *record])
