"""Each broken promise is planted in a sound record, to show that it is caught."""

import unittest
from hashlib import sha256

import verdicts
from plan import FALL, LOST_DISKS, TWISTS, Lie, draw_plan
from rows import SECOND, SURFACE, SYNCHRONIZED, Answer, Told
from seen import Event, Failure, Fall, Held, Issue, Printed, Run, Said, Seen, Sighting, Stock, Struck, Trial, Woke

FIRST, SECOND_EVENT, END = 100 * SECOND, 101 * SECOND, 400 * SECOND


def answer_at(true: int) -> Answer:
    edges = (true - 100_000, true + 100_000)
    return Answer(SYNCHRONIZED, 0, true, 1, true, edges, True, 7, edges, edges, 0)


class Plans(unittest.TestCase):
    def test_a_heading_is_reached_and_cut_off_through_its_fork(self) -> None:
        plan = draw_plan(1, True, 0, ())
        plan.size, plan.heading, plan.fork = 30, 6, 10
        self.assertEqual(plan.around(24, 2), [9, 10, 11, 24, 25, 26])
        self.assertEqual([plan.beyond(device) for device in (10, 11, 28)],
                         [list(range(10, 30)), list(range(11, 24)), [28, 29]])

    def test_no_neighbourhood_has_two_liars_or_two_lost_disks(self) -> None:
        for seed in range(30):
            plan = draw_plan(seed, True, 200, twists=TWISTS)
            for faulty in (set(plan.liars), plan.struck_by(LOST_DISKS)):
                for device in plan.fixed:
                    self.assertLessEqual(len(faulty.intersection(plan.around(device, plan.reach))), 1, plan)


