"""What the commands say of stamps, against the true times that only the lab knows."""

from case import BLAST, HERE, Case, rows_of
from mine import BUILD, ask, run, text

FALL_NS = 1_800_000_230 * 10**9
CHECKED_AND_TRAILED_NS = 25_600 * 10**6  # A clock is checked within 5.5 s, and neighbours write a trail every 20 s.


class Judgement(Case):
    def test_every_claim_of_the_timeline_is_true_and_only_the_faulty_device_has_cautions(self) -> None:
        rows = self.timeline(self.archive)
        self.assertLessEqual(self.truth.keys(), {row["id"] for row in rows})
        broken = self.blast_stamp(faulty=True).split("-")[0]
        last_stamps = [row for row in rows if row["caution"].startswith("unwitnessed: its device may have stopped")]
        for truth in (self.truth[row["id"]] for row in last_stamps):
            self.assertFalse((self.disks / truth["device"]).exists(), "only a buried device's are unchecked")
            self.assertGreater(int(truth["true_ns"]), FALL_NS - CHECKED_AND_TRAILED_NS)
            self.assertLess(max(int(each["true_ns"]) for each in self.truth.values()
                                if each["device"] == truth["device"]) - int(truth["true_ns"]), 5.6e9)
        self.assertEqual({row["device"] for row in rows if row["caution"] and row not in last_stamps}, {broken})
        times = [int(self.truth[row["id"]]["true_ns"]) if row["id"] in self.truth else None for row in rows]
        for number, (row, time) in enumerate(zip(rows, times)):
            if time is None:
                continue
            self.assertTrue(row["caution"] or self.truth[row["id"]]["faulty"] == "0", row)
            above = times[number - 1]
            if row["gap_least_ns"] and above:
                self.assertTrue(int(row["gap_least_ns"]) <= time - above <= int(row["gap_most_ns"]), row)
            before = [each for each in range(int(row["after_all_to_row"] or 0)) if rows[each]["in_doubt"] == "0"]
            before += [int(row["surely_after_row"]) - 1] if row["surely_after_row"] else []
            self.assertLess(max((times[each] or 0 for each in before), default=0), time, row)
        self.assertGreater(sum(row["after_all_to_row"] != "" for row in rows), len(rows) * 0.7)

    def test_mesh_time_is_not_called_utc(self) -> None:
        rows = self.timeline(self.archive, *BLAST)
        self.assertEqual({row["utc"] + row["true_earliest_ns"] + row["time"][29:] for row in rows}, {""})
        sound = self.blast_stamp(faulty=False)
        self.assertIn("not proven UTC", text("compare", sound, sound, "--archive", self.archive))

    def test_every_command_gives_the_same_judgement(self) -> None:
        faulty, sound = self.blast_stamp(faulty=True), self.blast_stamp(faulty=False)
        caution = {row["id"]: row["caution"] for row in self.timeline(self.archive)}[faulty]
        found = ask("compare", faulty, sound, "--archive", self.archive, code=1)
        self.assertEqual((found["order"], found["gap_least_ns"], found["flags_checked"]), ("cannot tell", None, True))
        self.assertEqual((found["first"]["caution"], found["second"]["caution"]), (caution, None))
        exported = ask("export", self.archive, faulty, "--out", self.place("record"), code=1)
        self.assertEqual(exported["caution"], caution)
        text("export", self.archive, *BLAST, "--out", self.place("excerpt"))
        self.assertEqual({row["id"]: row["caution"] for row in self.timeline(self.place("excerpt"))}[faulty], caution)
        self.assertIn("IN DOUBT", text("audit", self.archive))

    def test_with_no_archive_it_says_that_flags_were_not_checked(self) -> None:
        record = self.place("record")
        text("export", self.archive, self.blast_stamp(faulty=False), "--out", record)
        self.assertIn("not checked for flags", text("compare", record, record, "--roster", self.roster))
        self.assertFalse(ask("compare", record, record, "--roster", self.roster)["flags_checked"])

    def test_devices_go_by_name_and_times_by_zone(self) -> None:
        rows = self.timeline(self.archive, *BLAST)
        local = self.timeline(self.archive, "--from", "18:02:20", "--to", "18:02:26", "--zone", "Australia/Brisbane")
        self.assertEqual([row["id"] for row in local], [row["id"] for row in rows])
        self.assertEqual({row["time"][11:16] for row in local}, {"18:02"})
        name = rows[0]["name"]
        self.assertEqual(self.timeline(self.archive, *BLAST, "--devices", name)[0]["id"], rows[0]["id"])
        self.assertEqual({row["name"] for row in self.timeline(self.archive, "--devices", name, "--to", "20270115")},
                         {name})
        self.assertIn("'nobody'", text("timeline", self.archive, "--devices", f"{name}, nobody", code=2))
        self.assertIn("Unix seconds", text("timeline", self.archive, "--from", 1800000000, code=2))

    def test_an_excerpt_doubts_just_what_its_archive_does_though_a_faulty_device_accuses_sound_ones(self) -> None:
        scenario, mine, archive, excerpt = map(self.place, ("toml", "mine", "archive", "excerpt"))
        scenario.write_text(f'duration_s = 300\nsettle_s = 290\nlayout = "{HERE / "drive.csv"}"\n'
                            'load = {stamps_per_s = 4, zipf = 0}\nradio.loss = 0.3\n'
                            'event = [{at_s = 47, do = "clock_fault", where = "drive@300", radius_m = 10, '
                            'step_us = -58000, rate_ppm = 78, for_s = 85}]')
        run(BUILD / "bin/meshtime-lab", "sim", scenario, "--keep-disks", "--threads", 2, "--out", mine)
        text("collect", archive, mine / "devices", "--roster", mine / "roster")
        rows = self.timeline(archive)
        self.assertGreater(len({row["accuser"] for row in rows_of(mine / "flags.csv")}), 2)
        doubts = {row["id"]: row["in_doubt"] for row in rows}
        timed = [row for row in rows if row["earliest_ns"]]
        for first, last in zip(timed[100::60], timed[130::60]):
            text("export", archive, "--from", first["earliest_ns"], "--to", last["latest_ns"], "--out", excerpt)
            self.assertLessEqual({row["id"]: row["in_doubt"] for row in self.timeline(excerpt)}.items(), doubts.items())
