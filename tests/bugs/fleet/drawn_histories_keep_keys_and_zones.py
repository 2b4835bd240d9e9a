"""Copies of an authority's folder sign drawn changes, load a spreadsheet, are restored from backups and merge.

No merge, restore or edit may revive an ended key, end a live one that was not named, or take a device out of a zone
unasked. A command may refuse, and must then change nothing. SEEDS sets how many histories are drawn.
"""

import copy
import os
import random
import shutil
from collections import Counter
from dataclasses import dataclass, field
from pathlib import Path

from rig import SOURCE, Mine, ask, require, run
from rig.fleet import keys
from rig.hosts import command

VOTERS, DEVICES = 3, 7
ZONES = [f"level-{number}" for number in range(1, 5)]
Move = tuple[int, str]  # A serial, and the zone.
OLDER_KEYS = """import sys
from verifier.roster import read_roster
roster = read_roster(open(sys.argv[1], "rb").read())
for device in roster.devices:
    print(*(key.public.hex() for key in device.keys if key.live_in(roster.version)))"""


def zones_of_live_keys(roster: Path) -> dict[str, list[str]]:
    rows = ask("roster", "show", roster)["devices"]
    live = [[row["key"]] * (row["standing"] == "good") for row in rows]
    if any(row["standing"] == "rotating" for row in rows):  # The command shows only the newer of two.
        read = run("env", f"PYTHONPATH={SOURCE}", "/usr/bin/python3", "-Bc", OLDER_KEYS, roster)
        require(read.returncode == 0, f"the second verifier refuses the roster: {read.stderr}")
        live = [line.split() for line in read.stdout.splitlines()]
    return {key: row["zones"] for row, held in zip(rows, live) for key in held}


@dataclass
class Asked:
    """What has been asked of one folder. A device is known by its first key."""
    path: Path
    units: dict[str, set[str]]  # Each device's keys that nobody has ended.
    ended: set[str] = field(default_factory=set)
    gone: set[str] = field(default_factory=set)  # Devices.
    moves: dict[str, set[Move]] = field(default_factory=dict)
    undone: set[Move] = field(default_factory=set)

    def move(self, device: str, move: Move) -> None:
        self.undone |= self.moves.get(device, set())
        self.moves[device] = {move}

    def take_in(self, other: "Asked") -> None:
        self.ended |= other.ended
        self.gone |= other.gone
        self.undone |= other.undone
        for device in {*self.units, *other.units}:
            theirs = other.moves.get(device, set()) - self.undone
            # The same move on both sides is one, which a later move on either undoes.
            self.undone |= {move for move in self.moves.get(device, set()) - theirs if move[1] in dict(theirs).values()}
            self.units[device] = (self.units.get(device, set()) | other.units.get(device, set())) - self.ended
            self.moves[device] = (self.moves.get(device, set()) | other.moves.get(device, set())) - self.undone

    def copied_to(self, path: Path) -> "Asked":
        shutil.rmtree(path, ignore_errors=True)
        twin = copy.deepcopy(self)
        twin.path = Path(shutil.copytree(self.path, path))
        return twin


