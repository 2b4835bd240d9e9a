"""`collect --free` on a running device whose disk has no room left. Runs in a mount namespace of its own."""

from mine import BUILD, FolderTest, ask, confirmed, must, run, text, until


class FullDisk(FolderTest):
    def test_it_is_freed_and_stamps_again_and_every_record_is_in_the_archive(self) -> None:
        mine = self.own_mine(5)
        device, collector, archive = mine.devices[0], self.folder / "collector", self.folder / "archive"
        text("roster", "enrol", "--mine", mine.roster.parent, ask("roster", "keygen", "--device", collector)["key"],
             "--role", "collector")
        text("roster", "install", mine.roster, "--device", device)
        must("sh", "-ec", f"mv {device} {device}.saved; mkdir {device}; mount -t tmpfs -o size=4m none {device}\n"
                          f"cp -a {device}.saved/* {device}")
        self.addCleanup(must, "umount", "-l", device)
        mine.settle()
        stamp = (BUILD / "bin/meshtime", "--device", device, "stamp", self.write("event"), "--out", self.folder / "out")
        for _ in range(300):
            must(*stamp)
        run("sh", "-c", f"cat /dev/zero >{device}/filler")
        issued = 300
        while (refused := run(*stamp)).returncode == 0:
            issued += 1
        self.assertRegex(refused.stdout + refused.stderr, "full|No space|in doubt")

        freed = ask("collect", confirmed(archive), device, "--key", collector, "--roster", mine.roster, "--free")
        self.assertGreaterEqual(freed["new_records"], issued)
        until(lambda: run(*stamp).returncode == 0, "stamps to work again")
        self.assertEqual(ask("audit", archive)["faults"], 0)
