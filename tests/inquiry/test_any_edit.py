"""All that a bundle shows is under its root, or is worked out from what is. So both verifiers refuse any edit.

MESHTIME_SEEDS=FIRST:END tries other seeds.
"""

import contextlib
import hashlib
import os
import shutil
import sqlite3
from collections.abc import Callable
from pathlib import Path
from random import Random

from case import BLAST, HERE, Case, change_store, check_bundle, checksum, rows_of
from mine import BUILD, SOURCE, ask, run, text

SEEDS = range(*map(int, os.environ.get("MESHTIME_SEEDS", "1:2").split(":")))
Row = tuple[bytes, bytes]


def rows_in(excerpt: Path) -> dict[bytes, bytes]:
    with contextlib.closing(sqlite3.connect(f"file:{excerpt}?immutable=1", uri=True)) as database:
        return dict(database.execute("SELECT key, value FROM item"))


def put_row(excerpt: Path, key: bytes, value: bytes) -> None:
    change_store(excerpt, "INSERT OR REPLACE INTO item VALUES(?, ?, ?)", key, value, checksum(key, value))


def flipped(data: bytes, random: Random) -> bytes:
    at = random.randrange(len(data))
    return data[:at] + bytes([data[at] ^ 1 << random.randrange(8)]) + data[at + 1:]


def edit_row(excerpt: Path, row: Row, how: str, random: Random) -> None:
    key, value = row
    if how in ("removed", "moved"):
        change_store(excerpt, "DELETE FROM item WHERE key = ?", key)
    if how in ("copied", "moved"):
        put_row(excerpt, random.choice((flipped(key, random), key + b"\1")), value)
    if how == "changed":
        put_row(excerpt, key, value[:1] + flipped(value[1:], random) if key == b"S\0" else flipped(value, random))
    if how == "rotten":
        change_store(excerpt, "UPDATE item SET sum = sum + 1 WHERE key = ?", key)


def accepts(bundle: Path, audited: str = "") -> tuple[bool, bool]:
    """By each verifier, from outside the bundle."""
    root = ("--root", hashlib.sha256((bundle / "manifest").read_bytes()).hexdigest()) if audited else ()
    first = run(BUILD / "bin/meshtime", "audit", bundle / audited, *root, "--jobs", 1)
    second = run("env", "-C", SOURCE, "/usr/bin/python3", "-B", "-m", "verifier.bundle", bundle)
    assert first.returncode in (0, 1, 2) and "Traceback" not in second.stderr, first.stderr + second.stderr
    return first.returncode == 0, second.returncode == 0


def put_beside(bundle: Path, finding: str) -> None:
    beside = rows_in(bundle / "excerpt").get(b"S\0", b"\1\0meshtime manifest 2\nroster\t0\t" + b"0" * 64 + b"\n")
    put_row(bundle / "excerpt", b"S\0", beside + f"finding\t{finding}\n".encode())


def accuse_the_first(bundle: Path) -> None:
    """Beside the root, as an excerpt of version 0.4 could."""
    first = next(row for row in rows_of(bundle / "timeline.csv") if row["in_doubt"] == "0" and row["earliest_ns"])
    device, boot, seq, _ = first["id"].split("-")
    put_beside(bundle, f"{device}\t{boot}\tstamps\t{seq}\t{seq}\t\t0\t{2**63 - 1}\tflagged\tit lied")


