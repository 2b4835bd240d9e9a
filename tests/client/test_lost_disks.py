"""Archives and devices that lose what they had, among real daemons."""

import json
import os
import shutil
import signal
import time
from pathlib import Path

from mine import BUILD, FolderTest, HostMine, ask, run, status, text, until


class LossTest(FolderTest):
    def stamp(self, device: Path, name: str) -> str:
        out = self.folder / f"{name}.record"
        out.unlink(missing_ok=True)
        return str(ask("--device", device, "stamp", self.write(name), "--retry-key", name, "--out", out)["id"])

    def wipe(self, mine: HostMine, device: Path) -> None:
        mine.stop(device, signal.SIGKILL)
        for file in device.glob("store.db*"):
            file.unlink()
        mine.start(device)


class Archives(LossTest):
    def test_one_that_is_restored_moved_or_damaged_is_filled_again(self) -> None:
        mine = self.own_mine(4)
        gateway, issuer = mine.devices[0], mine.devices[2]
        archive, backup = gateway / "archive", self.folder / "backup"
        text("roster", "gateway", "--mine", mine.roster.parent, 0)
        for device in mine.devices:
            text("roster", "install", mine.roster, "--device", device)
        mine.settle()
        stamps = [self.stamp(issuer, "before the backup")]

        def has_all() -> bool:
            time.sleep(0.5)
            out = self.folder / "exported"
            for stamp in stamps:
                out.unlink(missing_ok=True)
                if run(BUILD / "bin/meshtime", "export", archive, stamp, "--out", out).returncode != 0:
                    return False
            return True

        def archiving() -> bool:
            mine = run(BUILD / "bin/meshtime", "--json", "--device", gateway, "mine")
            return bool(json.loads(mine.stdout)["archiving"])

        until(has_all, "the first record")
        mine.stop(gateway)
        shutil.copytree(archive, backup)
        mine.start(gateway)
        stamps += [self.stamp(issuer, f"after the backup {number}") for number in range(5)]
        until(has_all, "the later records")

        mine.stop(gateway)
        shutil.rmtree(archive)
        shutil.copytree(backup, archive)
        mine.start(gateway)
        until(has_all, "a restored archive to be filled")

        with max(archive.glob("segments/*.open")).open("r+b") as volume:
            volume.write(bytes(os.fstat(volume.fileno()).st_size))
        until(has_all, "a damaged archive to be filled")
        text("audit", archive)

        archive.rename(self.folder / "moved")
        until(lambda: not archiving(), "the gateway to miss its archive")
        until(has_all, "a new archive to be filled")
        until(lambda: status(issuer)["backlog"] == 0, "the issuer to hear")


class Devices(LossTest):
    def test_retry_keys_and_copies_outlast_any_number_of_empty_disks(self) -> None:
        mine = self.own_mine(3)
        issuer, holder = mine.devices[:2]
        mine.settle()
        names = [f"event {number}" for number in range(5)]
        stamps = [self.stamp(issuer, name) for name in names]
        for _ in range(2):
            self.wipe(mine, issuer)
            self.assertEqual([self.stamp(issuer, name) for name in names], stamps)
        for _ in range(3):
            self.wipe(mine, holder)
            until(lambda: status(holder)["records"]["copy_bytes"] > 0, "the copies to be made again")
        text("verify", self.folder / f"{names[0]}.record", "--roster", mine.roster)
