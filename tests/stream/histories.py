"""Drawn histories of a gateway, its mirror, a backup and a shelf, as the manual has an operator keep them, among bad
sectors, dead and full disks, kills, pauses and power cuts.

After each step, nothing that the programs did has taken the last durable copy of an event, exit 0 has meant a whole
answer, and a consumer has had each event once, or was told why not. At the end, the manual's cures bring back every
event of which a copy is left. SEEDS lists the histories to draw, and STEPS says how long they are.
"""

import contextlib
import json
import os
import random
import shutil
import signal
import subprocess
import tempfile
import time
from collections import Counter
from pathlib import Path

import meshtime
from _platters import durable_on, events_on
from _surface import COMMAND, mirror_words
from rig import Mine, require, run
from rig.archives import PAGE, bad_sector, own_cache, timeline
from rig.volatile_disks import Disk, power_off

SEEDS = [int(each) for each in os.environ.get("SEEDS", "1 2 3 5 6").split()]
STEPS = int(os.environ.get("STEPS", "50"))
LOSSES = ["none", "names", "ordered", "any", "sectors"]


def sync(path: Path) -> None:
    os.fsync(opened := os.open(path, os.O_RDONLY))
    os.close(opened)


class History:
    def __init__(self, folder: Path, seed: int, judged: Counter[str]) -> None:
        self.seed, self.draw, self.judged = seed, random.Random(seed), judged
        self.mine = Mine(folder, 4, gateways=[0])
        self.mine.settings[0]["gateway"] |= {"listen": "127.0.2.1", "keep_days": 0}
        self.gateway = self.mine.archives[0]
        self.archive, self.backup, self.shelf = (folder / "disks" / each / "all" for each in ("srv", "usb", "nas"))
        for each in (self.archive, self.backup, self.shelf):
            each.parent.mkdir(parents=True)
        self.below, self.above = Disk(self.gateway.parent), Disk(folder / "disks")
        self.confirm(self.archive, self.shelf)
        self.mine.settle()
        self.mirror_words = [*mirror_words(self.mine, self.archive)[1:], "--roster", str(self.mine.roster)]
        self.followers: list[subprocess.Popen[bytes]] = []
        self.issued: set[str] = set()
        self.shelved: set[str] = set()
        self.streamed: set[str] = set()  # By this archive, to anybody.
        self.harmed: set[Path] = set()
        self.rotten: set[Path] = set()  # Those of them that have not been mended since.
        self.cursor: list[str] = []
        self.had: set[str] = set()
        self.excused: set[str] = set()
        self.image: Path | None = None
        self.log: list[str] = []
        self.survey()

    def check(self, holds: object, otherwise: str) -> None:
        require(holds, "\n".join([f"seed {self.seed}: {otherwise}, after:", *self.log]))

    def check_all(self, owed: set[str], found: set[str], otherwise: str) -> None:
        self.check(owed <= found, f"{otherwise} ({len(owed - found)}, as {min(owed - found, default='')})")

    def survey(self) -> set[str]:
        self.on = (durable_on(self.below, [self.gateway])
                   | durable_on(self.above, [self.archive, self.backup, self.shelf]))
        self.shelved |= self.on[self.shelf]
        return set().union(*self.on.values())

    def command(self, *words: object, faults: bool = True) -> bool:
        """Whether it exits 0, though it may meet a fault."""
        fault = self.draw.choice(["", "", "", "", "", "full", "kill", "cut", "pause"]) if faults else ""
        call = self.draw.choice(["pwrite64", "fsync", "fdatasync", "rename", "unlink"])
        prefix = ["strace", "-f", "-o", "/dev/null", "-e", f"trace={call}", "-e",
                  f"inject={call}:signal=KILL:when={self.draw.randint(1, 6)}"] * (fault == "kill")
        self.above.hold("*", self.draw.randrange(30), times=int(fault in ("cut", "pause")))
        room = self.above.short_of_room(self.draw.choice(["srv", "srv", "usb", "nas"]), self.draw.choice([0, 2, 9, 25]))
        losses = self.draw.choice(LOSSES), self.draw.randrange(1000)
        with tempfile.TemporaryFile("w+") as said, room if fault == "full" else contextlib.nullcontext():
            program = subprocess.Popen([*prefix, COMMAND, *map(str, words)], stdout=said, stderr=said,
                                       start_new_session=True)
            while fault in ("cut", "pause") and program.poll() is None and not self.above.hits():
                time.sleep(0.02)
            if fault == "cut":
                power_off([self.above], [program, *self.followers])
                self.above.power_on(*losses)
            if fault == "pause":
                program.send_signal(signal.SIGSTOP)
            self.above.release()
            if fault == "pause":
                self.log.append(f"   while {words[:2]} is paused:")
                self.consume()
                program.send_signal(signal.SIGCONT)
            code = program.wait(300)
            said.seek(0)
            self.log.append(f"   {fault or 'sound'} {words[0]} {words[1]}: {code} {said.read()[:400]!r}")
        self.judged[fault or "sound command"] += 1
        self.check(code >= 0 or code == -signal.SIGKILL and fault in ("kill", "cut"), "a command has crashed")
        self.check(code != 2 or fault in ("full", "kill", "cut") or self.harmed, "sound work is refused")
        return code == 0

    def confirm(self, *keepers: Path) -> None:
        for each in keepers:
            assert run(COMMAND, "segments", "confirm", each).returncode == 0

    def is_made(self, archive: Path) -> bool:
        return (archive / "format").exists()

    def issue(self, device: int, count: int) -> list[str]:
        ids = [self.mine.stamp(device, f"event {len(self.issued)} {each}", keyed=each == 2)[0].id
               for each in range(count)]
        self.issued |= {*ids}
        return ids

    def stamp(self) -> None:
        ids = self.issue(device := self.draw.randint(1, 3), self.draw.randint(1, 25))
        assert all(self.mine.client(device).wait_delivered(each, 300) for each in ids), self.log
        self.check_all({*ids}, self.survey(), "a delivered event is on no disk")

    def stop_following(self) -> None:
        while self.followers:
            self.followers[-1].kill()
            self.followers.pop().wait()

    def follow(self) -> None:
        self.mirror()
        self.followers.append(subprocess.Popen([COMMAND, *self.mirror_words, "--follow"], stdout=subprocess.DEVNULL))

    def mirror(self, *options: str) -> None:
        self.stop_following()
        there = self.on[self.gateway] if self.gateway in self.harmed else self.issued
        if self.command(*self.mirror_words, *options) and not self.rotten & {self.archive, self.gateway}:
            self.judged["whole mirror"] += 1
            self.survey()
            self.check_all(there, self.on[self.archive] | self.shelved, "the mirror exits 0 without some events")

    def relieve(self) -> None:
        self.mend(self.gateway)
        self.mirror("--relieve")

    def relieve_by_disk(self) -> None:
        self.mend(self.gateway)
        self.command("collect", self.archive, self.gateway, "--keep-days", 0)

    def free(self) -> None:
        def is_kept(stamp_id: str) -> bool:
            with contextlib.suppress(meshtime.Error):
                return bool(client.get(stamp_id).record)
            return False

        client = self.mine.client(device := self.draw.randint(1, 3))
        kept = {each for each in self.issued if each.startswith(f"{device}-") and is_kept(each)}
        self.command("collect", self.archive, self.mine.devices[device], "--key", self.mine.collector, "--free")
        self.judged["freed"] += len(freed := {each for each in kept if not is_kept(each)})
        self.survey()
        self.check_all(freed, self.on[self.archive] | self.on[self.shelf], "a device has freed what is not archived")

    def copy(self, to: Path, source: Path) -> None:
        there = self.on[source] & self.streamed
        if self.is_made(source) and self.command("collect", to, source):
            self.survey()
            retired = self.shelved if to == self.archive else set()
            self.check_all(there, self.on[to] | retired, "`collect` exits 0 without some events")

    def back_up(self) -> None:
        self.copy(self.backup, self.archive)

    def restore(self) -> None:
        self.copy(self.archive, self.backup)

    def tend(self, *words: object) -> bool:
        return self.is_made(self.archive) and self.command(*words)

    def mend(self, archive: Path | None = None) -> None:
        if self.is_made(archive := archive or self.archive) and self.command("segments", "mend", archive):
            self.rotten.discard(archive)

    def retire(self) -> None:
        self.tend("segments", "retire", self.archive, self.shelf, "--keep-days", 0)

    def attach(self) -> None:
        self.tend("segments", "attach", self.archive, self.shelf)

    def seal(self) -> None:
        self.tend("seal", self.archive)

    def merge(self) -> None:
        """It takes sixteen small segments."""
        ids = []
        for left in range(17, 0, -1):
            ids += self.issue(1, 1)
            self.command("collect", self.archive, self.mine.devices[1], "--key", self.mine.collector, faults=left < 4)
        assert all(self.mine.client(1).wait_delivered(each, 300) for each in ids), self.log

    def wait_an_hour(self) -> None:
        """Replaced files then go."""
        for folder in (self.gateway, self.archive, self.backup):
            for each in folder.glob("segments/*.list"):
                with contextlib.suppress(FileNotFoundError):
                    os.utime(each, (time.time() - 7200,) * 2)
        self.mend()

    def rot(self) -> None:
        folder = self.draw.choice([self.archive] * 3 + [self.gateway, self.backup, self.shelf])
        which, where = self.draw.random(), self.draw.random()
        with contextlib.suppress(FileNotFoundError):
            if files := sorted([*folder.glob("segments/0*"), *folder.glob("0*")]):
                file = files[int(which * len(files))]
                self.harmed.add(folder)
                self.rotten.add(folder)
                bad_sector(file, page := int(where * (file.stat().st_size // PAGE)))
                sync(file)
                self.log.append(f"   page {page} of {file}")

    def lose_the_disk(self) -> None:
        self.stop_following()
        shutil.rmtree(self.archive, ignore_errors=True)
        sync(self.archive.parent)
        self.harmed.add(self.archive)
        self.rotten.discard(self.archive)
        self.streamed = set()

    def copy_the_folder(self) -> None:
        if self.is_made(self.archive) and not self.harmed:
            self.image = self.above.image(Path(tempfile.mkdtemp(dir=self.mine.folder)), "all") / "srv/all"

    def put_that_back(self) -> None:
        if self.image:
            self.lose_the_disk()
            shutil.copytree(self.image, self.archive)
            for each in (*self.archive.rglob("*"), self.archive):
                sync(each)

    def cut_the_gateway(self) -> None:
        power_off([self.below], [self.mine.running.pop(0)])
        self.below.power_on(self.draw.choice(LOSSES), self.draw.randrange(1000))
        self.mine.start(0)

    def inquire(self) -> None:
        if self.is_made(self.archive):
            code, ids, warning = timeline(self.archive)
            self.check_all(set() if code or warning else self.streamed, ids, "`timeline` lacks events, in silence")
            said = run(COMMAND, "audit", "--full", self.archive)
            self.log.append(f"   {said.returncode} {said.stdout[:900]!r} {said.stderr!r}")
            self.check(self.harmed or not self.streamed or "FAULT" not in said.stdout,
                       "`audit` finds a fault in a sound archive")
            self.survey()
            if any(line.startswith("SOUND") for line in said.stdout.splitlines()):
                self.judged["sound audit"] += 1
                self.check_all(self.streamed, self.on[self.archive], "`audit` says SOUND without some events")

    def events(self, *options: str) -> tuple[int, list[dict[str, str]], str]:
        done = run(COMMAND, "events", self.archive, *options)
        self.check(done.returncode >= 0, f"`events` has crashed: {done.stderr}")
        return done.returncode, [json.loads(line) for line in done.stdout.splitlines()], done.stderr

    def consume(self) -> tuple[int, set[str]]:
        """Gives what a fresh reader gets."""
        if not self.is_made(self.archive):
            self.check(not self.streamed, "the archive is gone")
            return 2, set()
        here = events_on(self.above, [self.archive], "all")[self.archive]
        fresh_code, lines, warning = self.events()
        fresh = {each["id"] for each in lines}
        self.check(fresh_code != 2 or self.harmed, f"`events` refuses a sound archive: {warning}")
        self.check(len(fresh) == len(lines) or warning, "a fresh reader gets an event twice")
        self.check_all(set() if fresh_code else self.streamed, fresh, "`events` exits 0 without some that it has given")
        self.check_all(set() if self.archive in self.rotten else here & self.streamed - self.shelved, fresh,
                       "`events` no longer gives some that are there")
        self.streamed |= fresh
        code, lines, warning = self.events(*self.cursor)
        if code == 2 and self.cursor:
            self.check(self.archive in self.harmed, f"a good cursor is refused: {warning}")
            self.cursor, self.had, self.excused = [], set(), set()
            code, lines, warning = self.events()
        ids = {each["id"] for each in lines}
        if lines or warning:
            self.log.append(f"   events {self.cursor}: {code}, {len(lines)} lines {warning[:200]!r}")
        self.check(len(ids - self.had) == len(lines) or warning, "an event comes again, with no warning")
        self.had |= ids
        self.excused |= self.issued if code else set()
        self.cursor = ["--after", lines[-1]["cursor"]] if lines else self.cursor
        self.check_all(fresh, self.had | self.excused, "a consumer lacks events that a fresh reader gets")
        self.judged["consumer"] += 1
        return fresh_code, fresh

    def step(self) -> None:
        harm = [self.rot] * 3 + [self.lose_the_disk, self.put_that_back] if self.seed % 3 else []
        chosen = self.draw.choices(*zip(*{
            self.stamp: 6, self.mirror: 4, self.follow: 1, self.relieve: 3, self.relieve_by_disk: 1, self.free: 2,
            self.back_up: 3, self.restore: 2, self.mend: 1, self.retire: 2, self.attach: 2, self.seal: 1,
            self.merge: 0.3, self.wait_an_hour: 2, self.inquire: 2, self.cut_the_gateway: 0.5,
            self.copy_the_folder: 2, **Counter(harm)}.items()))[0]
        before = set().union(*self.on.values())
        self.log.append(chosen.__name__)
        chosen()
        self.judged[chosen.__name__] += 1
        self.check_all(set() if chosen in harm else before, self.survey(), "the last copy of an event was deleted")
        self.consume()

    def finish(self) -> None:
        def cure(*words: object) -> bool:
            return self.command(*words, faults=False)

        self.stop_following()
        left = self.survey()
        self.log.append("the cures")
        cure("segments", "mend", self.gateway)
        cure(*self.mirror_words)
        cure("segments", "mend", self.archive)
        cure("segments", "attach", self.archive, self.shelf)
        if self.is_made(self.backup):
            cure("collect", self.archive, self.backup)
        cure(*self.mirror_words)
        if self.harmed and left - self.consume()[1]:
            for file in self.shelf.glob("0*.db"):
                if not (self.archive / "segments" / file.name).exists():
                    shutil.copy(file, self.archive / "segments")
            cure("segments", "mend", self.archive)
        code, fresh = self.consume()
        self.check_all(left, fresh, "some events cannot be brought back")
        self.check(self.harmed or (code, fresh) == (0, self.issued), "an archive that met no damage is not whole")
        self.inquire()
        code, ids, warning = timeline(self.archive)
        if fresh and fresh == self.issued and not (self.harmed and "gap: journal" in warning):
            self.check((code, ids) == (0, fresh), f"`timeline` stays short: {warning}")
        self.judged["event"] += len(left)

    def end(self) -> None:
        self.mine.stop()
        self.below.unmount()
        self.above.unmount()


def case(folder: Path) -> None:
    judged = Counter[str]()
    for seed in SEEDS:
        (home := folder / str(seed)).mkdir()
        own_cache(home)
        os.environ["MESHTIME_LARGE_ARCHIVE"] = "100000" if seed % 2 else "1"
        history = History(home, seed, judged)
        try:
            for _ in range(STEPS):
                history.step()
            history.finish()
        except Exception:
            if keep := os.environ.get("KEEP"):
                shutil.copytree(home, Path(keep, str(seed)), ignore=shutil.ignore_patterns("device?"))
            raise
        history.end()
    print("It judged", dict(judged))
    assert judged["consumer"]
