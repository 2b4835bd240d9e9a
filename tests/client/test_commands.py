"""Every device command, against five real daemons."""

import hashlib
import random
from pathlib import Path
from typing import Any

from mine import BUILD, LOOSE_US, HostMine, MineTest, ask, run, text

FIELDS = ["status", "time_ns", "earliest_ns", "latest_ns", "anchored", "group", "group_earliest_ns",
          "group_latest_ns", "true_earliest_ns", "true_latest_ns", "counter_ns", "boot"]


class CommandsTest(MineTest):
    def stamp(self, name: str, *more: object, code: int = 0) -> Any:
        out = self.folder / f"{name}.record"
        return ask("--device", self.device, "stamp", self.write(name), "--out", out, *more, code=code)

    def test_now_orders_devices_and_never_claims_utc_without_an_anchor(self) -> None:
        answers = [ask("now", "--device", device) for device in self.mine.devices * 2]
        for earlier, later in zip(answers, answers[1:]):
            self.assertLessEqual(int(earlier["earliest_ns"]), int(later["latest_ns"]))
        for answer in answers:
            self.assertTrue(int(answer["earliest_ns"]) <= int(answer["time_ns"]) <= int(answer["latest_ns"]))
            self.assertIsInstance(answer["time_ns"], str)
            self.assertEqual((answer["anchored"], answer["true_latest_ns"]), (False, None))
        self.assertIn("may differ from UTC", text("now", "--device", self.device))

    def test_wait_gates_on_the_bound(self) -> None:
        for command in ("wait", "wait --group"):
            wait = [*command.split(), "--device", str(self.device)]
            self.assertRegex(text(*wait, "--within-us", LOOSE_US), r"^GO: .*\n(.*\n)*Slew")
            self.assertRegex(text(*wait, "--within-us", 0.01, "--timeout-s", 0.1, code=1), "^NO GO: ")
            verdict = ask(*wait, "--within-us", LOOSE_US)
            self.assertLessEqual(int(verdict["half_width_ns"]), LOOSE_US * 1000)
            self.assertGreaterEqual(int(verdict["assured_ns"]), 10**9)

    def test_a_stamp_verifies_and_comes_back_the_same_from_its_copies(self) -> None:
        stamp = self.stamp("fall")
        record = Path(stamp["record"])
        self.assertGreaterEqual(stamp["copies"], 3)
        checked = ask("verify", record, "--roster", self.mine.roster, "--event", self.folder / "fall")
        self.assertEqual([checked[field] for field in [*FIELDS, "id"]], [stamp[field] for field in [*FIELDS, "id"]])
        self.assertEqual(checked["digest"], hashlib.sha256(b"fall").hexdigest())
        holders = 0
        for device in self.mine.devices:
            out = device.with_suffix(".copy")
            if run(BUILD / "bin/meshtime", "--device", device, "get", stamp["id"], "--out", out).returncode == 0:
                self.assertEqual(out.read_bytes(), record.read_bytes())
                holders += 1
        self.assertGreaterEqual(holders, stamp["copies"])
        text("--device", self.device, "get", "0-0123456789abcdef-0-0", "--out", self.folder / "none", code=1)
        self.assertFalse((self.folder / "none").exists())

    def test_neighbours_vouch_for_a_labelled_stamp_wherever_it_is_fetched(self) -> None:
        stamp = self.stamp("gas", "--label", "gas alarm, 3 \u00d7 limit")
        again = self.folder / "again.record"
        ask("--device", self.device, "get", stamp["id"], "--out", again)
        for record in (stamp["record"], again):
            checked = ask("verify", record, "--roster", self.mine.roster)
            self.assertEqual((checked["label"], checked["issuers_word"]), ("gas alarm, 3 \u00d7 limit", False))
            self.assertLessEqual(int(checked["neighbours"]["earliest_ns"]), int(checked["latest_ns"]))
        Path(f"{again}.receipts").unlink()
        self.assertIn("issuer's word", text("verify", again, "--roster", self.mine.roster))
        for label in ("two\nlines", "x" * 65):
            self.assertIn("label", self.stamp("bad", "--label", label, code=2)["error"])

    def test_verify_refuses_another_event_mine_or_authority(self) -> None:
        record = self.stamp("true")["record"]
        other = HostMine(self.folder / "other", 1)
        authority = ask("roster", "show", other.roster)["authority"]
        cases: list[list[object]] = [[self.mine.roster, "--event", self.write("false")], [other.roster],
                                     [self.mine.roster, "--authority", authority]]
        for words in cases:
            self.assertFalse(ask("verify", record, "--roster", *words, code=1)["verified"])
        text("verify", self.write("words"), "--roster", self.mine.roster, code=2)
        text("verify", record, "--roster", record, code=2)

    def test_verify_refuses_a_damaged_record(self) -> None:
        sound = Path(self.stamp("sound")["record"]).read_bytes()
        damaged = self.folder / "damaged"
        for place in random.Random(1).sample(range(8, len(sound)), 40):
            for content in (sound[:place] + bytes([sound[place] ^ 4]) + sound[place + 1:], sound[:place]):
                damaged.write_bytes(content)
                self.assertIn("NOT VERIFIED", text("verify", damaged, "--roster", self.mine.roster, code=1))

    def test_an_earlier_capture_is_what_is_stamped(self) -> None:
        moment = ask("capture", "--device", self.device)
        later = ask("now", "--device", self.device)
        stamp = self.stamp("trigger", "--at", moment["at"])
        self.assertEqual(stamp["counter_ns"], moment["counter_ns"])
        self.assertLess(int(stamp["time_ns"]), int(later["time_ns"]))
        self.stamp("future", "--at", f"{moment['boot']}:{2**63 - 1}", code=1)
        self.stamp("foreign", "--at", f"0123456789abcdef:{moment['counter_ns']}", code=1)

    def test_a_retry_key_gives_one_stamp_for_one_event(self) -> None:
        first, again = (self.stamp("once", "--retry-key", "shot 7") for _ in range(2))
        self.assertEqual((first["id"], first["time_ns"]), (again["id"], again["time_ns"]))
        self.assertNotEqual(self.stamp("twice", "--retry-key", "shot 7")["id"], first["id"])
        self.assertNotEqual(self.stamp("once")["id"], first["id"])

    def test_a_batch_reports_each_file(self) -> None:
        files = [self.write(f"sample {number} é") for number in range(3)]
        moment = ask("capture", "--device", self.device)["at"]
        moments = ["--at", moment, "--at", "0123456789abcdef:1", "--at", moment]
        batch = ask("--device", self.device, "stamp", *files, *moments, "--out-dir", self.folder, code=1)
        self.assertEqual(["error" in stamp for stamp in batch["stamps"]], [False, True, False])
        for file in files[::2]:
            text("verify", f"{file}.record", "--roster", self.mine.roster, "--event", file)

    def test_standard_input_and_an_empty_event(self) -> None:
        for content in ("CH4 1.2%\n", ""):
            text("--device", self.device, "stamp", "-", "--out", self.folder / "piped", stdin=content)
            text("verify", self.folder / "piped", "--roster", self.mine.roster, "--event", "-", stdin=content)

    def test_status_and_neighbours(self) -> None:
        status = ask("status", "--device", self.device)
        self.assertEqual((status["neighbours"], status["flagged"], status["too_thin"]), (4, [], False))
        half_width = (int(status["latest_ns"]) - int(status["earliest_ns"])) / 2
        self.assertAlmostEqual(sum(map(int, status["terms"].values())), half_width, delta=2)
        self.assertIn("Bound: link", text("status", "--device", self.device))
        listed = ask("neighbours", "--device", self.device)["neighbours"]
        self.assertEqual([neighbour["device"] for neighbour in listed], [1, 2, 3, 4])
        self.assertRegex(text("neighbours", "--device", self.device), r"\n[*+] post-3 ")

    def test_metrics(self) -> None:
        metrics = text("metrics", "--device", self.device)
        self.assertIn('meshtime_status{status="synchronized"} 1\n', metrics)
        self.assertGreater(ask("metrics", "--device", self.device)["meshtime_received_frames_total"], 0)
        self.check_with_promtool(metrics)