class Planted(unittest.TestCase):
    def setUp(self) -> None:
        seen = self.seen = Seen(draw_plan(1, False, 0, ()), end=END, last_answers=[Told(0, END, END, answer_at(END))])
        for device, (name, at) in enumerate((("a", FIRST), ("b", SECOND_EVENT))):
            seen.events.append(Event(device, name, b"", True, at, (at - 1000, at + 1000),
                                     [Issue(at + SECOND, name, 3, answer_at(at), b"record", b"")]))
            seen.fetched[name] = b"record"
            seen.timeline.append({"row": str(device + 1), "id": name, "label": name, "other_tries": "", "caution": "",
                                  "in_doubt": "0", "surely_after_row": str(device), "gap_most_ns": str(SECOND),
                                  "with_trails_most_ns": "", "data": "", "urgent": "0", "digest": sha256().hexdigest()})
        seen.archived, seen.audit = [{"a", "b"}], {"exit_code": 0}
        seen.falls = [Fall(END, range(FALL), {"a", "b"}, {"a", "b"})]
        self.event, self.issue = seen.events[0], seen.events[0].issues[0]
        self.expect()

    def expect(self, *kinds: str) -> None:
        self.assertEqual({breach.kind for breach in verdicts.breaches(self.seen)}, set(kinds))

    def test_a_wrong_interval(self) -> None:
        self.seen.answers.append(Told(5, FIRST, FIRST, answer_at(FIRST + 300_000)))
        self.expect("time_line", "group_time_line", "true_bounds", "anchored")

    def test_a_capture_from_before_a_start_has_no_rate_in_it_but_must_not_be_later(self) -> None:
        self.seen.answers = [Told(0, SECOND_EVENT, SECOND_EVENT, answer_at(SECOND_EVENT))]
        before = answer_at(FIRST)._replace(counter=-SECOND // 2, time=FIRST + 10**6, interval=(FIRST, END))
        self.event.issues[0] = self.issue._replace(answer=before)
        self.expect()
        self.event.issues[0] = self.issue._replace(answer=before._replace(time=END))
        self.expect("backward")

    def test_only_a_lone_copy_may_go_with_its_disk(self) -> None:
        del self.seen.timeline[0]
        self.seen.struck.append(Struck("wipe", [0], 200 * SECOND, 201 * SECOND))
        self.expect("lost")
        self.event.issues[0] = self.issue._replace(copies=1)
        self.expect("few_copies")

    def test_a_record_that_does_not_come_back(self) -> None:
        self.seen.fetched["a"] = b"another"
        self.expect("changed")
        del self.seen.fetched["a"]
        self.seen.archived[0].remove("a")
        self.expect("forgotten", "not_archived")

    def test_only_erasing_what_is_archived_excuses_forgetting(self) -> None:
        del self.seen.fetched["a"]
        self.seen.stocks = [Stock(END, dict.fromkeys(range(1, 4), {"a", "b"}), {"gateway0": {"a", "b"}})]
        for kind, device, kinds in (("full", 0, ()), ("full", 1, ("forgotten",)), ("free", 0, ("forgotten",))):
            self.seen.struck = [Struck(kind, [device], 200 * SECOND, 201 * SECOND)]
            self.expect(*kinds)
        self.seen.struck, self.seen.stocks[0].archives["gateway0"] = [Struck("full", [0], END, END)], {"b"}
        self.expect("forgotten")

    def test_a_restored_archive_is_owed_what_any_disk_has(self) -> None:
        del self.seen.fetched["a"]
        self.seen.archived, self.seen.destroyed = [{"b"}], [Held(200 * SECOND, SURFACE, {"a"})]
        self.seen.struck = [Struck("full", [0], 150 * SECOND, 151 * SECOND)]
        self.expect()
        self.seen.stocks = [Stock(END, dict.fromkeys(range(1, 4), {"a", "b"}), {})]
        self.expect("not_archived")

    def test_a_lone_copy_is_not_excused_once_it_was_copied(self) -> None:
        del self.seen.timeline[0]
        self.seen.struck = [Struck("cut", [0], 0, FIRST), Struck("wipe", [0], 200 * SECOND, 201 * SECOND)]
        self.event.issues[0] = self.issue._replace(copies=1)
        self.expect()
        self.seen.stocks = [Stock(150 * SECOND, dict.fromkeys(range(3), {"a", "b"}), {})]
        self.expect("lost")

    def test_only_a_liar_that_signed_counts_as_a_copy(self) -> None:
        self.seen.plan.liars = {2: Lie("edge", 0)}
        self.seen.struck = [Struck("cut", [9], END, END)]
        self.seen.stocks = [Stock(END, {0: {"a", "b"}, 1: {"a", "b"}, 3: {"b"}}, {})]
        self.expect("false_count")
        self.seen.signers = {"a": {1, 2}}
        self.expect()

    def test_a_check_that_had_no_calm_has_judged_nothing(self) -> None:
        self.seen.stocks = [Stock(END, dict.fromkeys(range(3), {"a", "b"}), {})]
        for faults, judged in (([], 2), ([Struck("cut", [9], END - 20 * SECOND, END - 20 * SECOND)], 0)):
            self.seen.struck = faults
            self.expect()
            self.assertEqual([verdicts.counts(self.seen)[kind] for kind in ("not_archived", "not_clear")], [judged] * 2)

    def test_a_cut_excuses_a_late_copy_but_no_false_word(self) -> None:
        self.seen.falls[0].survivors.remove("a")
        self.expect("not_clear")
        self.seen.struck.append(Struck("cut", [9], 200 * SECOND, END))
        self.expect()
        self.seen.called_clear["a"] = 150 * SECOND
        self.expect("falsely_clear")

    def test_readings_and_alarms(self) -> None:
        self.event.urgent, self.event.issues[0] = True, self.issue._replace(urgent=True)
        self.expect("not_as_asked", "not_delivered")
        self.seen.timeline[0]["urgent"], self.event.delivered = "1", 102 * SECOND
        self.expect()
        self.seen.timeline[0]["data"] = "AAAA"
        self.seen.falls[0].at_surface.clear()
        self.expect("not_as_asked", "falsely_delivered")

    def test_the_stream(self) -> None:
        self.seen.owed_to_stream = {"a"}
        self.expect("not_streamed")
        line = {"id": "a", "label": "a", "data": None, "urgent": False, "in_doubt": False,
                "earliest_ns": FIRST - 100_000, "latest_ns": FIRST + 100_000}
        self.seen.streamed = [line]
        self.expect()
        self.seen.streamed.append({**line, "data": ""})
        self.expect("streamed_twice", "streamed_wrongly")

    def test_tries(self) -> None:
        self.event.failures.append(Failure(200 * SECOND, "Refused", ""))
        self.expect("not_issued", "retry_refused")
        self.event.issues.clear()
        self.expect("not_issued", "refused_but_logged")

    def test_a_restart_for_an_era_that_was_seen_late_excuses_nothing_else(self) -> None:
        self.seen.struck = [Struck("era", [0], 200 * SECOND, 201 * SECOND)]
        for message, kinds in (("the device restarted for a new era", ()), ("no reply in time", ("not_issued",))):
            self.event.failures = [Failure(150 * SECOND, "InDoubt", message)]
            self.expect(*kinds)

    def test_a_second_stamp_needs_a_lost_disk_and_gets_no_row(self) -> None:
        self.event.issues.append(self.issue._replace(id="again", at=END))
        self.seen.fetched["again"] = b"record"
        self.seen.timeline[0]["other_tries"] = "again"
        self.expect("stamped_twice")
        self.seen.struck.append(Struck("wipe", [0], 200 * SECOND, 201 * SECOND))
        self.expect()
        self.seen.timeline.append(self.seen.timeline[0])
        self.expect("listed_twice")

    def test_false_gaps_and_dates(self) -> None:
        for said in ({"order": "after"}, {"gap_most_ns": str(SECOND - 3000)}, {"gap_least_ns": str(SECOND + 3000)},
                     {"with_trails_most_ns": str(SECOND - 3000)}):
            self.seen.compared = [("a", "b", said)]
            self.expect("false_gap")
        self.seen.compared = [("a", "b", {"order": "before", "gap_most_ns": str(SECOND - 2000)})]
        self.seen.timeline[0] |= {"true_earliest_ns": str(FIRST + 2000), "true_latest_ns": str(END)}
        self.expect("false_date")

    def test_false_verdicts(self) -> None:
        self.seen.verified.append(("a", {"exit_code": 0}))
        self.seen.timeline[0]["in_doubt"] = "1"
        self.seen.audit["exit_code"] = 1
        self.expect("not_verified", "wrongly_doubted", "audit_faults")

    def say(self, command: str, printed: Printed, limit: int = 0) -> None:
        self.seen.said = [Said(command, 0, END - SECOND, END - SECOND, printed, limit)]

    def view(self, **fields: object) -> None:
        row = {"name": "post-0", "status": "synchronized", "problems": [], "last_heard_s": 5, **fields}
        self.say("mine", {"healthy": not row["problems"], "alarms": [], "devices": [row]})

    def test_a_lost_disk_excuses_only_what_it_held(self) -> None:
        self.seen.falls[0].survivors.remove("a")
        self.seen.destroyed = [Held(END - SECOND, FALL, {"b"}), Held(END - SECOND, 1, {"a"})]
        self.expect("not_clear")
        self.seen.destroyed[0].ids.add("a")
        self.expect()

    def test_exposure_must_be_admitted(self) -> None:
        self.seen.falls[0].survivors.remove("a")
        for age_s, hidden in ((70, ()), (5, ("exposure_hidden",))):
            self.say("status", {"records": {"restoring": False, "exposed_for_s": age_s}})
            self.expect("not_clear", *hidden)
            self.view(oldest_exposed_s=age_s)
            self.expect("not_clear", *hidden)

    def test_copies_are_counted_on_the_disks(self) -> None:
        stock = Stock(END, {device: {"a", "b"} for device in range(3)}, {"gateway0": {"a", "b"}, "gateway1": {"b"}})
        self.seen.stocks = [stock]
        self.expect("in_one_archive")
        stock.disks[2].clear()
        self.expect("false_count")
        self.seen.destroyed = [Held(200 * SECOND, 2, {"a"})]
        self.expect("in_one_archive", "not_made_up")

    def test_only_two_gateways_stand_for_a_copy_that_a_vehicle_has_left_behind(self) -> None:
        stock = Stock(END, {0: {"a", "b"}, 1: {"a", "b"}, 2: {"b"}}, {"gateway0": {"a", "b"}})
        self.seen.stocks, self.seen.signers = [stock], {"a": {1, 2}}
        self.seen.destroyed = [Held(200 * SECOND, 2, {"a"})]
        self.expect("not_made_up")
        self.event.device, self.seen.plan.vehicles = self.seen.plan.size, 1
        self.seen.sightings = [Sighting(310 * SECOND, self.event.device, 3 + self.seen.plan.reach)]
        self.expect("not_made_up")
        self.seen.plan.sleeping, self.seen.plan.gateways = True, [0]
        self.expect("not_made_up")
        self.seen.plan.gateways = [0, 5]
        self.expect("not_made_up")
        stock.archives["gateway1"] = {"a", "b"}
        self.expect()

    def test_relief_that_loses_a_record(self) -> None:
        self.seen.at_gateways = [Held(200 * SECOND, SURFACE, {"a", "b"})]
        self.seen.stocks = [Stock(END, dict.fromkeys(range(3), {"a", "b"}), {"gateway0": {"b"}, "mirror": {"a"}})]
        self.expect()
        self.seen.stocks[0].archives["mirror"].clear()
        self.seen.whole_mirrors = [Held(END, SURFACE, {"b"})]
        self.expect("dropped", "falsely_whole")

    def test_the_stream_skips_only_with_a_warning_and_never_repeats(self) -> None:
        self.seen.arrivals, self.seen.runs = ["a", "b"], [Run(None, ["a", "b"], False), Run(None, ["b"], True)]
        self.expect()
        for run in (Run(None, ["b"], False), Run("b", ["b"], True), Run("a", ["c"], True)):
            self.seen.runs = [run]
            self.expect("stream_skips")

    def test_false_views_of_the_mine(self) -> None:
        self.view(problems=["silent"])
        self.expect("well_shown_ill")
        self.view()
        self.expect()
        self.event.urgent, self.event.delivered = True, 102 * SECOND
        self.seen.said[0].printed["alarms"] = [{"label": "b"}]
        self.seen.down = [Struck("kill", [0], 200 * SECOND, END)]
        self.expect("dead_shown_well", "dead_but_heard", "false_alarm", "alarm_not_shown")

    def test_false_words_on_a_blast(self) -> None:
        self.seen.answers = [Told(0, END, END, answer_at(END))]
        for go, limit, kinds in ((False, 10**6, "false_no_go"), (True, 40_000, "false_blast_go"), (True, 10**6, "")):
            self.say("go", {"devices": [{"name": "post-0", "go": go}]}, limit)
            self.expect(*kinds.split())
        self.seen.down = [Struck("kill", [0], END - 15 * SECOND, END)]
        self.expect("false_blast_go")

    def test_false_forecasts_terms_and_wakeups(self) -> None:
        told = Told(0, END, END, answer_at(END))
        self.seen.answers, self.seen.wakeups = [told], [Woke(told, END - 50, (40, 60))]
        printed = {"go": True, "boot": "1", "counter_ns": END - 1, "assured_ns": SECOND, "earliest_ns": 1,
                   "latest_ns": 200_001, "terms": {"age_ns": 99_000}}
        self.say("wait", printed, 100_000)
        self.expect()
        self.say("wait", printed, 99_000)
        self.expect("false_go", "assurance_broken")
        self.say("status", printed)
        for woke in (Woke(told, END + 1, (-5, 5)), Woke(told, END - 50, (0, 40))):
            self.seen.wakeups = [woke]
            self.expect("false_terms", "false_wakeup")

    def test_an_inquiry_that_fails(self) -> None:
        self.seen.traced = [{"id": "a", "traced": False}]
        self.seen.trials = [Trial("not_found", "a", ["a"], [])]
        self.seen.compared = [("a", "b", {"error": ""})]
        self.expect("not_traced", "not_found", "not_compared")

    def test_strays(self) -> None:
        self.seen.mishaps, self.seen.flagging = ["a crash"], [(0, {})]
        self.seen.timeline.append({**self.seen.timeline[0], "label": "c"})
        self.seen.events[1].issues[0] = self.seen.events[1].issues[0]._replace(id="a")
        self.expect("mishap", "false_flag", "invented", "id_twice")

    def test_a_mine_that_stays_wide(self) -> None:
        self.seen.plan.sleeping = True
        self.seen.answers = [Told(5, END, END, answer_at(END)._replace(group_interval=(END, END + 500_000)))]
        self.expect("not_tight")
        self.seen.answers = [Told(5, END, END, answer_at(END)._replace(interval=(END, END + 500_000)))]
        self.expect("not_tight_mine_wide")

    def test_a_mine_that_stays_split(self) -> None:
        self.seen.last_answers.append(Told(1, END, END, answer_at(END)._replace(group=8)))
        self.expect("not_mended")

    def test_an_impostor_explains_only_vehicles_that_are_wide_for_a_while(self) -> None:
        seen, vehicle = self.seen, self.seen.plan.size
        seen.plan.sleeping, seen.plan.vehicles, seen.plan.liars = True, 1, {9: Lie("twin", 0)}
        seen.answers = [Told(vehicle, END, END, answer_at(END)._replace(group_interval=None))]
        seen.last_answers += seen.answers
        self.expect("not_tight", "not_mended")
        seen.answers += [Told(vehicle, at, at, answer_at(at)) for at in range(END - 9 * SECOND, END, SECOND)]
        self.expect("not_tight", "not_mended")
        seen.answers += [Told(vehicle, at, at, answer_at(at)._replace(group=8)) for at in range(0, END, 60 * SECOND)]
        self.expect("not_tight", "not_mended")
        seen.answers += [Told(vehicle, at, at, answer_at(at)) for at in range(0, END, 60 * SECOND)]
        self.expect("impostor_widens_a_vehicle")
        seen.answers.append(seen.answers[0]._replace(device=8))
        self.expect("impostor_widens_a_vehicle", "not_tight")
        seen.plan.liars = {9: Lie("edge", 0)}
        self.expect("not_tight", "not_mended")

    def test_an_impostor_explains_only_the_doubts_of_a_vehicle_that_it_harried(self) -> None:
        seen, vehicle = self.seen, self.seen.plan.size
        seen.plan.vehicles, seen.plan.liars = 1, {2: Lie("wormhole", 0)}
        self.event.failures = [Failure(FIRST + 1, "InDoubt", "")]
        self.expect("not_issued")
        self.event.device, seen.sightings = vehicle, [Sighting(FIRST, vehicle, 3 + seen.plan.reach)]
        self.expect("not_issued")
        seen.sightings = [Sighting(FIRST, vehicle, 2 + seen.plan.reach)]
        self.expect("impostor_delays_a_vehicle")
        self.event.failures *= 2
        self.expect("impostor_delays_a_vehicle", "many_delayed")
        self.event.failures = [Failure(FIRST + 1, "Refused", "")]
        self.expect("not_issued")
        self.event.failures, self.event.issues[0] = [], self.issue._replace(copies=2)
        self.expect("few_copies")

    def test_an_impostor_explains_a_late_copy_only_beside_it_and_of_what_is_archived(self) -> None:
        stock = Stock(END, {0: {"a", "b"}, 1: {"a", "b"}, 2: {"b"}}, {"gateway0": {"a", "b"}})
        self.seen.stocks, self.seen.destroyed = [stock], [Held(200 * SECOND, 2, {"a"})]
        for steps, kind in ((1, "not_made_up"), (0, "impostor_delays_a_copy")):
            self.seen.plan.liars = {self.seen.plan.reach + steps: Lie("twin", 0)}
            self.expect(kind)
        stock.archives["gateway0"].remove("a")
        self.expect("not_made_up")
        stock.archives["gateway0"].add("a")
        self.seen.destroyed, self.event.issues[0] = [], self.issue._replace(copies=2)
        self.expect("not_made_up", "few_copies")

    def test_an_impostor_explains_only_one_more_minute_of_exposure(self) -> None:
        seen, vehicle = self.seen, self.seen.plan.size
        seen.plan.vehicles, seen.plan.liars = 1, {2: Lie("twin", 0)}
        self.event.device, seen.sightings = vehicle, [Sighting(FIRST, vehicle, 2)]
        for age_s, kind in ((110, "impostor_delays_a_vehicle"), (130, "not_clear")):
            seen.falls = [Fall(FIRST + age_s * SECOND, range(FALL), {"b"}, {"b"})]
            self.expect(kind)
