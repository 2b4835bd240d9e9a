"""Archives, excerpts, bundles, rosters and disks that each release wrote, with what it said of them."""

import hashlib
import json
import shutil
import subprocess
from datetime import datetime
from pathlib import Path

from case import HERE, PAGE_DATA, check_bundle, rows_of, write_rows
from mine import SOURCE, FolderTest, ask, text


def is_only_wider(then: dict[str, str], now: dict[str, str]) -> bool:
    """The time that it shows has moved by no more than its half-width has grown, which is under 500 us."""
    def shown_ns(cell: str) -> int:
        return int(datetime.fromisoformat(cell[:19] + "Z").timestamp()) * 10**9 + int(cell[20:29])

    grown = int(now["half_width_ns"]) - int(then["half_width_ns"])
    return 0 <= grown < 500_000 and all(abs(shown_ns(now[key]) - shown_ns(then[key])) <= grown + 1
                                        for key in ("utc", "time") if then.get(key) and now[key])


def unwidened(old: list[dict[str, str]], new: list[dict[str, str]]) -> list[dict[str, str]]:
    """The new rows, with the old figures wherever they rest on a note and have only been widened, by under 500 us."""
    rows = [dict(row) for row in new]
    for above, then, now in zip([old[0], *old], old, rows):
        edges = [("gap_least_ns", "gap_most_ns")] * ("1" in (above["reconciled"], then["reconciled"]))
        if then["reconciled"] == "1":
            edges += [("earliest_ns", "latest_ns"), ("true_earliest_ns", "true_latest_ns")]
            if is_only_wider(then, now):
                now.update({key: then[key] for key in ("utc", "time", "half_width_ns") if then.get(key) and now[key]})
        for low, high in edges:
            if not (then[low] and now[low]):
                continue
            if 0 <= int(then[low]) - int(now[low]) < 500_000 and 0 <= int(now[high]) - int(then[high]) < 500_000:
                now.update({low: then[low], high: then[high]})
    return rows


def unsurveyed(rows: list[dict[str, str]]) -> list[dict[str, str]]:
    """An old timeline as it is now: no survey shows that its witnesses were neighbours."""
    for row in rows:
        row["issuers_word"] = "1"
        row |= {f"witnessed_{scale}{edge}_ns": "" for scale in ("", "true_") for edge in ("earliest", "latest")}
        if "order_witnessed" in row:
            row |= {"order_witnessed": row["order_witnessed"] and "0", "witnessed_before_row": ""}
    return rows


def audit_then_and_now(saved: Path, archive: Path) -> tuple[object, object]:
    """In the fields that it had. Today's must have an open tail wherever that did, and may have more."""
    said, says = json.loads(saved.read_text()), ask("audit", archive)
    then, now = ({(each["kind"], each["subject"], each["after_ns"]) for each in audit.pop("uncovered")}
                 for audit in (said, says))
    return (said, then), ({key: says[key] for key in said}, then & now)


class FirstRelease(FolderTest):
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
            for then, now in zip(old, new := unwidened(old, new)):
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


def renumbered(rows: list[dict[str, str]]) -> dict[str, dict[str, str]]:
    """By their stamps, which also stand for the numbers of other rows."""
    return {row["id"]: {key: rows[int(cell) - 1]["id"] if key.endswith("row") and cell else cell
                        for key, cell in row.items()} for row in rows}


