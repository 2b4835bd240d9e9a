"""A running mine whose authority loses its key, and then its spare too."""

import shutil
import unittest

from mine import MineTest, ask, text, until


class LostKeys(MineTest):
    def test_the_spare_names_a_successor_and_with_both_lost_the_old_mine_stays_auditable(self) -> None:
        old, new, record = self.mine.roster.parent, self.folder / "new", self.folder / "record"
        founder = ask("roster", "show", "--mine", old)["authority"]
        text("--device", self.device, "stamp", self.write("event"), "--out", record)
        new.mkdir()
        shutil.copy(self.device / "roster", new)
        self.assertIn("roster recover", text("roster", "place", "post-1", "face", "--mine", new, code=2))
        self.assertIn("not this roster's spare",
                      text("roster", "recover", "--mine", new, "--spare", old / "authority.key", code=2))
        text("roster", "recover", "--mine", new, "--spare", old / "spare.key")
        self.assertIn("move it away", text("roster", "recover", "--mine", new, "--spare", old / "spare.key", code=2))
        text("roster", "place", "post-1", "face", "--mine", new)
        text("roster", "install", new / "roster", "--device", self.device, "--authority", founder)
        until(lambda: ask("roster", "show", "--device", self.mine.devices[4])["version"] == 3, "the updates to spread")
        text("roster", "reseat", "--mine", new, "--device", self.device)
        text("verify", record, "--roster", new / "roster", "--authority", founder)
        shutil.copy(new / "roster", old)
        self.assertIn("not signed by the key beside it", text("roster", "revoke", "post-1", "--mine", old, code=2))

        self.mine.close()
        disks, second = self.folder / "disks", self.own_mine(1)
        for device in self.mine.devices:
            shutil.copytree(device, disks / device.name, ignore=shutil.ignore_patterns("*.sock", "socket"))
        shutil.rmtree(new)
        self.assertIn("not in that roster", text("roster", "install", second.roster, "--device", self.device, code=2))
        text("collect", self.folder / "archive", disks)
        self.assertEqual(ask("audit", self.folder / "archive", "--authority", founder)["records"], 1)
        self.assertIn("another mine's", text("collect", self.folder / "next", disks, "--roster", second.roster, code=1))


if __name__ == "__main__":
    unittest.main()
