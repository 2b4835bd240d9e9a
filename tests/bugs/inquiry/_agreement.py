"""Every command, format, bundle and verifier says the same of each event of a drawn history, and that is true."""

import json
import os
from collections import Counter
from pathlib import Path
from typing import Any

import meshtime
from _drawn_history import Happening, History
from rig import SOURCE, confirmed, require, rows, run, text
from rig.hosts import command, events, say
from rig.inquiry import second_verifier, timeline

Row = dict[str, str]
EDGES = [f"{scale}{edge}_ns" for scale in ("", "group_", "true_") for edge in ("earliest", "latest")]
OWN_COLUMNS = ("id", "name", "place", "time", "utc", "in_doubt", "caution", "other_tries", "reconciled", *EDGES)
SECOND = 10**9


def said(*words: object) -> tuple[Any, int]:
    done = command("--json", *words)
    require(done.returncode in (0, 1), f"{words} exits {done.returncode}: {done.stderr}")
    return json.loads(done.stdout), done.returncode


def own(row: Row) -> Row:
    return {column: row[column] for column in OWN_COLUMNS}


class Inquiry:
    def __init__(self, history: History) -> None:
        self.history, self.archive, self.folder = history, history.archive, history.archive.parent
        self.judged: Counter[str] = Counter()
        self.rows: dict[str, Row] = {}

    def hold(self, what: str, holds: object, *about: object) -> None:
        self.judged[what] += 1
        require(holds, f"{what}: {about}")

    def tries(self, each: Happening) -> list[str]:
        """Those that survive, earliest first."""
        row = self.rows[each.label]
        return [name for name in each.tries if name == row["id"] or name in row["other_tries"].split()]

    def truth(self, each: Happening) -> tuple[int, int]:
        return each.tries[self.tries(each)[0]]

    def check_timeline(self) -> None:
        listed = timeline(self.archive)[0]
        self.rows = {row["label"]: row for row in listed}
        self.hold("one row for each event", sorted(row["label"] for row in listed)
                  == sorted(each.label for each in self.history.happenings), listed)
        for each in self.history.happenings:
            row, (earliest, latest) = self.rows[each.label], self.truth(each)
            self.hold("the name of its time", each.name in row["name"], each, row)
            if row["in_doubt"] == "1":
                self.hold("doubt has a cause", each.device == self.history.revoked or "may have come first"
                          in row["caution"], each, row)
            elif row["true_earliest_ns"]:
                self.hold("true time",
                          int(row["true_earliest_ns"]) <= latest and earliest <= int(row["true_latest_ns"]),
                          each, row)

    def check_one(self, each: Happening) -> None:
        row, file = self.rows[each.label], self.folder / "event"
        doubt, within = int(row["in_doubt"]), ("--archive", self.archive)
        file.write_text(each.label)
        for words in (("verify", row["id"], *within), ("explain", row["id"], *within),
                      ("export", self.archive, row["id"],
                       "--out", self.folder / f"{sum(self.judged.values())}.record")):
            answer, code = said(*words)
            self.hold(f"{words[0]}'s verdict", code == doubt == answer["in_doubt"] == command(*words).returncode,
                      answer, row)
        found = said("find", self.archive, file)[0]["stamps"]
        self.hold("find", [(stamp["id"], stamp["in_doubt"], *(stamp[edge] or "" for edge in EDGES)) for stamp in found]
                  == [(row["id"], doubt, *(row[edge] for edge in EDGES))], found, row)

    def check_pair(self, first: Happening, second: Happening) -> None:
        """Whichever tries are named."""
        random = self.history.random
        ids = [random.choice(self.tries(each)) for each in (first, second)]
        answer = said("compare", *ids, "--archive", self.archive)[0]
        python = meshtime.compare(ids[0], ids[1], archive=self.archive)
        self.hold("Python", (python.order, str(python.gap_least_ns), python.in_doubt)
                  == (answer["order"], str(answer["gap_least_ns"]), answer["in_doubt"]), python, answer)
        for side, each in (("first", first), ("second", second)):
            row = self.rows[each.label]
            self.hold("compare's event", [answer[side][key] or "" for key in ("id", "name", "caution", *EDGES)]
                      == [row[key] for key in ("id", "name", "caution", *EDGES)], answer, row)
        row = self.rows[second.label]
        gaps = [f"{gap}_{edge}_ns" for gap in ("gap", "with_trails") for edge in ("least", "most")]
        if int(row["row"]) == int(self.rows[first.label]["row"]) + 1:
            self.hold("compare's gap", all((answer.get(key) or "") == row.get(key, "") for key in gaps), answer, row)
        least, most = (self.truth(second)[edge] - self.truth(first)[1 - edge] for edge in (0, 1))
        for low, high in (gaps[:2], gaps[2:]):
            if answer.get(low):
                self.hold("true gap", int(answer[low]) <= most and least <= int(answer[high]), first, second, answer)

    def check_selections(self, each: Happening) -> None:
        row, (earliest, latest) = self.rows[each.label], self.truth(each)
        choices: list[tuple[object, ...]] = [("--devices", each.name)]
        if row["true_earliest_ns"] and row["in_doubt"] == "0":
            choices += [("--from", earliest - SECOND, "--to", latest + SECOND),
                        *(("--around", name) for name in self.tries(each))]
        for choice in choices:
            self.hold("a selection keeps it", own(row) in map(own, timeline(self.archive, *choice)[0]), choice, row)
        if len(self.tries(each)) > 1 or self.history.random.random() < 0.2:
            self.check_bundle(self.history.random.choice(choices), row)

    def check_bundle(self, choice: tuple[object, ...], row: Row) -> None:
        bundle = self.folder / f"bundle{sum(self.judged.values())}"
        said("bundle", self.archive, *choice, "--out", bundle)
        listed = rows(bundle / "timeline.csv")
        self.hold("a bundle keeps it", row["id"] in [each["id"] for each in listed], choice, row)
        for each in listed:
            self.hold("a bundle's row", own(each) == own(self.rows[each["label"]]), each, self.rows[each["label"]])
        audit, code = said("audit", bundle)
        verdict = second_verifier(bundle)
        self.hold("both verifiers", code == 0 and verdict in ("VERIFIED",), choice, verdict, audit)

    def check_second_verifier(self) -> None:
        done = run("env", "-C", SOURCE, "/usr/bin/python3", "-B", "-m", "verifier", self.archive,
                   "--roster", self.archive / "roster")
        second = {each["id"]: each for each in map(json.loads, done.stdout.splitlines())}
        for row in self.rows.values():
            self.hold("the second verifier's verdict", second[row["id"]]["verified"] == (row["in_doubt"] == "0"),
                      second[row["id"]], row)

    def check_stream(self) -> None:
        lines = events(self.archive)
        self.hold("the stream has each once", sorted(line["label"] for line in lines) == sorted(self.rows), lines)

    def check_retiring(self) -> None:
        whole, shelf = timeline(self.archive)[0], self.folder / "shelf"
        text("segments", "retire", self.archive, confirmed(shelf), "--keep-days", 0)
        left, done = timeline(self.archive)
        self.hold("retiring is said", left == whole or done.returncode == 1 and "retired" in done.stderr, done.stderr)
        text("segments", "attach", self.archive, shelf)
        self.hold("attaching restores", timeline(self.archive)[0] == whole)

    def check_all(self) -> None:
        self.check_timeline()
        listed = sorted(self.history.happenings, key=lambda each: int(self.rows[each.label]["row"]))
        for above, each in zip([listed[-1], *listed], listed):
            self.check_one(each)
            self.check_pair(above, each)
            self.check_selections(each)
        self.check_stream()
        self.check_second_verifier()


def judge(folder: Path, seed: int) -> None:
    """MESHTIME_SEED tries another."""
    history = History(folder, int(os.environ.get("MESHTIME_SEED", seed)))
    history.play()
    inquiry = Inquiry(history)
    inquiry.check_all()
    for step in ("reconcile", "seal"):
        text(step, history.archive)
    inquiry.check_all()
    inquiry.check_retiring()
    say(dict(inquiry.judged))
    assert all(inquiry.judged[what] for what in ("true time", "true gap", "compare's gap", "both verifiers"))