class History:
    def __init__(self, mine: Mine, folder: Path, seed: int, done: "Counter[str]") -> None:
        self.random, self.folder, self.done, self.serial = random.Random(seed), folder, done, 0
        self.steps = [f"seed {seed}"]
        folder.mkdir()
        first = Asked(mine.authority, {key: {key} for key in keys(mine)[VOTERS:DEVICES]}).copied_to(folder / "a")
        self.sheet = dict(zip(first.units, ZONES))
        assert self.load(first)
        for device, zone in self.sheet.items():
            first.move(device, self.fresh(zone))
        self.sides = [first, first.copied_to(folder / "b")]
        self.backup = first.copied_to(folder / "backup")

    def fresh(self, zone: str) -> Move:
        self.serial += 1
        return self.serial, zone

    def signs(self, side: Asked, *words: object) -> bool:
        """False if the command refuses, or says that nothing changes."""
        before = (side.path / "roster").read_bytes()
        done = command("--device", self.folder / "laptop", "roster", *words, "--mine", side.path)
        self.steps.append(f"{side.path.name}: {' '.join(str(word)[-12:] for word in words)} -> {done.returncode}")
        require(done.returncode == 0 or (done.returncode in (1, 2) and (side.path / "roster").read_bytes() == before),
                f"a refusal has changed the roster: {self.steps} {done.stderr}")
        self.done[f"{words[0]}{' refused' if done.returncode else ''}"] += 1
        return (side.path / "roster").read_bytes() != before

    def load(self, side: Asked) -> bool:
        (self.folder / "list.csv").write_text("key,zones\n" + "".join(f"{a},{b}\n" for a, b in self.sheet.items()))
        return self.signs(side, "enrol", "--csv", self.folder / "list.csv")

    def new_key(self) -> str:
        return str(ask("--device", self.folder / f"unit{self.fresh('')[0]}", "roster", "keygen")["key"])

    def step(self) -> None:
        self.random.shuffle(self.sides)
        side, other = self.sides
        device = self.random.choice([each for each in side.units if each not in side.gone] or list(side.units))
        unit = self.random.choice(sorted(side.units[device]) or [device])
        what = self.random.choice(["move"] * 4 + ["load"] * 3 + ["merge"] * 4 + ["replace", "enrol"] * 2
                                  + ["revoke", "retire", "backup", "restore"])
        if what == "move" and self.signs(side, "move", unit, zone := self.random.choice(ZONES)):
            side.move(device, self.fresh(zone))
        elif what == "load":
            self.load(side)
        elif what == "enrol" and self.signs(side, "enrol", key := self.new_key(), "--name", f"new-{self.serial}"):
            side.units[key] = {key}
        elif what == "replace" and self.signs(side, "admit", key := self.new_key(), "--replaces", unit):
            side.ended |= side.units[device]
            side.units[device] = {key}
        elif what in ("revoke", "retire") and self.signs(side, what, unit, *["--for-good"] * (what == "retire")):
            side.gone.add(device)
        elif what == "merge":
            self.merge(side, other)
        elif what == "backup":
            self.backup = side.copied_to(self.folder / "backup")
        elif what == "restore":
            self.sides[0] = self.backup.copied_to(side.path)
        self.check(self.sides[0])

    def merge(self, side: Asked, other: Asked) -> None:
        alive = [f"--alive=post-{each}" for each in range(VOTERS)]
        self.signs(side, "merge", other.path / "roster", *alive)
        require(not self.done["merge refused"], f"a fork cannot be merged: {self.steps}")
        side.take_in(other)

    def check(self, side: Asked) -> None:
        live = zones_of_live_keys(side.path / "roster")
        for device, units in side.units.items():
            self.done["devices judged"] += 1
            running = units & set(live)
            require(not (side.ended | (units if device in side.gone else set())) & set(live),
                    f"an ended key is live again: {self.steps}")
            if device in side.gone:
                continue
            # A device has room for two keys, and forks may have given it more.
            require(len(running) >= min(len(units), 2), f"a live key has been ended unasked: {self.steps}")
            for key in running:
                lacking = {zone for _, zone in side.moves.get(device, ())} - set(live[key] or ZONES)
                require(not lacking, f"{key[-12:]} has been taken out of {lacking} unasked: {self.steps}")


def case(folder: Path) -> None:
    mine = Mine(folder, DEVICES, voters=range(VOTERS))
    done: Counter[str] = Counter()
    for seed in range(int(os.environ.get("SEEDS", 40))):
        history = History(mine, folder / f"history{seed}", seed, done)
        for _ in range(30):
            history.step()
    print(dict(done))
    assert min(done[each] for each in ("merge", "move", "admit", "revoke", "retire")) >= 20, done
