"""What an operator and then an inquiry ask once the storm is over."""

import contextlib
import json
import random
import subprocess
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import meshtime
from clients import Clients, command
from plan import FALL
from rig import SOURCE, rows
from seen import Event, Fall, Issue, Printed, Seen
from sites import Site

SAMPLED_RECORDS = 12
SAMPLED_PAIRS = 25


def second_verifier(module: str, *words: object) -> "subprocess.CompletedProcess[str]":
    return subprocess.run(["/usr/bin/python3", "-B", "-m", module, *map(str, words)], cwd=SOURCE, capture_output=True,
                          text=True, check=False)


def tries_in(row: Printed) -> list[str]:
    return [row["id"], *row["other_tries"].split()]


class Aftermath:
    def __init__(self, site: Site, seen: Seen, folder: Path) -> None:
        self._site, self._seen, self._folder = site, seen, folder
        self._draw = random.Random(seen.plan.seed)
        self._whole = folder / "whole"

    def _must(self, *words: object) -> None:
        if (said := command(*words))["exit_code"]:
            self._seen.mishaps.append(f"`{words[0]}` said {said}")

    def _timeline(self, archive: Path) -> list[Printed]:
        table = self._folder / "timeline.csv"
        table.unlink(missing_ok=True)
        command("timeline", archive, "--csv", table)
        return list(rows(table)) if table.exists() else []

    def _ids(self, archive: Path) -> set[str]:
        return {each for row in self._timeline(archive) for each in tries_in(row)}

    def visit(self, clients: Clients) -> None:
        """Asks the running devices."""
        seen, site = self._seen, self._site
        seen.mishaps += [f"device {device} has ended by itself" for device in seen.plan.devices if not site.pid(device)]
        seen.last_answers = clients.answers_now()
        told = [command("--device", folder, "neighbours") for folder in site.devices]
        liars = [told[liar].get("device") for liar in seen.plan.liars]
        seen.flagging = [(device, flag) for device in seen.plan.sound for flag in told[device].get("flags", [])
                         if flag["device"] not in liars]

        def fetch(event: Event, issue: Issue) -> None:
            with contextlib.suppress(meshtime.Error):
                seen.fetched[issue.id] = clients.of[event.device].get(issue.id).record

        with ThreadPoolExecutor(64) as pool:  # Each may wait for a far holder's proof.
            list(pool.map(fetch, *zip(*seen.stamps())))

    def dig(self, at: int, photograph: Path) -> None:
        """Tries a fall at each end and junction, and one between. Each takes the vehicles too, as they may be there."""
        plan = self._seen.plan
        at_surface = {each for archive in photograph.glob("archive*") for each in self._ids(archive)}
        between = self._draw.randrange(1, plan.size - FALL) + FALL // 2
        for centre in {0, between, plan.fork, plan.main[-1], plan.fixed[-1]}:
            buried, left = [*plan.fall_at(centre), *plan.devices[plan.size:]], photograph / f"left{centre}"
            command("collect", left, *(photograph / str(device) for device in plan.devices if device not in buried),
                    *photograph.glob("archive*"), "--roster", self._site.roster)
            self._seen.falls.append(Fall(at, buried, self._ids(left), at_surface))

    def inquire(self, collected: Path) -> None:
        """Works on the stopped mine."""
        seen, archives = self._seen, sorted(set(self._site.archives.values()))
        seen.archived = [self._ids(archive) for archive in archives]
        self._must("collect", self._whole, *self._site.devices, *archives, *filter(Path.exists, [collected]),
                   "--roster", self._site.roster)
        self._must("reconcile", self._whole)
        self._must("seal", self._whole)
        seen.audit = command("audit", self._whole)
        seen.timeline = self._timeline(self._whole)
        self._verify_some()
        self._compare_some()
        self._bundle()

    def _verify_some(self) -> None:
        stamps = self._seen.stamps()
        for event, issue in self._draw.sample(stamps, min(len(stamps), SAMPLED_RECORDS)):
            given, content, exported = (self._folder / f"{issue.id}.{kind}" for kind in ("given", "event", "exported"))
            given.write_bytes(issue.record)
            content.write_bytes(event.content)
            if issue.receipts:
                Path(f"{given}.receipts").write_bytes(issue.receipts)
            words = (given, "--roster", self._site.roster, "--event", content)
            second = second_verifier("verifier", *words)
            self._seen.verified += [(issue.id, command("verify", *words)),
                                    (issue.id, {**json.loads(second.stdout or "{}"), "exit_code": second.returncode})]
            self._must("export", self._whole, issue.id, "--out", exported)
            self._seen.exported[issue.id] = exported.read_bytes() if exported.exists() else b""

    def _compare_some(self) -> None:
        """Half are the closest pairs of different devices, whose order is the hardest to tell."""
        events = sorted((event for event in self._seen.events if event.captured and event.issues),
                        key=lambda event: event.bracket())
        pairs = sorted((pair for pair in zip(events, events[1:]) if pair[0].device != pair[1].device),
                       key=lambda pair: pair[1].bracket()[1] - pair[0].bracket()[0])
        half = min(len(pairs), SAMPLED_PAIRS) // 2
        for one, other in pairs[:half] + self._draw.sample(pairs, half):
            ids = one.issues[0].id, other.issues[0].id
            self._seen.compared.append((*ids, command("compare", *ids, "--archive", self._whole)))

    def _bundle(self) -> None:
        times = sorted(issue.answer.interval[0] for _, issue in self._seen.stamps() if issue.answer.interval)
        if not times:
            return
        bundle, since = self._folder / "bundle", self._draw.choice(times)
        self._must("bundle", self._whole, "--from", since, "--to", since + 10**10, "--out", bundle)
        self._must("audit", bundle)
        if (second := second_verifier("verifier.bundle", bundle)).returncode:
            self._seen.mishaps.append(f"the second verifier said of the bundle: {second.stdout}{second.stderr}")
