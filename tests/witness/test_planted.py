"""Each broken promise is planted in a sound record, beside the nearest case that is allowed."""
import random
import tempfile
import unittest
from pathlib import Path
from typing import Any

import judge
import lab_rows
import rows
from audit import VERIFIED
from history import Fault, History, Ordered
from rows import (SECOND, SYNCHRONIZED, Answer, Asked, Assured, Doubted, Failed, Fetched, Issued, Listed, Row, Sought,
                  Start, Streamed, Surveyed, Told, Vouched, Watched)
from time_promises import conflicts

US = 1000
START = Start(rows.VERSION, "here", [0, 1, 2], 0, 1, 0, 0)
AT = 10 * SECOND
NEIGHBOURS = [Watched(device, 0, 10 + device, [], [], sorted({10, 11, 12} - {10 + device})) for device in range(3)]


def told(device: int, at: int, off: int = 0, half: int = 50 * US, **changes: Any) -> Told:
    """An answer at exactly `at`, from a clock that is `off` from true time."""
    edges = (at + off - half, at + off + half)
    answer = Answer(SYNCHRONIZED, 0, at, 1, at + off, edges, False, 0, None, None, 0)
    return Told(device, at, at, answer._replace(**changes))


def stamp(key: str = "k", stamp_id: str = "a", at: int = AT, copies: int = 3) -> list[Row]:
    return [Asked(0, key, AT, False, None), Issued(0, key, at, stamp_id, copies, "sha", "", told(0, AT).answer)]


def found(stamp_id: str = "a", sha: str = "sha", verdict: str = VERIFIED) -> Fetched:
    return Fetched(0, stamp_id, 50 * SECOND, sha, verdict)


def fault(kind: str, device: int = 0, since: int = 20 * SECOND, until: int = 30 * SECOND) -> Fault:
    return Fault(kind, frozenset([device]), since, until)


def tight(second: int, group_us: int = 200, **changes: Any) -> Told:
    at = second * SECOND
    return told(0, at, group=1, group_interval=(at, at + 2 * group_us * US), **changes)


def lie(device: int) -> tuple[Watched, Fault]:
    """A lie around AT, and the flag that it earns."""
    return Watched(0, AT, 10, [10 + device], [], []), fault("lie", device, 0)


