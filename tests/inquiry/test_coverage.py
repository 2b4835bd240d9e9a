"""SOUND and "read in full" need evidence about all that was asked for, and more of it never hides a loss."""

import gzip
import shutil
from pathlib import Path

from case import HERE, Case, change_store, check_bundle, place_key
from mine import BUILD, ask, must, run, text
from played import ANCHORS, Played, said, span
from segments import spoil


class Sources(Case):
    def test_every_source_under_a_folder_of_disks_is_read(self) -> None:
        disks = self.place("disks")
        shutil.copytree(self.disks / "0", disks / "gateway")
        text("collect", disks / "gateway/archive", self.disks / "19", "--roster", self.roster)
        shutil.copytree(self.disks / "6", disks / "level 2/card/var/lib/meshtime")
        (disks / "level 2/card/var/log").mkdir()
        shutil.copytree(self.disks / "12", disks / "gateway/damaged-1")
        shutil.copytree(self.disks / "3", disks / "level 2/card/lost+found/#1234")
        self.assertEqual(ask("collect", self.place("found"), disks, "--roster", self.roster)["sources"], 5)
        inside = shutil.copytree(self.disks / "4", self.place("found") / "recovered")
        self.assertEqual(ask("collect", self.place("found"), inside, self.disks / "3")["sources"], 2)
        named = [self.disks / each for each in ("0", "19", "6", "12", "3", "4")]
        self.assertEqual(ask("collect", self.place("found"), *named)["new_entries"], 0)

    def test_what_gives_no_source_is_named(self) -> None:
        disks = self.place("disks")
        for name in ("0", "1"):
            shutil.copytree(self.disks / name, disks / name)
        for file in list((disks / "1").iterdir()):
            Path(f"{file}.gz").write_bytes(gzip.compress(file.read_bytes()))
            file.unlink()
        (disks / "not mounted").mkdir()
        shutil.copytree(self.disks / "3", disks / ".Trash-1000/files/deleted")
        shutil.copytree(self.disks / "3", disks / ".local/share/Trash/files/thrown out")
        (disks / "0/archive").symlink_to("on another disk")
        (disks / "3.E01").write_text("packed")
        (disks / "list.txt").write_text("five disks")
        failed = ask("collect", self.place("archive"), disks, "--roster", self.roster, code=1)["failed"]
        self.assertEqual(sorted(Path(each.split(": ")[0]).name for each in failed),
                         ["1", "3.E01", "archive", "deleted", "not mounted", "thrown out"])

    def test_an_archive_that_has_lost_its_mark_is_taken_whole(self) -> None:
        archive = self.copy(self.archive)
        (archive / "format").unlink()
        said("collect", self.place("mended"), archive)
        whole = ask("audit", self.archive)
        self.assertEqual(ask("audit", self.place("mended")), {**whole, "sources": whole["sources"] + 1})

    def test_a_bad_sector_costs_only_its_rows(self) -> None:
        library, volume = self.place("bad_sector.so"), self.copy(self.disks / "3")
        must("cc", "-shared", "-fPIC", HERE / "bad_sector.c", "-o", library)
        whole = ask("collect", self.place("whole"), volume, "--roster", self.roster)["new_entries"]
        store = (volume / "store.db").stat()
        done = run("env", f"LD_PRELOAD={library}", "ASAN_OPTIONS=verify_asan_link_order=0", f"BAD_INODE={store.st_ino}",
                   f"BAD_OFFSET={store.st_size // 8192 * 4096}", BUILD / "bin/meshtime", "collect",
                   self.place("archive"), volume, "--roster", self.roster)
        self.assertEqual(done.returncode, 1)
        found = ask("audit", self.place("archive"), code=1)
        self.assertIn("unread", [each["kind"] for each in found["findings"]])
        self.assertGreater(found["entries"], whole / 4)

    def test_a_whole_archive_hides_nothing_of_a_damaged_one_that_was_at_its_path(self) -> None:
        archive, mounted = self.place("archive"), self.copy(self.archive, "mounted")
        spoil(mounted, 3)
        text("collect", archive, mounted, code=1)
        shutil.rmtree(mounted)
        text("collect", mounted, self.disks / "0", "--roster", self.roster)
        text("collect", archive, mounted)
        self.assertIn(3, said("audit", archive)["missing_disks"])
        said("bundle", archive, "--out", self.place("bundle"))
        self.assertIn("missing disk: 3-", (self.place("bundle") / "audit.txt").read_text())
        self.assertRegex(check_bundle(self.place("bundle"))[1], "^VERIFIED")

    def test_a_whole_copy_of_the_same_archive_clears_one_that_was_cut_short(self) -> None:
        archive, copy = self.place("archive"), self.copy(self.archive)
        spoil(copy, 3)
        text("collect", archive, copy, code=1)
        text("collect", archive, shutil.copytree(self.archive, copy, dirs_exist_ok=True))
        text("audit", archive)

    def test_a_bundle_of_a_damaged_log_is_true_to_its_evidence(self) -> None:
        disk, archive = self.copy(self.disks / "3"), self.place("archive")
        stamps = [name for name, row in self.truth.items() if row["device"] == "3"]
        change_store(disk / "store.db", "UPDATE item SET sum = ~sum WHERE key = ?", place_key(stamps[8]))
        text("collect", archive, disk, "--roster", self.roster, code=1)
        text("bundle", archive, "--out", self.place("bundle"), code=1)
        self.assertRegex(check_bundle(self.place("bundle"))[1], "^VERIFIED, WITH FAULTS")

    def test_a_folder_of_the_auditors_is_not_made_an_archive(self) -> None:
        case = self.place("case")
        (case / "logs").mkdir(parents=True)
        (case / "notes/1").mkdir(parents=True)
        (case / "notes/1/interview.txt").write_text("words")
        text("collect", case, self.disks, "--roster", self.roster, code=2)
        archive = self.copy(self.archive)
        shutil.copytree(case / "notes", archive / "notes", dirs_exist_ok=True)
        text("reconcile", archive)
        self.assertTrue((archive / "notes/1/interview.txt").exists())


