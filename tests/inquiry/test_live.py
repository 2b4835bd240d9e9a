"""What people type into running devices, followed to every page and command."""

import time
from pathlib import Path

from browser import Browser
from case import check_bundle, rows_of
from mine import MineTest, ask, text

LABELS = ["</script><img src=x onerror=alert(1)>", "=1+1", '"Gas", <b>&amp; {x} %s', "Überhau 坑道", "<!-- heading -->"]
PLACE = '@north "3", <i>bay</i>'


class Live(MineTest):
    def change_roster(self, *words: object) -> None:
        text("roster", *words, "--mine", self.mine.roster.parent)
        for device in self.mine.devices:
            text("roster", "install", self.mine.roster, "--device", device)

    def stamp(self, name: str, *words: object, device: int = 0) -> Path:
        record = self.folder / f"{name}.record"
        text("--device", self.mine.devices[device], "stamp", self.write(name), "--out", record, *words)
        return record

    def collect(self, name: str) -> Path:
        collector, archive = self.folder / f"{name}-collector", self.folder / f"{name}-archive"
        self.change_roster("enrol", ask("roster", "keygen", "--device", collector)["key"], "--role", "collector")
        text("collect", archive, *self.mine.devices, "--key", collector, "--roster", self.mine.roster)
        return archive

    def test_a_move_counts_from_when_it_was_entered_though_the_device_has_not_heard(self) -> None:
        self.change_roster("place", "post-3", "store")
        text("roster", "place", "post-3", "face", "--mine", self.mine.roster.parent)
        time.sleep(3)  # The mine's clock may be a second or two from this host's.
        record = self.stamp("unheard", device=3)
        found = ask("verify", record, "--roster", self.mine.roster)
        self.assertEqual(found["place"], "face (entered later, in place of store)")
        self.assertIn("may have been at either place", found["caution"])
        archive, bundle = self.collect("unheard"), self.folder / "unheard-bundle"
        text("bundle", archive, "--devices", "post-3", "--out", bundle)
        self.assertEqual(check_bundle(bundle), (0, "VERIFIED"))

    def test_a_stamp_that_a_note_dates_is_shown_where_its_device_was_then(self) -> None:
        moved_at, device = ask("--device", self.device, "now")["earliest_ns"], self.mine.devices[4]
        self.mine.stop(device)
        self.mine.start(device)
        capture = text("--device", device, "capture").strip()
        self.mine.settle()
        early = self.stamp("on arrival", "--at", capture, device=4)
        self.stamp("settled", device=4)
        self.assertIsNone(ask("verify", early, "--roster", self.mine.roster)["earliest_ns"])
        time.sleep(3)  # The mine's clock may be a second or two from this host's.
        self.change_roster("place", "post-4", "east face", "--since", int(moved_at) - 10**9)
        archive = self.collect("while-off")
        text("reconcile", archive)
        self.assertIn("east face", ask("verify", early, "--archive", archive)["place"])
        self.assertIn("east face", text("find", archive, self.folder / "on arrival"))

    def test_an_event_stays_where_its_device_was_when_it_happened(self) -> None:
        records = [self.stamp("unplaced", device=1)]
        for place in ("north bay", "workshop"):
            time.sleep(3)  # The mine's clock may be a second or two from this host's.
            self.change_roster("place", "post-1", place)
            records.append(self.stamp(place, device=1))
        archive, places = self.collect("moved"), ["north bay (entered later)", "north bay", "workshop"]
        self.assertEqual([ask("verify", record, "--archive", archive)["place"] for record in records], places)
        text("timeline", archive, "--devices", "post-1", "--csv", self.folder / "moved.csv")
        self.assertEqual([row["place"] for row in rows_of(self.folder / "moved.csv")], places)
        self.assertIn("at north bay,", text("find", archive, self.folder / "north bay"))
        text("bundle", archive, "--out", self.folder / "moved")
        self.assertEqual(check_bundle(self.folder / "moved"), (0, "VERIFIED"))

    def test_a_move_can_be_entered_afterwards_and_an_old_list_does_not_undo_it(self) -> None:
        key = ask("roster", "show", self.mine.roster)["devices"][0]["key"]
        sheet = self.folder / "devices.csv"
        sheet.write_text(f"key,name,place\n{key},post-0,portal\n")
        self.change_roster("enrol", "--csv", sheet)
        records = [self.stamp("before")]
        time.sleep(1)
        records.append(self.stamp("after"))
        earliest = ask("verify", records[1], "--roster", self.mine.roster)["earliest_ns"]
        time.sleep(3)  # The mine's clock may be a second or two from this host's.
        self.change_roster("place", "post-0", "face", "--since", earliest)
        self.assertIn("out of date", text("roster", "enrol", "--csv", sheet, "--mine", self.mine.roster.parent))
        self.assertEqual(ask("roster", "show", self.mine.roster)["devices"][0]["place"], "face")
        archive, bundle = self.collect("since"), self.folder / "since"
        found = [ask("verify", record, "--archive", archive) for record in records]
        self.assertEqual([each["place"] for each in found], ["portal", "face (entered later, in place of portal)"])
        text("bundle", archive, "--devices", "post-0", "--out", bundle)
        self.assertLessEqual({(each["id"], each["place"]) for each in found},
                             {(row["id"], row["place"]) for row in rows_of(bundle / "timeline.csv")})
        self.assertEqual(check_bundle(bundle), (0, "VERIFIED"))

    def test_an_order_is_the_issuers_word_unless_neighbours_held_the_earlier_stamp_in_time(self) -> None:
        alarm = self.stamp("alarm", "--label", "order")
        time.sleep(1)
        capture = text("--device", self.device, "capture").strip()
        time.sleep(1)
        shot = self.stamp("shot", "--label", "order", device=3)
        time.sleep(1)
        clear = self.stamp("clear", "--label", "order", "--at", capture)
        archive = self.collect("order")
        for source in (("--archive", archive), ("--roster", self.mine.roster)):
            found = [ask("compare", *pair, *source) for pair in ((alarm, shot), (clear, shot), (shot, clear))]
            self.assertEqual([(each["order"], each["order_witnessed"]) for each in found],
                             [("before", True), ("before", False), ("after", False)])
            self.assertIn("could have made it after the later event", text("compare", clear, shot, *source))
        text("timeline", archive, "--label", "order", "--csv", self.folder / "order.csv")
        self.assertEqual([(row["order_witnessed"], row["witnessed_before_row"], row["caution"])
                          for row in rows_of(self.folder / "order.csv")], [("", "2", ""), ("1", "", ""), ("0", "", "")])

    def test_every_command_shows_how_far_a_stamp_can_have_been_backdated(self) -> None:
        capture = text("--device", self.device, "capture").strip()
        prompt = self.stamp("prompt")
        time.sleep(6)
        late = self.stamp("late", "--at", capture, "--label", "Backdated")
        archive, page = self.collect("late"), self.folder / "late.html"
        for source in (("--archive", archive), ("--roster", self.mine.roster)):
            self.assertIn("neighbours first saw it up to", text("verify", late, *source))
            self.assertGreater(int(ask("compare", late, prompt, *source)["first"]["witnessed_within_ns"]), 6e9)
        text("timeline", archive, "--label", "backDATED", "--csv", self.folder / "late.csv", "--html", page)
        [row] = rows_of(self.folder / "late.csv")
        self.assertGreater(int(row["witnessed_within_ns"]), 6e9)
        self.assertGreaterEqual(int(row["witnesses"]), 2)
        browser = Browser()
        self.addCleanup(browser.close)
        browser.open(page.as_uri())
        self.assertRegex(browser.text(".weak"), r"witnesses; seen within [\d.]+ s")
        self.assertIn("rests partly on one device's word", browser.text("#first"))

    def test_a_name_that_is_another_devices_number_selects_both(self) -> None:
        key = ask("roster", "keygen", "--device", self.folder / "tagged")["key"]
        self.change_roster("enrol", key, "--name", "3", "--role", "vehicle")
        self.stamp("third", device=3)
        page = self.folder / "tagged.html"
        text("timeline", self.collect("tagged"), "--devices", "3", "--html", page)
        self.assertRegex(page.read_text(), r"only device 3 \(post-3\), device \d+ \(3\)")

    def test_labels_and_places_stay_text(self) -> None:
        self.change_roster("place", "post-2", PLACE)
        for number, label in enumerate(LABELS):
            self.stamp(f"label{number}", "--label", label, device=2)
        archive, bundle = self.collect("<u>&"), self.folder / "bundle"
        text("bundle", archive, "--devices", "post-2", "--out", bundle)
        self.assertEqual(check_bundle(bundle), (0, "VERIFIED"))
        self.assertEqual([(row["label"], row["place"]) for row in rows_of(bundle / "timeline.csv")],
                         [("'" * label.startswith("=") + label, "'" + PLACE) for label in LABELS])
        self.assertIn("Überhau", text("timeline", archive, "--label", "üBERHAU"))
        text("timeline", archive, "--html", self.folder / "whole.html")
        browser = Browser()
        self.addCleanup(browser.close)
        for page, shown in ((bundle / "timeline.html", [*LABELS, PLACE]), (self.folder / "whole.html", [archive.name])):
            browser.open(page.as_uri())
            self.assertEqual([each for each in shown if each not in browser.text("body")], [])
            self.assertEqual(browser.run("return document.querySelectorAll('img, u, small i').length"), 0)
        self.assertEqual(browser.errors(), [])
