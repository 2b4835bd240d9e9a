"""A question about one stamp's surroundings takes the devices that may have been there, and no others."""

import time

from case import check_bundle, rows_of
from mine import FolderTest, HostMine, ask, text

SITES = [("level-1/east", 0), ("level-1/west", 60), ("level-2", 500)]


class Surroundings(FolderTest):
    def test_a_device_with_no_site_counts_as_everywhere(self) -> None:
        mine, archive, table = HostMine(self.folder / "mine", 4), self.folder / "archive", self.folder / "rows.csv"
        self.addCleanup(mine.close)
        since = f"@{int(time.time()) - 700}"
        mine.settle()

        def stamp(device: int, label: str) -> str:
            return str(ask("--device", mine.devices[device], "stamp", __file__, "--label", label,
                           "--out", self.folder / label)["id"])

        ids = [stamp(*each) for each in enumerate("abcd")]
        time.sleep(2)
        late = stamp(0, "e")
        for each in mine.devices:
            mine.stop(each)
        for device, (zone, x) in enumerate(SITES):
            text("roster", "move", "--mine", mine.roster.parent, device, zone, "--x", x, "--y", 0, "--z", 0,
                 "--since", since)
        text("collect", archive, *mine.devices, "--roster", mine.roster)

        def labels(*words: object) -> str:
            text("timeline", archive, "--csv", table, *words)
            return "".join(sorted(row["label"] for row in rows_of(table)))

        around = ("--around", ids[0], "--within-s", 600)
        self.assertEqual(labels(*around), "abcde")
        self.assertEqual(labels("--around", late, "--within-s", 1), "e")
        self.assertEqual(labels(*around, "--within-m", 60), "abde")
        self.assertEqual(labels(*around, "--within-m", 59), "ade")
        self.assertEqual(labels("--place", "level-1"), "abde")
        self.assertEqual(labels(*around, "--within-m", 100, "--place", "level-1/west"), "bd")
        self.assertIn("no zone", text("timeline", archive, "--place", "level-9", code=2))
        self.assertIn("no coordinates", text("timeline", archive, "--around", ids[3], "--within-m", 5, code=2))
        text("timeline", archive, "--within-m", 5, code=2)
        text("bundle", archive, *around, "--within-m", 59, "--out", bundle := self.folder / "bundle")
        self.assertEqual(check_bundle(bundle), (0, "VERIFIED"))
        self.assertEqual(sorted(row["label"] for row in rows_of(bundle / "timeline.csv")), list("ade"))
