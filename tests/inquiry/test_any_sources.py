"""What `collect` reads, names and mends, among sources that are damaged, renamed or packed."""

import shutil
from pathlib import Path

from case import Case, change_store, checksum, doctor_seal, stamps_in
from mine import BUILD, ask, run, text
from played import said
from segments import cut_short, refusing, spoil


class AnySources(Case):
    def collect(self, archive: Path, *sources: Path) -> bool:
        """Whether it says that all were read in full."""
        return run(BUILD / "bin/meshtime", "collect", archive, *sources, "--roster", self.roster, "--jobs",
                   2).returncode == 0

    def unread(self, archive: Path) -> list[str]:
        return [each["detail"] for each in said("audit", archive, "--jobs", 2)["findings"] if each["kind"] == "unread"]

    def grow(self, home: Path, disks: list[Path], by_a_gateway: bool) -> list[Path]:
        """An archive as it was at two times. A gateway adds to one without listing a source."""
        older, newer = home / "older", home / "newer"
        self.collect(older, disks[0])
        if by_a_gateway:
            (older / "sources").write_text("2020-01-15T09:00:00Z\tgateway\t\tdevice 0\t\n")
        self.collect(shutil.copytree(older, newer), *disks[1:])
        if by_a_gateway:
            shutil.copy(older / "sources", newer / "sources")
            for each in (older, newer):
                (each / "gateway").write_text("0\n")
        return [older, newer]

    def test_a_damaged_archive_is_mended_by_all_of_its_own_sources_and_by_no_fewer(self) -> None:
        disks, broken, mended = [self.disks / each for each in "345"], self.place("broken"), self.place("mended")
        self.collect(broken, *disks)
        root = ask("seal", broken)["root"]
        number = next(name.split("-")[0] for name, row in self.truth.items() if row["device"] == "3")
        spoil(broken, number)
        self.assertFalse(self.collect(mended, broken, *disks[1:]))
        self.assertTrue(self.unread(mended))
        self.assertIn("left out", text("audit", mended, "--root", root, code=1))
        self.assertTrue(self.collect(mended, *disks))
        self.assertNotIn("left out", [each["kind"] for each in said("audit", mended, "--root", root)["findings"]])

    def test_a_gateways_archive_is_mended_by_a_later_copy_and_by_no_earlier_one(self) -> None:
        older, newer = self.grow(self.place("home"), [self.disks / each for each in "345"], True)
        for damaged, whole in ((older, newer), (newer, older)):
            broken, archive = self.copy(damaged, f"broken-{damaged.name}"), self.place(damaged.name)
            cut_short(broken)
            self.collect(archive, broken)
            shutil.rmtree(broken)
            self.assertTrue(self.collect(archive, shutil.copytree(whole, broken)))
            self.assertEqual(stamps_in(newer) <= stamps_in(archive), whole == newer)
            self.assertEqual(said("audit", archive)["awaited"] > said("audit", newer)["awaited"], whole == older)

    def test_what_may_hold_a_disk_is_named_in_a_hidden_folder_too(self) -> None:
        disks = self.place("disks")
        shutil.copytree(self.disks / "3", disks / "3")
        for name in (".old/4.bak", "3/.kept/5.db", ".6.db", ".old/7.tar.gz", ".Trash-0/files/8.tar.gz", ".cache/x.zip"):
            (disks / name).parent.mkdir(parents=True, exist_ok=True)
            shutil.copy(self.disks / "4/store.db", disks / name)
        failed = ask("collect", self.place("archive"), disks, "--roster", self.roster, code=1)["failed"]
        self.assertEqual(sorted(Path(each.split(": ")[0]).name for each in failed),
                         [".6.db", "4.bak", "5.db", "7.tar.gz"])

    def test_a_disk_with_a_bad_page_is_mended_by_whatever_has_its_rows(self) -> None:
        disk, archive = self.copy(self.disks / "3"), self.place("archive")
        pages = (disk / "store.db").read_bytes()
        at = next(at for at in range(len(pages) - 4096, 0, -4096) if pages[at] == 0x0D)
        (disk / "store.db").write_bytes(pages[:at] + bytes(4096) + pages[at + 4096:])
        self.assertFalse(self.collect(archive, disk))
        self.assertTrue(self.unread(archive))
        self.assertTrue(self.collect(archive, self.archive))
        text("audit", archive)

    def test_no_seal_is_dropped_in_silence(self) -> None:
        sealed, mended, grown = self.copy(self.archive), self.place("mended"), self.place("grown")
        root = ask("seal", sealed)["root"]
        self.collect(grown, self.disks / "3")
        self.assertEqual(ask("collect", grown, sealed)["seals_not_copied"], [root])
        backup, spared = self.copy(sealed, "backup"), self.copy(sealed, "spared")
        (sealed / "seals" / root / "manifest.tsr").write_text("cut short")
        self.collect(spared, sealed)
        text("audit", spared, "--root", root)
        (sealed / "seals" / root / "manifest.tsr").unlink()
        (sealed / "seals" / root / "manifest").write_text("changed")
        self.collect(mended, sealed)
        self.assertIn("is missing or changed", text("audit", mended, code=1))
        self.collect(mended, backup)
        text("audit", mended, "--root", root)

    def test_what_is_packed_on_a_whole_disk_is_named_unless_it_is_the_systems(self) -> None:
        card = self.place("card")
        shutil.copytree(self.disks / "6", card / "var/lib/meshtime")
        for name in ("home/me/archive.tar.gz", "var/lib/meshtime/old.ZIP.001", "usr/share/fonts.zip", "etc/issue.gz",
                     "usr/include/format", "initrd.img", "initrd.img.old", "var/backups/alternatives.tar.0",
                     "var/lib/meshtime/store.db.sha256", "var/lib/meshtime/old.ZIP", "home/x.tar.gz.gpg.001"):
            (card / name).parent.mkdir(parents=True, exist_ok=True)
            (card / name).write_text("packed")
        failed = ask("collect", self.place("archive"), card, "--roster", self.roster, code=1)["failed"]
        self.assertEqual(sorted(Path(each.split(": ")[0]).name for each in failed),
                         ["archive.tar.gz", "old.ZIP", "old.ZIP.001", "x.tar.gz.gpg.001"])

    def test_a_store_under_another_name_is_named_and_is_not_listed_as_read(self) -> None:
        disk, archive = self.copy(self.disks / "3"), self.place("archive")
        shutil.copy(self.disks / "4/store.db", disk / "store.db.old")
        self.assertIn("store.db.old: if it is a store", text("collect", archive, disk, "--roster", self.roster, code=1))
        self.assertNotIn("store.db.old", (archive / "sources").read_text())
        (disk / "store.db.old").rename(disk / "Copy (1).bak")
        text("export", self.archive, "--devices", "lab-3", "--out", disk / "an excerpt.db")
        [failed] = ask("collect", archive, disk, code=1)["failed"]
        self.assertIn("Copy (1).bak: if it is a store", failed)
        for file in disk.glob("store.db*"):
            file.rename(f"{file}.gz")
        self.assertGreater(ask("collect", archive, disk, self.disks / "19", code=1)["new_entries"], 0)

    def test_a_gateways_archive_is_dated_when_it_is_sealed_and_not_again_until_it_grows(self) -> None:
        _, archive = self.grow(self.place("home"), [self.disks / each for each in "34"], True)
        manifest = Path(ask("seal", archive)["manifest"])
        self.assertEqual((listed := (archive / "sources").read_text()).count("\tsealed\t"), 1)
        # As another version might have worded it.
        doctor_seal(manifest, lambda lines: [[*each[:-1], each[-1].replace("own disk", "disk")] for each in lines])
        text("seal", archive)
        self.assertEqual((archive / "sources").read_text(), listed)

    def test_a_disk_that_the_archive_could_not_take_is_mended_by_a_later_state_of_it(self) -> None:
        disk, archive = self.copy(self.disks / "3"), self.place("archive")
        self.collect(archive, self.disks / "19")
        number = next(name.split("-")[0] for name, row in self.truth.items() if row["device"] == "3")
        with refusing(archive):
            self.assertFalse(self.collect(archive, disk))
        self.assertTrue(self.unread(archive))
        another_unit = self.copy(disk, "another")
        change_store(another_unit / "store.db", "DELETE FROM item WHERE hex(key) LIKE ?", f"45{int(number):08X}%")
        self.collect(archive, another_unit)
        self.assertTrue(self.unread(archive))
        change_store(disk / "store.db", "INSERT INTO item VALUES(?, ?, ?)", b"Z", b"later", checksum(b"Z", b"later"))
        self.assertTrue(self.collect(archive, disk))
        self.assertEqual(self.unread(archive), [])

    def test_a_disk_whose_roster_is_damaged_gives_its_copy(self) -> None:
        disk = self.copy(self.disks / "3")
        shutil.copy(self.roster, disk / "roster.copy")
        (disk / "roster").write_bytes(self.roster.read_bytes()[:-9])
        self.assertGreater(ask("collect", self.place("archive"), disk)["new_entries"], 0)

    def test_no_table_is_written_over_an_archive_that_has_lost_its_mark(self) -> None:
        archive = self.copy(self.archive)
        (archive / "format").unlink()
        self.assertIn("part of an archive", text("timeline", archive, "--csv", archive / "sources", code=2))
