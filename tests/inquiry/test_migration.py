"""The archives of all four releases move into segments whole, however often that is killed or the disk fills."""

import itertools
import shutil
from pathlib import Path

from case import HERE, MISHAPS, check_bundle, cut_short
from mine import BUILD, SOURCE, FolderTest, run, text

SAMPLES = (*sorted(HERE.glob("version-*.tar.xz")), SOURCE / "tests/released/version-0.4.tar.xz")


def answers(archive: Path) -> list[tuple[int, str]]:
    return [(done.returncode, done.stdout)
            for done in (run(BUILD / "bin/meshtime", command, archive) for command in ("audit", "timeline"))]


class Migration(FolderTest):
    def test_no_kill_changes_an_answer_and_seals_still_hold(self) -> None:
        for sample, (how, calls) in (*itertools.product(SAMPLES, MISHAPS[:1]), *zip(SAMPLES[2:], MISHAPS[1:])):
            shutil.unpack_archive(sample, home := self.folder / how / sample.name)
            archive = min(mark.parent for mark in home.rglob("format"))
            with self.subTest(sample.name, how=how):
                before, kills = answers(archive), 0
                self.assertIn("Verified", before[0][1])
                old = run(BUILD / "bin/meshtime", "bundle", archive, "--out", archive.with_name("old")).stdout
                while cut_short(1 + kills * kills, "segments", "mend", archive, "--jobs", 1, how=how, calls=calls):
                    kills += 1
                    self.assertEqual(answers(archive), before, kills)
                text("segments", "mend", archive)
                self.assertEqual((kills > 3, (archive / "logs").exists(), answers(archive)), (True, False, before))
                new = run(BUILD / "bin/meshtime", "bundle", archive, "--out", archive.with_name("new")).stdout
                self.assertEqual(new.splitlines()[1:], old.splitlines()[1:])
                self.assertRegex(check_bundle(archive.with_name("new"))[1], "^VERIFIED")