class Planted(unittest.TestCase):
    def gives(self, expected: str, *record: Row, faults: tuple[Fault, ...] = (), **lab: Any) -> None:
        history = History([START, *record])
        vars(history).update(lab)
        history.faults = list(faults)
        kinds = {breach.kind for breach in judge.breaches(history, history.readings())}
        self.assertEqual(kinds, set(expected.split()))

    def test_intervals_at_one_instant_overlap(self) -> None:
        for sign in (1, -1):
            self.gives("", told(0, AT), told(1, AT, sign * 100 * US))
            self.gives("time_line", told(0, AT), told(1, AT, sign * (100 * US + 1)))

    def test_each_archived_stamp_is_streamed_once_and_unchanged(self) -> None:
        ordered = Ordered("a", 1, AT, 100 * SECOND, False, "said")
        event = Streamed("a", 101 * SECOND, "1", "lab-1", "", "d", "", False, "said")
        lab: dict[str, Any] = {"mirrored": True, "ordered": [ordered], "end": 200 * SECOND}
        self.gives("", event, **lab)
        self.gives("not_streamed", **lab)
        self.gives("not_streamed", **lab, cables_cut=[(101 * SECOND, 169 * SECOND)])
        self.gives("", **lab, cables_cut=[(101 * SECOND, 171 * SECOND)])
        self.gives("not_streamed", **lab, gateways_lost=[103 * SECOND])
        self.gives("", **lab, gateways_lost=[101 * SECOND])
        self.gives("streamed_twice", event, event._replace(cursor="2"), **lab)
        self.gives("stream_broke", event, rows.Broke(AT, "no such cursor"), **lab)
        for altered in (event._replace(stated="other"), event._replace(name="lab-2"), event._replace(data="00")):
            self.gives("streamed_altered", altered, **lab)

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
        self.gives("lost", *stamp(), Sought("a"))
        self.gives("changed", *stamp(), found(sha="other"))
        self.gives("not_verified", *stamp(), found(verdict="a signature does not hold"))
        self.gives("forgotten", *stamp(), found(sha="", verdict=""), found())

    def test_a_record_that_was_not_looked_for_is_not_checked(self) -> None:
        lacking = found(sha="", verdict="")._replace(device=rows.SURFACE)
        for more, counts in (([], (1, 0)), ([lacking], (1, 0)), ([Sought("a")], (0, 1)), ([found()], (0, 0))):
            report = judge.report(History([START, told(0, AT), *stamp(), *more]))
            self.assertEqual((report["records_not_checked"], report["broken"].get("4 lost", 0)), counts)

    def test_only_a_record_with_few_copies_may_go_with_its_disk(self) -> None:
        self.gives("", *stamp(copies=2), Sought("a"), faults=(fault("empty"),))
        self.gives("lost", *stamp(copies=3), Sought("a"), faults=(fault("empty"),))
        self.gives("lost", *stamp(copies=1), Sought("a"), faults=(fault("power"),))

    def test_ids_and_retry_keys(self) -> None:
        self.gives("id_twice", *stamp(), *stamp(key="other"), found())
        twice = [*stamp(), *stamp(stamp_id="b", at=40 * SECOND), found(), found("b")]
        self.gives("stamped_twice", *twice, faults=(fault("power"),))
        self.gives("stamped_twice", *twice, faults=(fault("empty"),))
        self.gives("", *stamp(copies=1), *stamp(stamp_id="b", at=40 * SECOND), found("b"), faults=(fault("empty"),))
        self.gives("not_as_asked", Asked(0, "k", AT, False, [AT - 1, 1, AT, AT]), stamp()[1], found())

    def test_a_second_try_needs_a_lost_disk_and_holders_that_are_away(self) -> None:
        twice = [*stamp(), *stamp(stamp_id="b", at=40 * SECOND), found(), found("b")]
        away = (fault("empty"), fault("cut", until=45 * SECOND))
        self.gives("stamped_twice", *twice, faults=away[1:])
        self.gives("", *twice, Listed(False, "a", "k", False, "b"), faults=away)
        self.gives("listed_twice", *twice, Listed(False, "a", "k", False), Listed(False, "b", "k", False), faults=away)
        self.gives("listed_twice", START._replace(host="second"), *twice, Listed(False, "a", "k", False),
                   Listed(False, "b", "k", False), faults=away)
        self.gives("", *twice, Listed(False, "a", "k", False), Listed(False, "b", "k", False, "", "other"), faults=away)
        self.gives("stamped_twice", *twice, faults=(fault("empty"), fault("pause", 4000, until=45 * SECOND)))
        self.gives("not_listed", *twice, Listed(False, "a", "k", False), faults=away)

    def test_a_capture_of_an_earlier_start_gets_no_time(self) -> None:
        ask, restart = Asked(0, "k", AT, False, [5, 7, 0, 1]), (fault("power", since=SECOND, until=2 * SECOND),)
        timeless = Answer(rows.UNSYNCHRONIZED, 1, 0, 0, None, None, False, 0, None, None, 0)
        for expected, answer, faults in (("", timeless, restart), ("not_as_asked", timeless, ()),
                                         ("not_as_asked", told(0, AT).answer, restart)):
            self.gives(expected, ask, Issued(0, "k", AT, "a", 3, "sha", "", answer), found(), faults=faults)

    def test_stamping_goes_on(self) -> None:
        refused: list[Row] = [Asked(0, "k", 25 * SECOND, False, None), Failed(0, "k", 26 * SECOND, "no")]
        self.gives("", *refused, faults=(fault("full"),))
        self.gives("not_issued", *refused, faults=(fault("cut"),))
        self.gives("not_issued", *refused, faults=(fault("power", device=1),))
        self.gives("not_issued", refused[0])

    def test_flags(self) -> None:
        liar, lie = Watched(1, 0, 11, [], [], []), (fault("lie", device=1),)
        self.gives("", liar, Watched(0, 80 * SECOND, 10, [11], [11], []), faults=lie)
        self.gives("unflagged", liar, Watched(0, 81 * SECOND, 10, [11], [11], []), faults=lie)
        self.gives("false_flag", liar, Watched(0, AT, 10, [], [11], []))
        self.gives("not_cleared", liar, *(Watched(0, s * SECOND, 10, [11], [], []) for s in (25, 121)), faults=lie)

    def test_a_liar_is_exempt_for_a_minute_after_its_lie(self) -> None:
        flagged = [Watched(1, 0, 11, [], [], []), Watched(0, 25 * SECOND, 10, [11], [], [])]
        for second, expected in ((90, ""), (91, "anchored")):
            self.gives(expected, *flagged, told(1, second * SECOND, SECOND, anchored=True), faults=(fault("lie", 1),))

    def test_tight_again(self) -> None:
        for second, half, expected in ((149, 999, ""), (150, 200, ""), (150, 201, "not_tight")):
            answer = told(0, second * SECOND, group=1, group_interval=(0, 2 * half * US))
            self.gives(expected, answer, faults=(fault("power"), fault("cut", 1, 151 * SECOND, 160 * SECOND)))

    def test_eras_have_time_lines_of_their_own(self) -> None:
        self.gives("", told(0, AT), told(1, AT, SECOND, era=1))
        self.gives("time_line", told(0, AT, era=1), told(1, AT, SECOND, era=1))
        self.gives("true_bounds", told(0, AT, era=1, true_interval=(AT + 1, AT + 9)))

    def test_a_new_era_is_a_restart_that_moves_time_only_forward(self) -> None:
        self.gives("", told(0, AT), told(0, AT + SECOND, -SECOND, era=1, boot=2))
        self.gives("backward", told(0, AT), told(0, AT + SECOND, -SECOND - 1, era=1, boot=2))
        self.gives("era_changed", told(0, AT), told(0, AT + SECOND, era=1))

    def test_a_new_era_reaches_everybody(self) -> None:
        self.gives("", tight(149), tight(150, era=1, boot=2)._replace(device=1), faults=(fault("era"),))
        self.gives("wrong_era", tight(150), faults=(fault("era"),))
        self.gives("wrong_era", tight(150, era=1))

    def test_a_new_era_excuses_only_an_earlier_capture(self) -> None:
        refusal, era = Failed(0, "k", 26 * SECOND, "no"), (fault("era"),)
        captured = Asked(0, "k", 25 * SECOND, False, [AT, 1, AT, AT])
        self.gives("", told(0, AT), captured, refusal, faults=era)
        self.gives("not_issued", told(0, 21 * SECOND, era=1), captured, refusal, faults=era)
        self.gives("not_issued", Asked(0, "k", 25 * SECOND, False, None), refusal, faults=era)

    def test_group_intervals_count_under_any_status(self) -> None:
        lost = told(1, AT, status=rows.UNSYNCHRONIZED, time=None, interval=None, group=7, group_interval=(10, 20))
        self.gives("", lost, told(0, AT, group=7, group_interval=(0, 10)))
        self.gives("group_time_line", lost, told(0, AT, group=7, group_interval=(0, 9)))

    def test_groups_are_tight_in_a_lasting_cut(self) -> None:
        for second, half, expected in ((139, 999, ""), (140, 200, ""), (140, 201, "not_tight_in_split")):
            self.gives(expected, tight(second, half, half=SECOND), faults=(fault("cut", until=900 * SECOND),))

    def test_the_whole_mine_is_tight_again(self) -> None:
        for kind, second, half, expected in (("power", 150, 200, ""), ("power", 150, 201, "not_tight_mine_wide"),
                                             ("blackout", 269, 201, ""), ("blackout", 270, 201, "not_tight_mine_wide")):
            self.gives(expected, tight(second, half=half * US, anchored=True), faults=(fault(kind),))

    def test_calendars_alone_owe_an_interval_but_not_a_tight_one(self) -> None:
        self.gives("", tight(270, half=SECOND), faults=(fault("blackout"),))
        self.gives("no_time", tight(270, status=rows.UNSYNCHRONIZED, interval=None), faults=(fault("blackout"),))
        self.gives("not_tight_mine_wide", tight(270, half=SECOND, era=1),
                   faults=(fault("blackout"), fault("era", 0, 40 * SECOND, 50 * SECOND)))

    def test_holdover_ends_once_the_mine_is_whole(self) -> None:
        self.gives("", tight(269, status=rows.HOLDOVER), faults=(fault("cut"),))
        self.gives("needless_holdover", tight(270, status=rows.HOLDOVER), faults=(fault("cut"),))

    def test_a_lie_that_cannot_be_proved_may_be_flagged_or_not(self) -> None:
        liar, quiet = Watched(1, 0, 11, [], [], []), (fault("quiet_lie", device=1),)
        self.gives("", liar, faults=quiet)
        self.gives("", liar, Watched(0, 25 * SECOND, 10, [11], [11], []), faults=quiet)

    def test_exact_instants_show_a_miss_that_a_bracket_hides(self) -> None:
        def kinds(earliest: int) -> set[str]:
            with tempfile.TemporaryDirectory() as folder:
                Path(folder, "answers.csv").write_text(
                    "true_ns,device,status,time_ns,earliest_ns,latest_ns,anchored,group,era,counter_ns,boot,reason_code"
                    f"\n{AT},0,synchronized,{earliest},{earliest},{earliest + US},1,,0,5,a1,0\n")
                history = History([START])
                history.exact = list(lab_rows.exact_answers(Path(folder)))
            return {breach.kind for breach in judge.breaches(history, history.readings())}

        self.assertEqual((kinds(AT + rows.TICK), kinds(AT + rows.TICK + 1)), (set(), {"anchored"}))

    def test_a_go_is_within_its_limit(self) -> None:
        for width, expected in ((400 * US, ""), (400 * US + 1, "false_go"), (None, "false_go")):
            self.gives(expected, Assured(0, AT, 1, AT, 0, width, 200 * US, 0))

    def test_an_assurance_lasts(self) -> None:
        go, end = Assured(0, AT, 1, AT, 0, 0, 200 * US, 15 * SECOND), AT + 15 * SECOND
        wide = told(0, end, half=200 * US + 1)
        self.gives("", go, told(0, end, half=200 * US), told(0, end + 1, half=SECOND))
        self.gives("assurance_broken", go, wide, faults=(fault("cut"),))
        self.gives("assurance_broken", go, told(0, end, status=rows.UNSYNCHRONIZED, interval=None))
        self.gives("", go, wide, faults=(fault("pause"),))
        self.gives("", go._replace(boot=2), wide)

    def test_a_group_assurance_ends_only_in_another_group(self) -> None:
        go = Assured(0, AT, 1, AT, 1, 0, 200 * US, SECOND)
        self.gives("", go, tight(11, half=SECOND))
        self.gives("assurance_broken", go, tight(11, 201))
        self.gives("assurance_broken", go, told(0, 11 * SECOND))
        self.gives("", go._replace(group=2), tight(11, 201))

    def test_a_stamp_in_doubt_is_settled_by_its_key(self) -> None:
        self.gives("", *stamp(), found(), Doubted(0, "k", AT, "a"), Doubted(0, "k", AT, ""))
        self.gives("stamped_twice", *stamp(), found(), Doubted(0, "k", AT, "b"))
        self.gives("not_issued", stamp()[0], Doubted(0, "k", AT, "a"))

    def test_a_key_that_has_a_stamp_is_not_refused(self) -> None:
        record = [*stamp(), found(), Failed(0, "k", 40 * SECOND, "a capture of an earlier boot")]
        self.gives("retry_refused", *record, faults=(fault("power"),))
        self.gives("", *record, faults=(fault("old"),))

    def test_a_stamp_has_as_many_copies_as_it_can(self) -> None:
        record = [*NEIGHBOURS, *stamp(copies=2), found()]
        self.gives("few_copies", *record)
        self.gives("few_copies", *record, faults=(fault("cut", 5, 0),))
        self.gives("few_copies", *record, Watched(0, AT, 10, [], [], [11]))
        for kind in ("cut", "power", "full"):
            self.gives("", *record, faults=(fault(kind, 1, 0),))

    def test_the_lab_decides_who_was_in_reach(self) -> None:
        record = [*stamp(copies=1), found(), Watched(0, AT, 10, [], [], [])]
        self.gives("few_copies", *record, in_range={0: {1, 2}})
        self.gives("", *record, in_range={0: {1}})
        row = {1: {2, 3}, 2: {1, 3}, 3: {1, 2}}
        self.gives("few_copies", *record, in_range=row, vehicles={0})
        self.gives("", *record, in_range=row, vehicles={0}, faults=(fault("power", 3, 0),))

    def test_a_full_disk_erases_only_what_is_archived(self) -> None:
        record, full = [*stamp(), found(sha="", verdict=""), found()], (fault("full"),)
        self.gives("forgotten", *record, Listed(False, "a", "k", False), faults=full)
        self.gives("", *record, Listed(True, "a", "k", False), faults=full)

    def test_each_copy_has_a_receipt_and_is_there(self) -> None:
        record, both = [*NEIGHBOURS, *stamp(), found()], Vouched("a", [11, 12], [], None)
        self.gives("", *record, both, found(verdict="")._replace(device=1))
        self.gives("receipt_missing", *record, both._replace(holders=[11, 11]))
        self.gives("changed", *record, both, found(sha="other", verdict="")._replace(device=1))
        absent = found(sha="", verdict="")._replace(device=1)
        self.gives("copy_missing", *record, both, absent, faults=(fault("power", 1),))
        self.gives("", *record, both, absent, faults=(fault("empty", 1),))

    def test_sound_holders_tell_the_truth(self) -> None:
        record, (flag, lying) = [*NEIGHBOURS, *stamp(), found()], lie(1)
        self.gives("", *record, Vouched("a", [11, 12], [], [AT, AT + 1]))
        self.gives("vouched_wrongly", *record, Vouched("a", [11, 12], [], [AT + 1, AT + 2]))
        self.gives("", *record, flag, Vouched("a", [11, 12], [11], None), faults=(lying,))
        self.gives("contradicted", *record, flag, Vouched("a", [11, 12], [12], None), faults=(lying,))

    def test_the_disks_hold_no_surprise(self) -> None:
        record = [*stamp(), found(), Listed(False, "a", "k", False)]
        self.gives("", *record, Listed(True, "a", "k", False))
        self.gives("stamped_twice", *record, Listed(True, "b", "k", False), faults=(fault("empty", since=AT),))
        self.gives("wrongly_doubted", *record, Listed(True, "a", "k", True))

    def test_a_faulty_neighbour_does_not_excuse_a_doubt(self) -> None:
        record = [*NEIGHBOURS, *stamp(), found(), Listed(False, "a", "k", True)]
        self.gives("wrongly_doubted", *record, faults=(fault("quiet_lie", 1, 0),))
        self.gives("", *record, faults=(fault("quiet_lie", 0),))

    def test_a_refused_stamp_is_in_no_log(self) -> None:
        ask, listed, full = stamp()[0], Listed(False, "a", "k", False), (fault("full", since=0),)
        self.gives("", ask, Failed(0, "k", AT, "the disk is full"), faults=full)
        self.gives("", ask, Failed(0, "k", AT, rows.UNANSWERED), listed, faults=full)
        self.gives("refused_but_logged", ask, Failed(0, "k", AT, "the disk is full"), listed, faults=full)

    def test_records_reach_the_surface(self) -> None:
        record = [*stamp(), found(), Listed(False, "a", "k", False)]
        self.gives("", *record, Surveyed(2, 0, 129 * SECOND, []))
        self.gives("not_archived", *record, Surveyed(2, 0, 130 * SECOND, []))
        self.gives("", *record, Surveyed(2, 0, 130 * SECOND, []), Listed(True, "a", "k", False))

    def test_the_surface_knows_who_is_silent(self) -> None:
        dead = (fault("power", 1, until=200 * SECOND),)
        for second, silent, expected in ((115, 12, ""), (156, 11, ""), (156, 12, "dead_shown_well"),
                                         (319, 11, ""), (320, 11, "well_shown_silent")):
            self.gives(expected, *NEIGHBOURS, Surveyed(2, second * SECOND, second * SECOND, [silent]), faults=dead)

    def test_only_a_gateway_with_no_cable_may_call_the_dead_unknown(self) -> None:
        dead, at = (fault("power", 1, until=200 * SECOND),), 156 * SECOND
        for uncabled, unknown, expected in ((2, 11, ""), (2, 12, "dead_shown_well"), (0, 11, "dead_shown_well")):
            self.gives(expected, *NEIGHBOURS, Surveyed(2, at, at, [], [unknown]), faults=dead,
                       uncabled=[fault("uncabled", uncabled, until=200 * SECOND)])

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
