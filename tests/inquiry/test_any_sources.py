"""Seeded histories of collecting old, new and damaged copies of an archive, in any order and at any path.

"Read in full" and SOUND each need evidence about all that was offered, and enough evidence earns them.
MESHTIME_SEEDS=FIRST:END tries other seeds.
"""

import hashlib
import itertools
import os
import shutil
from pathlib import Path
from random import Random

from case import Case, change_store, check_bundle, checksum, rows_of
from mine import BUILD, ask, run, text
from played import said

SEEDS = range(*map(int, os.environ.get("MESHTIME_SEEDS", "1:9").split(":")))
SPOILT_VOLUMES = ("cut short", "emptied", "file gone", "folder gone", "bad page")
SPOILT_FILES = ("none", "sources", "format", "format and lock", "roster")


def spoil_volume(volume: Path, how: str, random: Random) -> None:
    store = volume / "store.db"
    size = store.stat().st_size
    if how == "folder gone":
        shutil.rmtree(volume)
    elif how == "file gone":
        store.unlink()
    elif how == "bad page":
        with store.open("r+b") as file:
            file.seek(random.randrange(size // 4096) * 4096)
            file.write(random.randbytes(4096))
    else:
        os.truncate(store, 0 if how == "emptied" else random.randrange(size))


def spoil_files(archive: Path, which: str, random: Random) -> None:
    if which == "sources":
        lines = (archive / "sources").read_bytes().splitlines(True)
        kept = b"".join(lines[:random.randrange(1, len(lines) + 1)])
        (archive / "sources").write_bytes(kept[:-random.randrange(1, 30)])
    elif which != "none":
        for name in which.split(" and "):
            (archive / name).unlink()


class AnySources(Case):
    def collect(self, archive: Path, *sources: Path) -> bool:
        """Whether it says that all were read in full."""
        return run(BUILD / "bin/meshtime", "collect", archive, *sources, "--roster", self.roster, "--jobs",
                   2).returncode == 0

    def stamps_in(self, archive: Path) -> set[str]:
        said("timeline", archive, "--csv", self.place("csv"), "--jobs", 2)
        return {row["id"] for row in rows_of(self.place("csv"))}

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
            was, now = ((each / "written").read_bytes() for each in (older, newer))
            marks = [(int.from_bytes(was[at:at + 8]), now[at:at + 8]) for at in range(0, len(now), 8)]
            (newer / "written").write_bytes(b"".join((old + 2**20).to_bytes(8) if old else new for old, new in marks))
        return [older, newer]

    def check(self, seed: int) -> None:
        random, home = Random(seed), self.place(str(seed))
        disks, by_a_gateway = random.sample(sorted(self.disks.iterdir()), 3), seed % 2 == 0
        copies = self.grow(home, disks, by_a_gateway)
        held = [self.stamps_in(each) for each in copies]
        archive, offered, taken = home / "archive", set[str](), set[str]()
        nameless: set[Path] = set()
        for step in range(4):
            age, damaged = (1, True) if step == 0 else (random.random() < 0.3, random.random() < 0.4)
            mounted = home / random.choice(("mounted", "mounted", "elsewhere"))
            shutil.rmtree(mounted, ignore_errors=True)
            shutil.copytree(copies[age], mounted)
            lost = random.choice(sorted(held[age] - held[0] or held[age])).split("-")[0] if damaged else None
            if lost:
                spoil_volume(mounted / "logs" / lost, random.choice(SPOILT_VOLUMES), random)
                spoil_files(mounted, random.choice(SPOILT_FILES), random)
                nameless |= {mounted} if b"\n" not in (mounted / "sources").read_bytes() else set()
            passed_on = step > 0 and random.random() < 0.4
            if passed_on:
                self.collect(home / "go-between", mounted)
                shutil.rmtree(mounted)
                (home / "go-between").rename(mounted)
            in_full, had = self.collect(archive, mounted), taken
            offered, taken = offered | held[age], self.stamps_in(archive)
            self.assertLessEqual(had | {each for each in held[age] if each.split("-")[0] != lost}, taken)
            self.assertTrue(passed_on or (held[age] <= taken if in_full else damaged), f"step {step}")
            self.assertTrue(offered <= taken or self.unread(archive), f"step {step} hides a loss")
        self.collect(home / "copied", archive)
        self.assertEqual(self.unread(home / "copied"), self.unread(archive), "copying it is no evidence")
        self.assert_both_verifiers_agree(archive, home / "before")
        # One that has lost its first line of sources is known only by its path.
        for path, whole in itertools.product(nameless or {home / "whole"}, copies):
            shutil.rmtree(path, ignore_errors=True)
            self.assertTrue(self.collect(archive, shutil.copytree(whole, path)))
        self.assertEqual(self.unread(archive), [])
        self.assert_both_verifiers_agree(archive, home / "after")

    def assert_both_verifiers_agree(self, archive: Path, bundle: Path) -> None:
        sound = said("bundle", archive, "--out", bundle, "--jobs", 2)["sound"]
        self.assertRegex(check_bundle(bundle)[1], "^VERIFIED$" if sound else "^VERIFIED, WITH FAULTS")

    def test_no_loss_is_hidden_and_a_whole_copy_mends_all(self) -> None:
        for seed in SEEDS:
            with self.subTest(seed=seed):
                self.check(seed)

    def test_a_damaged_archive_is_mended_by_all_of_its_own_sources_and_by_no_fewer(self) -> None:
        disks, broken, mended = [self.disks / each for each in "345"], self.place("broken"), self.place("mended")
        self.collect(broken, *disks)
        root = ask("seal", broken)["root"]
        os.truncate(max(broken.glob("logs/*/store.db"), key=lambda each: each.stat().st_size), 1000)
        self.assertFalse(self.collect(mended, broken, *disks[1:]))
        self.assertTrue(self.unread(mended))
        self.assertTrue(self.collect(mended, *disks))
        self.assertEqual(self.unread(mended), [])
        self.assertNotIn("left out", [each["kind"] for each in said("audit", mended, "--root", root)["findings"]])

    def test_a_gateways_archive_is_mended_by_a_later_copy_unless_a_gateway_has_started_on_that(self) -> None:
        older, newer = self.grow(self.place("home"), [self.disks / each for each in "345"], True)
        broken, archive, listed = self.copy(older), self.place("archive"), (newer / "sources").read_text()
        for store in broken.glob("logs/*/store.db"):
            store.write_bytes(b"")
        self.collect(archive, broken)
        shutil.copytree(newer, broken, dirs_exist_ok=True)
        for restarts in (1, 0):
            (broken / "sources").write_text(listed + "2020-01-16T09:00:00Z\tgateway\t\tdevice 0\t\n" * restarts)
            self.assertTrue(self.collect(archive, broken))
            self.assertEqual(bool(self.unread(archive)), bool(restarts))

    def test_nor_is_any_archive_by_what_collect_has_since_made_of_it(self) -> None:
        for by_a_gateway in (False, True):
            home = self.place(f"home{by_a_gateway}")
            _, broken = self.grow(home, [self.disks / each for each in "345"], by_a_gateway)
            listed = (broken / "sources").read_text()
            for store in broken.glob("logs/*/store.db"):
                store.unlink()
            self.collect(home / "archive", broken)
            unread = [each for each in self.unread(home / "archive") if "gone or empty" in each]
            self.assertTrue(unread)
            self.collect(broken, self.disks / "4")
            (broken / "sources").write_text(listed)  # As if it had been killed.
            self.collect(home / "archive", broken)
            self.assertLessEqual(set(unread), set(self.unread(home / "archive")))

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
                     "var/lib/meshtime/store.db.sha256", "var/lib/meshtime/old.ZIP"):
            (card / name).parent.mkdir(parents=True, exist_ok=True)
            (card / name).write_text("packed")
        failed = ask("collect", self.place("archive"), card, "--roster", self.roster, code=1)["failed"]
        self.assertEqual(sorted(Path(each.split(": ")[0]).name for each in failed),
                         ["archive.tar.gz", "old.ZIP", "old.ZIP.001"])

    def test_a_store_under_another_name_is_named_and_is_not_listed_as_read(self) -> None:
        disk, archive = self.copy(self.disks / "3"), self.place("archive")
        shutil.copy(self.disks / "4/store.db", disk / "store.db.old")
        self.assertIn("store.db.old: if it is a store", text("collect", archive, disk, "--roster", self.roster, code=1))
        self.assertNotIn("store.db.old", (archive / "sources").read_text())
        for file in disk.glob("store.db*"):
            file.rename(f"{file}.gz")
        self.assertGreater(ask("collect", archive, disk, self.disks / "19", code=1)["new_entries"], 0)

    def test_a_gateways_archive_is_dated_when_it_is_sealed_and_not_again_until_it_grows(self) -> None:
        _, archive = self.grow(self.place("home"), [self.disks / each for each in "34"], True)
        manifest = Path(ask("seal", archive)["manifest"])
        self.assertEqual((listed := (archive / "sources").read_text()).count("\tsealed\t"), 1)
        # As another version might have worded it.
        manifest.write_text(manifest.read_text().replace("its own disk", "its disk"))
        manifest.parent.rename(manifest.parent.with_name(hashlib.sha256(manifest.read_bytes()).hexdigest()))
        text("seal", archive)
        self.assertEqual((archive / "sources").read_text(), listed)

    def test_a_disk_that_the_archive_could_not_take_is_mended_by_a_later_state_of_it(self) -> None:
        disk, archive = self.copy(self.disks / "3"), self.place("archive")
        self.collect(archive, self.disks / "19")
        number = next(name.split("-")[0] for name, row in self.truth.items() if row["device"] == "3")
        (archive / "logs" / number / "store.db").mkdir(parents=True)
        self.assertFalse(self.collect(archive, disk))
        shutil.rmtree(archive / "logs" / number)
        self.assertTrue(self.unread(archive))
        another_unit = self.copy(disk, "another")
        change_store(another_unit / "store.db", "DELETE FROM item WHERE hex(key) LIKE ?", f"45{int(number):08X}%")
        self.collect(archive, another_unit)
        self.assertTrue(self.unread(archive))
        change_store(disk / "store.db", "INSERT INTO item VALUES(?, ?, ?)", b"Z", b"later", checksum(b"Z", b"later"))
        self.assertTrue(self.collect(self.place("elsewhere"), disk))
        for mended, source in ((self.copy(archive, "direct"), disk), (archive, self.place("elsewhere"))):
            self.assertTrue(self.collect(mended, source))
            self.assertEqual(self.unread(mended), [])

    def test_no_table_is_written_over_an_archive_that_has_lost_its_mark(self) -> None:
        archive = self.copy(self.archive)
        (archive / "format").unlink()
        self.assertIn("part of an archive", text("timeline", archive, "--csv", archive / "sources", code=2))
