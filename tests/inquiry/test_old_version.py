"""An archive, an excerpt and the disks of killed devices that version 0.1 wrote, with what it said of them."""

import json
import shutil
import subprocess

from case import HERE, check_bundle, rows_of
from mine import SOURCE, FolderTest, ask, text


class OldVersion(FolderTest):
    @classmethod
    def setUpClass(cls) -> None:
        super().setUpClass()
        shutil.unpack_archive(HERE / "version-0.1.tar.xz", cls.folder)
        text("collect", cls.folder / "collected", cls.folder / "disks", "--roster", cls.folder / "disks/roster")

    def test_they_open_whole_and_say_the_same(self) -> None:
        for name, path in (("archive", "archive"), ("excerpt", "excerpt"), ("disks", "collected")):
            said, says = json.loads((self.folder / f"{name}.json").read_text()), ask("audit", self.folder / path)
            self.assertEqual({key: says[key] for key in said}, said)
            text("timeline", self.folder / path, "--csv", self.folder / "new.csv")
            old, new = rows_of(self.folder / f"{name}.csv"), rows_of(self.folder / "new.csv")
            self.assertEqual(len(old), len(new))
            for then, now in zip(old, new):
                # It called mesh time UTC even where that was not proven.
                same = [key for key in then if then["utc"] == now["utc"] or key not in ("utc", "half_width_ns")]
                self.assertEqual({key: now[key] for key in same}, {key: then[key] for key in same})
            self.assertGreater(sum(then["utc"] == now["utc"] != "" for then, now in zip(old, new)), len(old) / 3)
        self.assertIn("does not prove that nothing was left out", text("audit", self.folder / "excerpt"))
        self.assertEqual(len(ask("audit", self.folder / "archive")["missing_disks"]), 1)

    def test_the_second_verifier_reads_them_whole_and_says_the_same(self) -> None:
        for name, paths, roster in (("archive", ["archive"], "archive"), ("excerpt", ["excerpt"], "archive"),
                                    ("disks", [f"disks/{device}" for device in range(5)], "disks")):
            printed = subprocess.check_output(["/usr/bin/python3", "-B", "-m", "verifier", *paths, "--roster",
                                               f"{roster}/roster"], cwd=self.folder, env={"PYTHONPATH": str(SOURCE)})
            says = {each["id"]: each for each in map(json.loads, printed.splitlines())}
            said = rows_of(self.folder / f"{name}.csv")
            self.assertEqual(says.keys(), {row["id"] for row in said})
            edges = [f"{scale}{edge}_ns" for scale in ("", "group_", "true_") for edge in ("earliest", "latest")]
            for row in said:
                # Notes, which only the first verifier applies, may have narrowed the edges.
                same = ["digest", "status", "group", *(edges if row["reconciled"] == "0" else [])]
                self.assertEqual([says[row["id"]][key] or "" for key in same], [row[key] for key in same])

    def test_an_old_archive_can_be_merged_sealed_and_bundled(self) -> None:
        merged, bundle = self.folder / "merged", self.folder / "bundle"
        text("collect", merged, self.folder / "archive")
        root = ask("seal", merged)["root"]
        self.assertEqual(ask("bundle", merged, "--out", bundle)["events"], len(rows_of(self.folder / "archive.csv")))
        self.assertEqual(check_bundle(bundle, "--root", root), (0, "VERIFIED"))