class Coverage(Played):
    def test_a_new_disk_does_not_hide_what_the_old_one_had(self) -> None:
        self.play(ANCHORS + """duration_s = 540
            event = [{at_s = 200, do = "cut", where = ["drive@255"], for_s = 200},
                     {at_s = 220, do = "burst", devices = [9], stamps_each = 5, within_s = 100},
                     {at_s = 350, do = "kill", devices = [9], for_s = 100, disk = "empty"}]""")
        self.assertTrue(self.warnings_about(self.made(220, 350, 9)[0], *span(190, 360)))
        self.assertEqual(len(said("audit", self.archive)["uncovered"]), 1)

    def test_nor_does_it_where_no_stamp_of_that_start_was_copied(self) -> None:
        self.play(ANCHORS + """duration_s = 500
            event = [{at_s = 260, do = "cut", where = ["drive@255"], for_s = 60},
                     {at_s = 265, do = "burst", devices = [9], stamps_each = 1, within_s = 1},
                     {at_s = 300, do = "kill", devices = [9], for_s = 40, disk = "empty"}]""", stamps_per_s=0)
        self.assertTrue(self.warnings_about(self.made(260, 300, 9)[0], *span(260, 300)))
        self.assertEqual(len(said("audit", self.archive)["uncovered"]), 1)

    def test_nor_does_an_old_disk(self) -> None:
        self.play(ANCHORS + """duration_s = 760
            event = [{at_s = 60, do = "burst", devices = [9], stamps_each = 20, within_s = 480},
                     {at_s = 550, do = "cut", where = ["drive@255"], for_s = 60},
                     {at_s = 555, do = "burst", devices = [9], stamps_each = 5, within_s = 15},
                     {at_s = 600, do = "kill", devices = [9], for_s = 20, disk = "old", disk_age_s = 400}]""",
                  stamps_per_s=0)
        self.assertTrue(self.warnings_about(self.made(550, 600, 9)[0], *span(550, 600)))

    def test_an_earlier_collection_does_not_hide_a_missing_disk(self) -> None:
        events = """event = [{at_s = 60, do = "burst", stamps_each = 1},
            {at_s = 500, do = "cut", where = ["drive@255"]}, {at_s = 520, do = "burst", devices = [9], stamps_each = 3},
            {at_s = 600, do = "kill", devices = [9]}]"""
        self.play('duration_s = 200\nevent = [{at_s = 60, do = "burst", stamps_each = 1}]', stamps_per_s=0)
        earlier = self.archive
        self.play(f"duration_s = 700\n{events}", stamps_per_s=0)
        self.archive = earlier
        text("collect", earlier, *(self.disks / each for each in "678"))
        self.assertTrue(self.warnings_about(self.made(520, 600, 9)[0], *span(500, 600)))

    def test_the_logs_of_another_mine_put_no_fault_on_this_ones_devices(self) -> None:
        self.play("duration_s = 80", seed=2)
        trial = self.disks / "3"
        self.play("duration_s = 80")
        (trial / "roster").unlink(missing_ok=True)
        self.assertIn("of another mine", text("collect", self.archive, trial, code=1))
        self.assertEqual(ask("audit", self.archive)["faults"], 0)
