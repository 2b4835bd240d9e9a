"""Bad usage and input, and a device whose daemon is not running."""

import os

from mine import FolderTest, ask, text


class UsageTest(FolderTest):
    def refused(self, cause: str, *words: object) -> None:
        with self.subTest(words):
            self.assertIn(cause, text("--device", self.folder, *words, code=2))
            self.assertIn(cause, ask(*words, "--device", self.folder, code=2)["error"])

    def test_bad_words(self) -> None:
        self.refused("--mine is required. The folder with the authority", "roster", "calendar", "battery")
        self.refused("name a command")
        self.refused("frobnicate", "frobnicate")
        self.refused("--loud", "now", "--loud")
        self.refused("FILE is required", "stamp")
        self.refused("give --roster", "verify", "record")
        for bad in ("0", "-1", "nan", "inf", "200us", "1,5", "1e99"):
            self.refused("--within-us must be a number", "wait", "--within-us", bad)
        self.refused("--timeout-s must be a number", "wait", "--timeout-s", "soon")

    def test_bad_files_are_refused_before_anything_is_stamped(self) -> None:
        event, out = self.write("event"), self.folder / "out"
        self.refused("No such file", "stamp", self.folder / "missing", "--out", out)
        self.refused("Is a directory", "stamp", self.folder, "--out", out)
        self.refused("No such file", "stamp", event, "--out", self.folder / "missing/out")
        self.refused("not a regular file", "stamp", event, "--out", self.folder)
        self.refused("--out-dir", "stamp", event)
        self.refused("--out-dir", "stamp", event, event, "--out", out)
        self.refused("another's record", "stamp", event, event, "--out-dir", self.folder)
        for bad in ("12", "xyz:1", "0123456789abcdef:", "0123456789abcdef:-1", "0123456789abcdef:" + "9" * 30):
            self.refused("BOOT:COUNTER_NS", "stamp", event, "--out", out, "--at", bad)
        self.refused("not the id of a stamp", "get", "seventeen", "--out", out)
        self.assertFalse(out.exists())

    def test_a_record_never_replaces_its_event_or_a_special_file(self) -> None:
        event = self.write("precious")
        (self.folder / "link").symlink_to(event)
        os.mkfifo(self.folder / "pipe")
        self.refused("would overwrite", "stamp", event, "--out", event)
        self.refused("would overwrite", "stamp", event, "--out", self.folder / "link")
        self.refused("not a regular file", "stamp", event, "--out", self.folder / "pipe")
        self.assertEqual(event.read_text(), "precious")

    def test_a_missing_folder_is_bad_input(self) -> None:
        for words in (["now"], ["status"], ["wait", "--timeout-s", "0.05"]):
            self.assertIn("no device folder", text(*words, "--device", self.folder / "missing", code=2))

    def test_no_daemon_is_a_no(self) -> None:
        answer = ask("now", "--device", self.folder, code=1)
        self.assertEqual((answer.pop("status"), answer.pop("anchored")), ("unsynchronized", False))
        self.assertIn("not running", answer.pop("reason"))
        self.assertEqual(set(answer.values()), {None})
        self.assertIn("NO GO", text("wait", "--timeout-s", "0", "--device", self.folder, code=1))
        stamp = ["stamp", str(self.write("event")), "--out", str(self.folder / "out")]
        for words in (["status"], ["neighbours"], ["metrics"], ["capture"], stamp):
            self.assertIn("no daemon", ask(*words, "--device", self.folder, code=1)["error"])
