"""Whatever is missing or damaged is named, and no command harms the evidence."""

import os
import shutil
import subprocess
from pathlib import Path

from case import BLAST, Case, check_bundle, place_key, rows_of
from mine import BUILD, ask, run, text
from segments import drop, forge, spoil


def contents(folder: Path) -> dict[Path, bytes]:
    return {file: file.read_bytes() for file in folder.rglob("*") if file.is_file()}


class Damage(Case):
    def test_a_damaged_record_is_named_by_each_command_that_leaves_it_out(self) -> None:
        archive, stamp = self.copy(self.archive), self.blast_stamp(faulty=False)
        forge(archive, lambda items: (each._replace(value=b"rot") if each.key == place_key(stamp) else each
                                      for each in items))
        entry, excerpt = stamp.rsplit("-", 1)[0], self.place("excerpt")
        self.assertIn(entry, text("timeline", archive, *BLAST, "--csv", self.place("csv"), code=1))
        self.assertIn(entry, text("export", archive, *BLAST, "--out", excerpt, code=1))
        self.assertIn(entry, text("audit", excerpt, code=1))
        self.assertIn(entry, text("bundle", archive, *BLAST, "--out", self.place("bundle"), code=1))
        self.assertIn(entry, (self.place("bundle") / "README.html").read_text())
        text("timeline", archive, "--devices", int(stamp.split("-")[0]) ^ 1, "--csv", self.place("csv"))

    def test_a_disk_that_was_cut_short_is_not_forgotten(self) -> None:
        disk, archive = self.copy(self.disks / "3"), self.place("archive")
        largest = max(disk.iterdir(), key=lambda file: file.stat().st_size)
        os.truncate(largest, largest.stat().st_size // 2)
        self.assertIn(str(disk), text("collect", archive, disk, "--roster", self.roster, code=1))
        self.assertIn("was not read in full", text("audit", archive, code=1))
        self.assertIn("not known to be complete", text("timeline", archive, "--csv", self.place("csv"), code=1))

    def test_an_emptied_archive_is_not_sound(self) -> None:
        archive = self.copy(self.archive)
        spoil(archive, 3)
        self.assertRegex(text("audit", archive, code=1), "(?s)damaged: device 3 .*lost tail: 3-")
        [segment] = archive.glob("segments/*.db")
        segment.unlink()
        self.assertIn("lost tail: 4-", text("audit", archive, code=1))
        segment.with_suffix(".list").unlink()
        self.assertIn("no file has the", text("audit", archive, code=1))
        shutil.rmtree(archive / "segments")
        self.assertIn("holds no log at all", text("audit", archive, code=1))

    def test_a_lost_journal_casts_doubt_from_then_on_in_a_mended_archive_and_its_bundles(self) -> None:
        scenario, layout, mine, archive = map(self.place, ("toml", "layout", "mine", "archive"))
        layout.write_text("tunnel,from,to,length_m\ndrive,portal,,160\n")
        scenario.write_text(f'duration_s = 1000\nsettle_s = 90\nlayout = "{layout}"\n'
                            'load = {stamps_per_s = 0.2, zipf = 0}\n'
                            'event = [{at_s = 200, do = "stop", devices = [3], for_s = 30}]')
        done = run(BUILD / "bin/meshtime-lab", "sim", scenario, "--keep-disks", "--threads", 1, "--out", mine)
        self.assertEqual(done.returncode, 0, done.stderr)
        text("collect", archive, mine / "devices", "--roster", mine / "roster")
        numbers = {row["device"]: int(row["id"].split("-")[0]) for row in rows_of(mine / "stamps.csv") if row["id"]}
        # Only one device keeps a journal. It saw nothing around its restart, and has a gap eight minutes later.
        drop(archive, lambda each: each.key[:1] == b"E" and each.key[13] == 1
             and (each.device != numbers["3"] or int.from_bytes(each.key[14:19], "big") == 8))
        self.assertFalse([row for row in self.timeline(archive, code=1) if row["in_doubt"] == "1"])
        run(BUILD / "bin/meshtime", "segments", "mend", archive)
        spoil(archive, numbers["0"])
        run(BUILD / "bin/meshtime", "segments", "mend", archive)
        rows = self.timeline(archive, code=1)
        doubted = [row["time"] for row in rows if row["in_doubt"] == "1" and row["earliest_ns"]]
        self.assertRegex(min(doubted), "T08:(0[7-9]|1[01]):")
        for name, span in (("whole", ()), ("late", ("--from", max(doubted)))):
            bundle = self.place(name)
            text("bundle", archive, *span, "--out", bundle, code=1)
            stated = {row["id"]: row["caution"] for row in rows_of(bundle / "timeline.csv")}
            self.assertEqual(stated, {row["id"]: row["caution"] for row in rows if row["id"] in stated})
            self.assertIn("a flag on its issuer may be missing", "".join(stated.values()))
            self.assertRegex(check_bundle(bundle)[1], "^VERIFIED, WITH FAULTS")
            self.assertNotIn("timeline.csv", text("audit", bundle, code=1))

    def test_the_audit_names_each_missing_disk_and_what_no_copy_covers(self) -> None:
        number_of = {row["device"]: int(name.split("-")[0]) for name, row in self.truth.items()}
        buried = sorted(number for disk, number in number_of.items() if not (self.disks / disk).exists())
        found = ask("audit", self.archive)
        self.assertEqual((len(buried), found["missing_disks"]), (1, buried))
        last = max(int(name.split("-")[2]) for name in self.truth if name.startswith(f"{buried[0]}-"))
        self.assertEqual([(each["device"], each["first"]) for each in found["uncovered"]], [(buried[0], last + 1)])
        self.assertRegex(text("audit", self.archive), rf"Disks missing +: 1: device {buried[0]} \(")

    def test_a_disk_that_was_read_long_before_the_others_does_not_cover_what_came_after(self) -> None:
        archive = self.place("archive")
        for seconds, disks in ((100, ["0"]), (1500, ["1", "2", "3", "4"])):
            scenario, mine = self.place("toml"), self.place(str(seconds))
            self.place("csv").write_text("tunnel,from,to,length_m\ndrive,portal,,120\n")
            scenario.write_text(f'duration_s = {seconds}\nsettle_s = 90\nlayout = "{self.place("csv")}"\n'
                                "load = {stamps_per_s = 0}")
            run(BUILD / "bin/meshtime-lab", "sim", scenario, "--keep-disks", "--out", mine)
            text("collect", archive, *(mine / "devices" / disk for disk in disks), "--roster", mine / "roster")
        found = ask("audit", archive)
        self.assertEqual([(each["kind"], each["name"]) for each in found["uncovered"]], [("uncovered", "lab-0")])

    def test_archives_merge_and_can_be_read_while_they_grow(self) -> None:
        disks, merged = sorted(self.disks.iterdir()), self.place("merged")
        text("collect", self.place("odd"), *disks[1::2], "--roster", self.roster)
        text("collect", self.place("even"), disks[0], "--roster", self.roster)
        with subprocess.Popen([BUILD / "bin/meshtime", "collect", self.place("even"), *disks[2::2], "--jobs", "1"],
                              stdout=subprocess.DEVNULL) as adding:
            while adding.poll() is None:
                read = subprocess.run([BUILD / "bin/meshtime", "audit", self.place("even")], capture_output=True,
                                      text=True, check=False)
                self.assertIn("Verified", read.stdout, read.stderr)
                self.assertNotIn("damaged", read.stdout)
        self.assertEqual(adding.returncode, 0)
        text("collect", merged, self.place("odd"), self.place("even"))
        whole, joined = ask("audit", self.archive), ask("audit", merged)
        self.assertEqual(joined, {**whole, "sources": whole["sources"] + 2})

    def test_no_command_overwrites_evidence_or_its_own_input(self) -> None:
        home, stamp = self.place("home"), self.blast_stamp(faulty=False)
        archive, disk = self.copy(self.archive, "home/archive"), self.copy(self.disks / "3", "home/disk")
        excerpt, record, roster, link = (home / name for name in ("excerpt", "record", "a.roster", "link"))
        text("export", archive, *BLAST, "--out", excerpt)
        text("export", archive, stamp, "--out", record)
        shutil.copy(self.roster, roster)
        link.symlink_to(archive / "format")
        os.link(excerpt, home / "twin")
        before = contents(home)
        for words in [("timeline", excerpt, "--html", excerpt), ("timeline", archive, "--csv", excerpt),
                      ("timeline", archive, "--csv", record), ("timeline", archive, "--csv", f"{record}.receipts"),
                      ("timeline", archive, "--csv", link), ("timeline", archive, "--html", archive / "sources"),
                      ("timeline", archive, "--csv", home / "both", "--html", home / "both"),
                      ("timeline", archive, "--csv", disk / "store.db-wal"),
                      ("export", archive, stamp, "--out", archive / "roster"),
                      ("export", archive, stamp, "--out", roster), ("export", excerpt, stamp, "--out", home / "twin"),
                      ("export", archive, *BLAST, "--out", archive / "segments/excerpt"),
                      ("export", archive, *BLAST, "--out", disk / "store.db"),
                      ("export", archive, stamp, "--checkpoint", "--out", record),
                      ("bundle", archive, "--out", disk), ("bundle", archive, "--out", archive / "segments/99"),
                      ("collect", disk, self.disks), ("collect", archive, archive),
                      ("get", stamp, "--device", disk, "--out", roster)]:
            with self.subTest(words):
                self.assertRegex(text(*words, code=2), "cannot write|evidence itself|into itself")
        self.assertEqual(contents(home), before)
        for _ in range(2):
            text("timeline", archive, "--html", archive / "timeline.html")
