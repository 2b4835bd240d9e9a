"""Sources, seals, countersignatures, excerpts that prove themselves whole, and the outsider's bundle."""

import hashlib
from pathlib import Path

from case import BLAST, Case, change_store, check_bundle, doctor_seal, place_key
from mine import ask, run, text
from segments import Item, drop, forge, items_in

TSA = """
[tsa]
default_tsa = own
[own]
serial = {0}/serial
signer_cert = {0}/cert.pem
signer_key = {0}/key.pem
signer_digest = sha256
default_policy = 1.2.3.4
digests = sha256
"""


def openssl(*words: object) -> str:
    done = run("openssl", *words)
    assert done.returncode == 0, done.stderr
    return done.stdout


def make_authority(folder: Path) -> Path:
    """A time-stamping authority of the test's own. Returns its certificate."""
    folder.mkdir()
    (folder / "config").write_text(TSA.format(folder))
    openssl("req", "-x509", "-newkey", "ec", "-pkeyopt", "ec_paramgen_curve:P-256", "-nodes", "-subj", "/CN=test",
            "-addext", "extendedKeyUsage=critical,timeStamping", "-keyout", folder / "key.pem", "-out",
            folder / "cert.pem")
    return folder / "cert.pem"


class Custody(Case):
    def test_every_source_is_listed_with_its_digest(self) -> None:
        listed = {name: digest for _, _, digest, name, _ in
                  (line.split("\t") for line in (self.archive / "sources").read_text().splitlines())}
        self.assertEqual(listed, {str(file.resolve()): hashlib.sha256(file.read_bytes()).hexdigest()
                                  for file in self.disks.glob("*/store.db*")})

    def test_a_countersigned_root_reaches_the_bundle(self) -> None:
        archive, reply, bundle = self.copy(self.archive), self.place("reply"), self.place("bundle")
        certificate, other = make_authority(self.place("tsa")), make_authority(self.place("other"))
        seal = ask("seal", archive)
        self.assertEqual(ask("seal", archive), seal)
        self.assertEqual(hashlib.sha256(Path(seal["manifest"]).read_bytes()).hexdigest(), seal["root"])
        openssl("ts", "-reply", "-config", certificate.with_name("config"), "-queryfile", seal["request"],
                "-out", reply)
        self.assertIn("does not verify", text("seal", archive, "--reply", reply, "--ca", other, code=1))
        self.assertIn("no seal", text("seal", self.archive, "--reply", reply, "--ca", certificate, code=1))
        self.assertIn("not an RFC 3161", text("seal", archive, "--reply", other, "--ca", certificate, code=1))
        dated = ask("seal", archive, "--reply", reply, "--ca", certificate)["countersigned"]
        text("reconcile", archive)
        self.assertEqual(ask("bundle", archive, *BLAST, "--out", bundle)["root"], seal["root"])
        self.assertIn(dated, text("audit", bundle / "excerpt", "--root", seal["root"]))
        self.assertIn("OK", openssl("ts", "-verify", "-data", bundle / "manifest", "-in", bundle / "manifest.tsr",
                                    "-CAfile", certificate))
        self.assertEqual(check_bundle(bundle, "--root", seal["root"]), (0, "VERIFIED"))
        self.assertEqual(check_bundle(bundle, "--root", "00" * 32)[0], 1)
        text("audit", archive, "--root", "00" * 32, code=1)

    def test_a_seal_allows_growth_and_shows_removal(self) -> None:
        archive, disks = self.place("archive"), sorted(self.disks.iterdir())
        text("collect", archive, *disks[:5], "--roster", self.roster)
        root = ask("seal", archive)["root"]
        sealed = items_in(archive)[0].device
        text("collect", archive, self.disks)
        self.assertIn("does not cover what was collected later", text("audit", archive, "--root", root))
        drop(archive, lambda item: item.device == sealed)
        self.assertIn(f"left out: device {sealed}", text("audit", archive, code=1))

    def test_an_excerpt_proves_that_nothing_was_left_out(self) -> None:
        bundle, stamp = self.place("bundle"), self.blast_stamp(faulty=False)
        text("bundle", self.archive, *BLAST, "--out", bundle)
        self.assertIn("from 2027-01-15T08:02:20Z to 2027-01-15T08:02:26Z", text("audit", bundle / "excerpt"))
        key = place_key(stamp)
        removals = {"a whole log": ("substr(key, 1, 14) = ?", key[:14]),
                    "its receipts": ("substr(key, 1, 20) = ?", key[:-1] + b"\2"),
                    "the accusations": ("substr(key, 1, 1) = x'45' AND substr(key, 14, 1) = ?", b"\1"),
                    "a device with its proof": ("substr(key, 2, 4) = ? AND substr(key, 1, 1) != x'46'", key[1:5])}
        for name, (where, value) in removals.items():
            with self.subTest(name):
                spoilt = self.copy(bundle, name)
                change_store(spoilt / "excerpt", f"DELETE FROM item WHERE {where}", value)
                self.assertIn("FAULT   left out", text("audit", spoilt / "excerpt", code=1))
                self.assertIn("left out", text("timeline", spoilt / "excerpt", "--csv", self.place("csv"), code=1))
                self.assertRegex(check_bundle(spoilt)[1], "NOT VERIFIED: .*(left out|proof)")

    def test_an_excerpt_names_the_sealed_root_however_the_findings_were_worded_then(self) -> None:
        archive = self.copy(self.archive)
        self.assertIn("not sealed", text("export", archive, *BLAST, "--out", self.place("excerpt")))
        manifest = Path(ask("seal", archive)["manifest"])
        root = doctor_seal(manifest, lambda lines: [
            [*each[:-1], each[-1].replace("was accused", "was blamed")] for each in lines])
        self.assertNotEqual(root, manifest.parent.name)
        made = ask("bundle", archive, *BLAST, "--out", self.place("bundle"))
        self.assertEqual((made["root"], made["sealed"]), (root, True))
        self.assertEqual(check_bundle(self.place("bundle"), "--root", root), (0, "VERIFIED"))

    def test_an_excerpt_adds_no_finding_where_the_manifest_has_that_run_in_two(self) -> None:
        archive = self.copy(self.archive)
        manifest = Path(ask("seal", archive)["manifest"])

        def split(lines: list[list[str]]) -> list[list[str]]:
            at, whole = next((at, line) for at, line in enumerate(lines) if "was accused" in line[-1])
            middle = (int(whole[7]) + int(whole[8])) // 2
            lines[at:at + 1] = [*whole[:8], str(middle), *whole[9:]], [*whole[:7], str(middle + 1), *whole[8:]]
            return lines

        doctor_seal(manifest, split)
        self.assertTrue(ask("bundle", archive, "--out", self.place("bundle"))["sealed"])
        self.assertEqual(check_bundle(self.place("bundle")), (0, "VERIFIED"))

    def test_a_seal_whose_manifest_hides_a_finding_is_not_passed_on(self) -> None:
        archive = self.copy(self.archive)
        manifest = Path(ask("seal", archive)["manifest"])
        doctor_seal(manifest, lambda lines: [each for each in lines if "missing disk" not in each])
        said = text("bundle", archive, *BLAST, "--out", self.place("bundle"))
        self.assertIn("its own disk is missing", (self.place("bundle") / "README.html").read_text())
        self.assertRegex(said, "not sealed: the manifest of root .* leaves out a finding .missing disk")

    def test_a_seal_whose_manifest_adds_a_finding_is_not_passed_on(self) -> None:
        archive, stamp = self.copy(self.archive), self.blast_stamp(faulty=False)
        manifest = Path(ask("seal", archive)["manifest"])
        device, boot, seq, _ = stamp.split("-")
        always = ["0", str(2**63 - 1)]
        doctor_seal(manifest, lambda lines: [
            *lines, ["device", *always, "finding", device, boot, "stamps", seq, seq, "", *always, "contradicted", "x"]])
        said = text("bundle", archive, *BLAST, "--out", self.place("bundle"))
        self.assertIn("has a finding with no evidence (contradicted", said)

    def test_receipts_that_are_moved_are_missed(self) -> None:
        archive, stamp = self.copy(self.archive), self.blast_stamp(faulty=False)
        root, receipts = ask("seal", archive)["root"], place_key(stamp)[:-1] + b"\2"
        forge(archive, lambda items: (each._replace(key=each.key[:14] + (1000).to_bytes(5, "big") + each.key[19:])
                                      if each.key.startswith(receipts) else each for each in items))
        self.assertIn("left out", text("audit", archive, "--root", root, code=1))
        self.assertTrue(ask("verify", stamp, "--archive", archive, code=1)["in_doubt"])

    def test_a_word_added_after_a_seal_does_not_hide_a_missing_disk(self) -> None:
        archive = self.copy(self.archive)
        root, [missing] = ask("seal", archive)["root"], ask("audit", archive)["missing_disks"]
        stamp = next(name for name in self.truth if name.startswith(f"{missing}-"))
        for stream in (b"\0", b"\1"):
            key = b"W" + place_key(stamp)[1:13] + stream + bytes(8) + (1000).to_bytes(8, "big")
            forge(archive, lambda items: [*items, Item(key, b"\1")])
        self.assertEqual(ask("audit", archive, "--root", root)["missing_disks"], [missing])

    def test_a_bundle_tells_of_a_broken_seal(self) -> None:
        archive = self.copy(self.archive)
        text("seal", archive)
        (archive / "sources").write_text("".join((archive / "sources").read_text().splitlines(True)[1:]))
        self.assertIn("is no longer listed", text("bundle", archive, *BLAST, "--out", self.place("bundle"), code=1))

    def test_a_mended_archive_keeps_its_seals(self) -> None:
        archive = self.copy(self.archive)
        root = ask("seal", archive)["root"]
        text("collect", self.place("mended"), archive)
        text("audit", self.place("mended"), "--root", root)
        (archive / "roster").write_bytes(b"damaged")
        text("collect", self.place("again"), archive, "--roster", self.roster, code=1)
        text("audit", self.place("again"), "--root", root)

    def test_litter_on_a_disk_stops_no_command(self) -> None:
        def litter(folder: Path) -> Path:
            (folder / "lost+found").mkdir(parents=True)
            for name in (".DS_Store", "Thumbs.db", "._0-mesh-1.note", "._store.db"):
                (folder / name).write_text("litter")
            return folder

        disks, archive = self.copy(self.disks), litter(self.place("archive"))
        for folder in (disks, disks / "3"):
            litter(folder)
        text("collect", archive, disks, "--roster", self.roster)
        text("reconcile", archive)
        text("seal", archive)
        for folder in [*(archive / name for name in ("segments", "notes", "seals")), *archive.glob("*/[0-9]*/")]:
            litter(folder)
        self.assertEqual(ask("audit", archive)["records"], ask("audit", self.archive)["records"])
        text("bundle", archive, *BLAST, "--out", litter(self.place("bundle")))
        self.assertEqual(check_bundle(self.place("bundle")), (0, "VERIFIED"))
        text("collect", self.place("merged"), archive)