class ThirdRelease(FolderTest):
    """An unanchored mine with a faulty crystal and a lost disk. Its archive is reconciled and sealed."""

    @classmethod
    def setUpClass(cls) -> None:
        super().setUpClass()
        shutil.unpack_archive(HERE / "version-6d3272b.tar.xz", cls.folder)

    def said_and_says(self, path: Path) -> tuple[list[dict[str, str]], list[dict[str, str]]]:
        self.assertEqual(*audit_then_and_now(self.folder / f"{path.name}.json", path))
        text("timeline", path, "--csv", self.folder / "new.csv")
        old = unsurveyed(rows_of(self.folder / f"{path.name}.csv"))
        return old, [{key: row[key] for key in old[0]} for row in rows_of(self.folder / "new.csv")]

    def test_the_excerpt_says_the_same(self) -> None:
        self.assertEqual(*self.said_and_says(self.folder / "bundle/excerpt"))

    def test_so_does_the_archive_but_of_two_stamps_from_before_a_first_link(self) -> None:
        old, new = map(renumbered, self.said_and_says(self.folder / "archive"))
        first, *estimated, fourth = list(old)[:4]
        for stamp in estimated:
            self.assertIn("its time is not proven", new[stamp]["caution"])
            self.assertEqual(new.pop(stamp)["time"], old.pop(stamp)["time"])
        for row in old.values():
            row["after_own_row"] *= row["after_own_row"] not in estimated
        # The next row is held against the first in their place.
        old[fourth].update(surely_after_row=first, after_all_to_row=first,
                           **{key: new[fourth][key] for key in ("gap_least_ns", "gap_most_ns", "basis")})
        self.assertEqual(list(old.values()), unwidened(list(old.values()), list(new.values())))

    def test_an_excerpt_under_its_seal_counts_the_stamps_that_have_only_a_groups_time(self) -> None:
        archive, bundle = self.folder / "unreconciled", self.folder / "counted"
        shutil.copytree(self.folder / "archive", archive, ignore=shutil.ignore_patterns("*.note"))
        span = ("--from", "2027-01-15T08:02:00Z")
        self.assertTrue(ask("bundle", archive, *span, "--out", bundle)["sealed"])
        whole, cut = (ask("timeline", path, *span, "--csv", self.folder / "new.csv")["timeless"]
                      for path in (archive, bundle / "excerpt"))
        text("timeline", archive, "--csv", self.folder / "new.csv")
        unreconciled = rows_of(self.folder / "new.csv")
        undated = [row for row in rows_of(self.folder / "archive.csv") if row["reconciled"] == "1" and row["group"]]
        self.assertEqual(cut, whole)
        self.assertGreater(len(undated), 0)
        self.assertEqual(whole, sum(not row["earliest_ns"] for row in unreconciled))
        self.assertEqual(check_bundle(bundle), (0, "VERIFIED"))

    def test_an_excerpt_keeps_its_root_and_adds_a_doubt_that_it_did_not_look_for(self) -> None:
        archive = Path(shutil.copytree(self.folder / "archive", self.folder / "lenient"))
        [manifest] = archive.glob("seals/*/manifest")
        lines = manifest.read_text().splitlines(True)
        manifest.write_text("".join(line for line in lines if "\tflagged\t" not in line))
        root = hashlib.sha256(manifest.read_bytes()).hexdigest()
        manifest.parent.rename(manifest.parent.with_name(root))
        self.assertEqual(ask("bundle", archive, "--out", bundle := self.folder / "stricter")["root"], root)
        doubted = [{row["id"] for row in rows_of(table) if row["in_doubt"] == "1"}
                   for table in (self.folder / "archive.csv", bundle / "timeline.csv")]
        self.assertEqual((doubted[1], len(doubted[1])), (doubted[0], 7))
        self.assertEqual(check_bundle(bundle, "--root", root), (0, "VERIFIED"))

    def test_its_bundle_verifies_and_a_new_one_keeps_its_root(self) -> None:
        [seal] = (self.folder / "archive/seals").iterdir()
        self.assertEqual(ask("bundle", self.folder / "archive", "--out", self.folder / "new")["root"], seal.name)
        for bundle in ("bundle", "new"):
            done = second_verifier(self.folder, "verifier.bundle", bundle, "--root", seal.name)
            self.assertEqual(done.stdout.split("\n")[-2], "VERIFIED")


def second_verifier(folder: Path, *words: str) -> "subprocess.CompletedProcess[str]":
    return subprocess.run(["/usr/bin/python3", "-B", "-m", *words], cwd=folder, env={"PYTHONPATH": str(SOURCE)},
                          capture_output=True, text=True, check=False)


