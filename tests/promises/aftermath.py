"""What an operator and then an inquiry ask once the storm is over."""

import contextlib
import json
import random
import shutil
import subprocess
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import meshtime
from clients import Clients, command, ids_in, timeline
from host import edges_in
from plan import FALL
from rig import SOURCE, confirmed
from seen import Event, Fall, Issue, Seen, Stock, Trial
from sites import Site
from surface import MIRRORS, SHELF, run_for

SAMPLED_RECORDS = 12
SAMPLED_PAIRS = 25
SAMPLED_TRACES = 40
SPAN = 10**10


def second_verifier(module: str, *words: object) -> "subprocess.CompletedProcess[str]":
    return subprocess.run(["/usr/bin/python3", "-B", "-m", module, *map(str, words)], cwd=SOURCE, capture_output=True,
                          text=True, check=False)


class Aftermath:
    def __init__(self, site: Site, seen: Seen, folder: Path) -> None:
        self._site, self._seen, self._folder = site, seen, folder
        self._draw = random.Random(seen.plan.seed)
        self._whole = folder / "whole"

    def _must(self, *words: object) -> None:
        if (said := command(*words))["exit_code"]:
            # Every stopped mine has open tails, which would push the cause out of the report.
            said["missing"] = [each for each in said.get("missing", [])
                               if each["kind"] not in ("uncovered", "past head")]
            self._seen.mishaps.append(f"`{words[0]}` said {said}")

    def _try(self, kind: str, about: object, owed: object, given: object) -> None:
        self._seen.trials.append(Trial(kind, str(about), owed, given))

    def ids_in(self, place: Path) -> set[str]:
        """It is an archive, or a copy of a disk."""
        if (place / "segments").exists():
            return ids_in(place)
        archive = self._folder / "one disk"
        command("collect", archive, place, "--roster", self._site.roster)
        ids = ids_in(archive)
        shutil.rmtree(archive, ignore_errors=True)
        return ids

    def visit(self, clients: Clients) -> None:
        """Asks the running devices."""
        seen, site = self._seen, self._site
        seen.mishaps += [f"device {device} has ended by itself" for device in seen.plan.devices if not site.pid(device)]
        seen.last_answers = clients.answers_now()
        versions = {command("--device", site.devices[device], "status").get("roster_version")
                    for device in seen.plan.sound}
        self._try("rosters_differ", versions, 1, len(versions))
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
        archives = sorted(photograph.glob("archives/*"), reverse=True)
        if plan.relief:
            command("segments", "attach", photograph / "archives" / MIRRORS[1], photograph / SHELF)
        stock = Stock(at, {device: self.ids_in(photograph / str(device)) for device in plan.devices},
                      {archive.name: ids_in(archive) for archive in archives})
        self._seen.stocks.append(stock)
        at_surface = {each for ids in stock.archives.values() for each in ids}
        between = self._draw.randrange(1, plan.size - FALL) + FALL // 2
        for centre in {0, between, plan.fork, plan.main[-1], plan.fixed[-1]}:
            buried, left = [*plan.fall_at(centre), *plan.devices[plan.size:]], photograph / f"left{centre}"
            disks = [photograph / str(device) for device in plan.devices if device not in buried]
            disks = [each for each in disks if (each / "store.db").exists()]
            said = command("collect", left, *disks, *archives, "--roster", self._site.roster)
            assert left.exists(), said
            self._seen.falls.append(Fall(at, buried, ids_in(left), at_surface))

    def _collect(self, *sources: Path) -> None:
        """It may fail only by naming a store in which the storm has flipped a bit, as that can hit a page's header."""
        said = command("collect", self._whole, *sources, "--roster", self._site.roster)
        spoilt = tuple(f"{self._site.devices[fault.devices[0]]}{end}" for fault in self._seen.plan.faults
                       if fault.kind == "bad_bit" for end in ":/")
        named = [each.startswith(spoilt) and "store.db is damaged" in each for each in said.get("failed", [])]
        if said["exit_code"] and not (named and all(named) and said["set_aside"] + said["other_mines_logs"] == 0):
            self._seen.mishaps.append(f"`collect` said {said}")

    def inquire(self, collected: Path) -> None:
        """Works on the stopped mine."""
        seen, archives = self._seen, sorted(set(self._site.archives.values()))
        archives = [self._folder / name for name in MIRRORS if seen.plan.relief] + archives
        seen.archived = [ids_in(archive) for archive in archives]
        self._collect(*self._site.devices, *archives, *filter(Path.exists, [collected]))
        self._must("reconcile", self._whole)
        self._must("seal", self._whole)
        roots = [seal.name for seal in self._whole.glob("seals/*")]
        seen.audit = command("audit", self._whole)
        seen.timeline = timeline(self._whole)
        self._verify_some()
        self._compare_some()
        self._trace_some()
        self._bundle("bundle of all")
        self._ask_about_a_span()
        for root in roots[:1]:
            self._remove_a_segment(root)
            self._retire(root)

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
            if len(event.content) > 4:
                found = command("find", self._whole, content).get("stamps", [])
                self._try("not_found", event, [row["id"] for row in self._seen.timeline if row["label"] == event.label],
                          [stamp["id"] for stamp in found])
            altered, at = bytearray(issue.record), self._draw.randrange(len(issue.record))
            altered[at] ^= 1 << self._draw.randrange(8)
            given.write_bytes(altered)
            self._try("forgery_verified", f"byte {at} of {issue.id}", [False, False],
                      [not command("verify", *words)["exit_code"], not second_verifier("verifier", *words).returncode])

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

    def _trace_some(self) -> None:
        timed = [issue.id for _, issue in self._seen.stamps() if issue.answer.interval]
        for stamp_id in self._draw.sample(timed, min(len(timed), SAMPLED_TRACES)):
            self._seen.traced.append({"id": stamp_id, **command("trace", stamp_id, "--archive", self._whole)})

    def _remove_a_segment(self, root: str) -> None:
        robbed = Path(shutil.copytree(self._whole, self._folder / "robbed"))
        self._must("segments", "mend", robbed)
        largest = max(robbed.glob("segments/*.db"), key=lambda file: file.stat().st_size)
        for file in robbed.glob(f"segments/{largest.stem}.*"):
            file.unlink()
        self._try("removal_unseen", largest.name, 1, command("audit", robbed, "--root", root)["exit_code"])

    def _retire(self, root: str) -> None:
        """Retires all and brings it back. Each command is first killed a few times."""
        archive, shelf = Path(shutil.copytree(self._whole, self._folder / "retired")), self._folder / "last shelf"

        def with_kills(*words: object) -> None:
            for _ in range(4):
                run_for(self._draw.expovariate(20), "segments", *words)
            said = command("segments", *words)
            # A killed run may have attached all there was.
            if said["exit_code"] and "has no segment of that span" not in str(said):
                self._seen.mishaps.append(f"`segments {words[0]}` said {said}")

        with_kills("mend", archive)
        with_kills("retire", archive, confirmed(shelf), "--keep-days", 0)
        audit = command("audit", archive, "--root", root)
        self._try("retirement_unsaid", "the audit", (0, False), (audit["exit_code"], audit.get("sound")))
        self._try("retirement_unsaid", "the timeline", 1, run_for(600, "timeline", archive).exit_code)
        with_kills("attach", archive, shelf)
        audit = command("audit", archive, "--root", root)
        self._try("changed_by_retirement", "the audit", self._seen.audit.get("findings"), audit.get("findings"))
        self._try("changed_by_retirement", "the timeline", self._seen.timeline, timeline(archive))

    def _ask_about_a_span(self) -> None:
        times = sorted(issue.answer.interval[0] for _, issue in self._seen.stamps() if issue.answer.interval)
        if not times:
            return
        since = self._draw.choice(times)
        owed = {row["id"] for row in self._seen.timeline
                if (edges := edges_in(row, "")) and edges[0] <= since + SPAN and since <= edges[1]}
        listed = {row["id"] for row in timeline(self._whole, "--from", since, "--to", since + SPAN)}
        self._try("not_in_its_span", since, owed, owed & listed)
        self._bundle("bundle", "--from", since, "--to", since + SPAN)

    def _bundle(self, name: str, *span: object) -> None:
        bundle = self._folder / name
        self._must("bundle", self._whole, *span, "--out", bundle)
        self._must("audit", bundle)
        if (second := second_verifier("verifier.bundle", bundle)).returncode:
            self._seen.mishaps.append(f"the second verifier said of the {name}: {second.stdout}{second.stderr}")