class AnyEdit(Case):
    def bundle(self, *words: object) -> Path:
        archive, bundle = self.copy(self.archive, "archive"), self.place("bundle")
        text("reconcile", archive)
        text("bundle", archive, *(words or (*BLAST, "--devices", "3,4")), "--out", bundle)
        self.assertEqual(accepts(bundle), (True, True))
        return bundle

    def spare(self, bundle: Path) -> Path:
        shutil.rmtree(self.place("copy"), ignore_errors=True)
        return self.copy(bundle)

    def assert_no_row_can_be_edited(self, bundle: Path, audited: str, seeds: range, optional: bytes) -> None:
        """By a forger who mends the checksums, and the digest in the pages. `optional` rows need not be there."""
        rows, digest = rows_in(bundle / "excerpt"), hashlib.sha256((bundle / "excerpt").read_bytes()).hexdigest()
        edits = [(seed, table, how) for seed in seeds for table in sorted({key[:1] for key in rows})
                 for how in ("removed", "moved", "copied", "changed", "rotten")]
        for seed, table, how in edits:
            random, copy = Random(f"{seed} {table!r} {how}"), self.spare(bundle)
            row = random.choice([each for each in rows.items() if each[0][:1] == table])
            if audited and how == "removed" and table in b"EN":
                continue  # A trail or a note need not be there, which only the old pages would show.
            edit_row(copy / "excerpt", row, how, random)
            for page in copy.glob("*.html"):
                page.write_text(page.read_text().replace(
                    digest, hashlib.sha256((copy / "excerpt").read_bytes()).hexdigest()))
            with self.subTest(seed=seed, key=row[0].hex(), how=how):
                same = how != "rotten" and rows_in(copy / "excerpt") == rows
                self.assertEqual(accepts(copy, audited), (same or how == "removed" and table in optional,) * 2)

    def test_no_row_can_be_edited(self) -> None:
        self.assert_no_row_can_be_edited(self.bundle(), "", SEEDS, b"")

    def test_nor_can_one_of_version_0_4_but_for_dropping_a_checkpoint(self) -> None:
        shutil.unpack_archive(SOURCE / "tests/released/version-0.4.tar.xz", self.place("0.4"))
        self.assert_no_row_can_be_edited(self.place("0.4") / "accident/bundle", "excerpt", SEEDS[:1], b"C")

    def test_no_file_can_be_edited_removed_or_added(self) -> None:
        bundle = self.bundle()
        for name in (each.name for each in bundle.iterdir() if each.is_file()):
            data = (bundle / name).read_bytes()
            for edited in (None, data + b"\n", data[:-1], *(flipped(data, Random(seed)) for seed in SEEDS)):
                file = self.spare(bundle) / name
                file.unlink() if edited is None else file.write_bytes(edited)
                self.assertEqual(accepts(file.parent), (False, False), name)
        for name in ("summary.html", ".index.html", "verifier/README.html", "more/a.txt", "manifest.tsr",
                     ".verdict.txt", ".timeline.csv", ".hidden", ".more/a.pdf", "verifier/.verdict.py"):
            (file := self.spare(bundle) / name).parent.mkdir(exist_ok=True)
            file.write_text("Nobody was to blame")
            self.assertEqual(accepts(self.place("copy")), (False, False), name)

    def test_what_a_desktop_leaves_passes_and_is_named(self) -> None:
        bundle = self.bundle()
        verifiers: tuple[Callable[[], str], ...] = (
            lambda: text("audit", bundle),
            lambda: run("env", "-C", bundle, "/usr/bin/python3", "-B", "-m", "verifier.bundle", ".").stdout)
        for said in verifiers:
            self.assertNotIn("no part of the evidence", said())
        names = (".DS_Store", "._timeline.html", "Thumbs.db", ".~lock.timeline.csv#", "verifier/extra.py", ".Trashes")
        for name in names:
            (bundle / name).write_text("Nobody was to blame")
        self.assertEqual(accepts(bundle), (True, True))
        for said in verifiers:
            [line] = [each for each in said().splitlines() if "no part of the evidence" in each]
            self.assertEqual([name for name in names if name not in line], [])

    def test_no_accusation_can_be_put_beside_the_root_of_any_release(self) -> None:
        bundles = [self.bundle()]
        for packed in (HERE / "version-0.2.tar.xz", HERE / "version-6d3272b.tar.xz"):
            shutil.unpack_archive(packed, self.place(packed.name))
            bundles.append(self.place(packed.name) / "bundle")
        shutil.unpack_archive(SOURCE / "tests/released/version-0.4.tar.xz", self.place("0.4"))
        for bundle in (*bundles, self.place("0.4") / "accident/bundle"):
            accuse_the_first(bundle)
            self.assertIn("finding with no evidence", text("audit", bundle / "excerpt", code=1))
            self.assertIn("finding with no evidence", text("timeline", bundle / "excerpt", code=1))
            shutil.copytree(SOURCE / "verifier", bundle / "verifier", dirs_exist_ok=True)
            self.assertRegex(check_bundle(bundle)[1], "^NOT VERIFIED: .*finding with no evidence")

    def test_nor_can_a_lost_journal_that_the_root_does_not_show(self) -> None:
        bundle = self.bundle()
        put_beside(bundle, f"{2**32 - 1}\t{0:016x}\tstamps\t3\t3\t\t0\t{2**63 - 1}\tspoilt copy\t"
                           "the archive was damaged, and lacks part of the journal of device 3")
        self.assertIn("finding with no evidence", text("timeline", bundle / "excerpt", code=1))
        self.assertRegex(check_bundle(bundle)[1], "^NOT VERIFIED: .*finding with no evidence")

    def test_it_shows_no_path_and_no_finding_about_other_devices(self) -> None:
        disk, archive = self.copy(self.disks / "3", "confidential"), self.copy(self.archive)
        change_store(disk / "store.db", "UPDATE item SET sum = sum + 1 WHERE substr(key, 1, 1) = x'45'")
        text("collect", archive, disk, code=1)
        text("seal", archive)
        accused = self.blast_stamp(faulty=True).split("-")[0]
        others = ",".join({name.split("-")[0] for name in self.truth} - {accused})
        self.assertTrue(ask("bundle", archive, "--devices", others, "--out", self.place("bundle"))["sealed"])
        shown = b"".join(each.read_bytes() for each in self.place("bundle").iterdir() if each.is_file())
        for private in ("confidential", str(self.folder), "was accused of a faulty"):
            self.assertIn(private, text("audit", archive))
            self.assertFalse(private.encode() in shown, private)
        self.assertEqual(accepts(self.place("bundle")), (True, True))

    def test_the_second_verifier_prints_any_name_in_any_locale(self) -> None:
        bundle = self.bundle()
        (bundle / "zawał.html").touch()
        done = run("env", "-C", bundle, "PYTHONIOENCODING=iso-8859-9", "/usr/bin/python3", "-B", "-m",
                   "verifier.bundle", ".")
        self.assertIn(r"zawa\u0142.html is no part of a bundle", done.stdout)