class SecondRelease(FolderTest):
    """Its archive is reconciled, sealed and countersigned, and its roster has updates of most kinds."""

    @classmethod
    def setUpClass(cls) -> None:
        super().setUpClass()
        shutil.unpack_archive(HERE / "version-0.2.tar.xz", cls.folder)

    def test_the_archive_and_the_excerpt_say_the_same_in_both_verifiers(self) -> None:
        for path in (self.folder / "archive", self.folder / "bundle/excerpt"):
            self.assertEqual(*audit_then_and_now(self.folder / f"{path.name}.json", path))
            text("timeline", path, "--csv", self.folder / "new.csv")
            old = unsurveyed(rows_of(self.folder / f"{path.name}.csv"))
            new = unwidened(old, rows_of(self.folder / "new.csv"))
            self.assertEqual([{key: row[key] for key in old[0]} for row in new], old)
            printed = second_verifier(self.folder, "verifier", str(path), "--roster", "archive/roster").stdout
            self.assertEqual({(each["id"], each["digest"]) for each in map(json.loads, printed.splitlines())},
                             {(row["id"], row["digest"]) for row in old})

    def with_row_two_unordered(self) -> str:
        """That version did not always find the row that came first."""
        bundle = Path(shutil.copytree(self.folder / "bundle", self.folder / "short-sighted"))
        rows, page = rows_of(bundle / "timeline.csv"), (bundle / "timeline.html").read_text()
        data = json.loads(PAGE_DATA.findall(page)[0])
        rows[1].update(surely_after_row="", after_all_to_row="", could_be_first="1")
        data["rows"][1][9:11] = 0, 0
        write_rows(bundle / "timeline.csv", rows)
        (bundle / "timeline.html").write_text(PAGE_DATA.sub(lambda _: json.dumps(data), page))
        return second_verifier(bundle, "verifier.bundle", ".").stdout

    def test_the_bundle_verifies_unless_it_is_changed(self) -> None:
        self.assertEqual(second_verifier(self.folder, "verifier.bundle", "bundle").stdout.split("\n")[-2], "VERIFIED")
        self.assertIn("row 2 cannot have been first", self.with_row_two_unordered())
        table = (self.folder / "bundle/timeline.csv").read_text()
        for number, lie in enumerate([(",group,", ",counter,"), (",0,0,,", ",1,0,,")]):
            spoilt = Path(shutil.copytree(self.folder / "bundle", self.folder / f"spoilt{number}"))
            header, rows = table.split("\n", 1)
            (spoilt / "timeline.csv").write_text(f"{header}\n{rows.replace(*lie, 1)}")
            self.assertIn("NOT VERIFIED: row", second_verifier(spoilt, "verifier.bundle", ".").stdout)

    def test_a_new_bundle_keeps_the_old_root_and_its_countersignature(self) -> None:
        archive, bundle = self.folder / "archive", self.folder / "new"
        [seal] = (archive / "seals").iterdir()
        text("seal", archive, "--reply", seal / "manifest.tsr", "--ca", self.folder / "authority.pem")
        self.assertEqual(ask("bundle", archive, "--out", bundle)["root"], seal.name)
        self.assertEqual(check_bundle(bundle, "--root", seal.name), (0, "VERIFIED"))

    def test_the_roster_says_the_same_and_takes_a_spare_key(self) -> None:
        mine, spare = self.folder / "mine", self.folder / "spare"
        said, says = json.loads((self.folder / "roster.json").read_text()), ask("roster", "show", "--mine", mine)
        self.assertLessEqual(said.pop("rules").items(), says["rules"].items())
        for then, now in zip(said.pop("devices"), says["devices"], strict=True):
            self.assertEqual({key: now[key] for key in then}, then)
        self.assertEqual({key: says[key] for key in said}, said)
        text("roster", "spare", "--mine", mine, "--out", spare)
        (mine / "authority.key").unlink()
        text("roster", "recover", "--mine", mine, "--spare", spare)
        text("roster", "place", "--mine", mine, "n2", "face")
        refusal = second_verifier(self.folder, "verifier", "bundle/excerpt", "--roster", "mine/roster")
        self.assertIn("from another mine", refusal.stdout, "it must get as far as the records")
