"""The roster commands that need no running device, and rosters that version 0.1.0 made."""

import json
import shutil
import time
import unittest
from pathlib import Path
from typing import Any

from mine import SOURCE, FolderTest, ask, must, text

SAMPLES = Path(__file__).parent / "released"


class Commands(FolderTest):
    def setUp(self) -> None:
        self.home = self.folder / self.id()
        self.mine = ("--mine", self.home / "mine", "--device", self.home / "none")

    def roster(self, *words: object, code: int = 0) -> Any:
        return ask("roster", *words, *self.mine, code=code)

    def key(self, number: int) -> str:
        return str(ask("roster", "keygen", "--device", self.home / str(number))["key"])

    def draft(self, devices: int) -> None:
        self.roster("init")
        for number in range(devices):
            self.roster("enrol", self.key(number), "--name", f"gas-{number}")

    def test_a_revocation_is_dated_by_date_and_never_long_before_the_sealing(self) -> None:
        self.draft(7)
        self.roster("seal")
        early = self.roster("revoke", "gas-1", "--date", f"@{int(time.time()) - 86_400}", code=2)
        self.assertIn("before the roster was sealed", early["error"])
        later = time.time() + 400 * 86_400
        text("roster", "revoke", "gas-1", "--date", f"@{int(later)}", *self.mine)
        self.assertAlmostEqual(int(self.roster("show")["history"][-1]["effective_ns"]) / 1e9, later, delta=100)

    def test_presets_hold_for_the_worst_ordinary_hardware(self) -> None:
        for preset in (["wired"], ["radio", "--bit-rate", "250000", "--fixed-delay-us", "100"]):
            shutil.rmtree(self.home, ignore_errors=True)
            text("roster", "init", "--preset", *preset, *self.mine)
            rules = self.roster("show")["rules"]
            self.assertGreaterEqual(rules["shock_ppb"], 5_000)
            self.assertGreaterEqual(rules["offset_ppb"], 100_000)
            self.assertGreaterEqual(rules["wander_ppb_s"], 100)
            self.assertEqual((rules["calendar"], rules["calendar_tick_ns"]), ("none", "1000000000"))
        self.assertGreaterEqual(int(rules["tick_ns"]), 10**9 / 32_768)
        self.assertLessEqual(rules["max_frame_bytes"], 116)

    def test_init_warns_of_unrated_calendars_with_the_cure(self) -> None:
        self.assertRegex(text("roster", "init", *self.mine), "cannot restart by itself.*roster calendar battery")
        shutil.rmtree(self.home)
        self.assertNotIn("calendar", text("roster", "init", "--calendar", "battery", *self.mine).replace(self.id(), ""))

    def test_a_list_retires_devices_whole_or_not_at_all(self) -> None:
        self.draft(4)
        self.roster("seal")
        first = f"key,name,retired\n{self.key(0)},gas-0,yes\n"
        for row, cause in ((f"{self.key(1)},gas-1,yes", "quorum"), (f"{self.key(0)},gas-0,no", "not on line 3"),
                           (f"{self.key(4)},gas-1,", "already that of"), (f"{self.key(1)},gas-1,soon", "yes, no")):
            self.assertIn(cause, self.roster("enrol", "--csv", self.write("list.csv", first + row), "--alive=1",
                                             "--alive=0", "--alive=2", "--alive=3", code=2)["error"])
        self.assertEqual(self.roster("show")["version"], 1)
        sheet = self.write("list.csv", f"{first}{self.key(4)},gas-0,\n")
        self.assertRegex(text("roster", "enrol", "--csv", sheet, *self.mine), "Retired device 0.*\nEnrolled device 4")
        self.assertEqual(self.roster("enrol", "--csv", sheet)["version"], 3)

    def test_the_row_of_a_replaced_unit_does_not_retire_its_successor(self) -> None:
        self.draft(7)
        self.roster("seal")
        version = self.roster("admit", self.key(7), "--replaces", "gas-0")["version"]
        old = f"key,name,retired\n{self.key(0)},gas-0,yes\n"
        self.assertIn("newer key", self.roster("enrol", "--csv", self.write("list.csv", old), code=2)["error"])
        both = self.write("list.csv", f"{old}{self.key(7)},gas-0,\n")
        self.assertEqual(self.roster("enrol", "--csv", both)["version"], version)

    def test_a_name_is_the_same_however_its_accents_were_saved(self) -> None:
        self.draft(2)
        self.assertEqual(self.roster("rename", "gas-0", "Su\u0308d")["names"], ["S\u00fcd"])
        self.assertIn("already", self.roster("rename", "gas-1", "S\u00fcd", code=2)["error"])
        self.assertEqual(self.roster("park", "Su\u0308d")["devices"], [0])

    def test_parking_a_quorum_away_is_warned_of(self) -> None:
        self.draft(4)
        self.roster("seal")
        self.assertNotIn("quorum is", text("roster", "park", "gas-0", *self.mine))
        self.assertIn("quorum is 3", text("roster", "park", "gas-1", *self.mine))

    def test_an_old_list_does_not_make_a_gateway_again(self) -> None:
        self.draft(4)
        self.roster("seal")
        sheet = self.write("gateways.csv", f"key,name,role\n{self.key(0)},gas-0,gateway\n")
        self.roster("enrol", "--csv", sheet)
        self.roster("gateway", "gas-0", "--off")
        self.assertIn("out of date", text("roster", "enrol", "--csv", sheet, *self.mine))
        self.assertEqual(self.roster("show")["devices"][0]["role"], "fixed")

    def test_settings_that_cannot_work_are_refused(self) -> None:
        radio = ("init", "--preset", "radio", "--tick-ns", 63, "--fixed-delay-us", 744, "--bit-rate")
        refused = self.roster(*radio, 250_000, "--max-frame-bytes", 102, "--frames-per-s", 0.1, code=2)
        self.assertIn("--frames-per-s", refused["error"])
        self.assertIn("too slow", self.roster(*radio, 10_000, code=2)["error"])
        self.assertFalse(self.home.exists())
        self.roster(*radio, 250_000, "--frames-per-s", 0.5)

    def test_a_roster_is_sealed_only_at_a_believable_date(self) -> None:
        self.draft(1)
        self.assertIn("long past", self.roster("seal", "--date", "1970-01-02T00:00:00Z", code=2)["error"])
        self.assertIn("ahead", self.roster("seal", "--date", "2106-02-07T00:00:00Z", code=2)["error"])
        text("roster", "seal", *self.mine)
        self.assertAlmostEqual(int(self.roster("show")["sealed_ns"]) / 1e9, time.time(), delta=3600)
        early = self.roster("new-era", "--alive", "gas-0", "--date", "2020-01-01T00:00:00Z", code=2)
        self.assertIn("--date is wrong", early["error"])

    def test_seats_go_only_to_devices_that_are_switched_on(self) -> None:
        self.draft(8)
        text("roster", "seal", "--alive", "gas-1", "--alive", "gas-2", *self.mine)
        self.assertEqual(sorted(self.roster("show")["voters"]), [1, 2])
        self.assertIn("--alive", self.roster("reseat", code=2)["error"])
        self.assertIn("new-era", self.roster("reseat", "--alive", "gas-1", "--alive", "gas-5", code=1)["error"])
        self.assertIn("--new-era", self.roster("revoke", "gas-1", code=2)["error"])
        self.roster("revoke", "gas-1", "--new-era", "--alive", "gas-1", "--alive", "gas-5")
        shown = self.roster("show")
        self.assertEqual((shown["era"], shown["voters"], shown["reseat_due"]), (1, [5], False))

    def test_a_name_that_a_retired_device_had_too_revokes_neither(self) -> None:
        self.draft(7)
        self.roster("seal", *(f"--alive=gas-{number}" for number in range(4)))
        self.roster("retire", "gas-6", "--for-good")
        self.roster("enrol", self.key(10), "--name", "gas-6")
        self.assertIn("device 7, which is in service, or device 6", self.roster("revoke", "gas-6", code=2)["error"])
        self.assertEqual(self.roster("revoke", 6)["devices"], [6])
        self.assertEqual(self.roster("revoke", "gas-6")["devices"], [7])

    def test_the_owner_of_both_spares_can_merge_from_either_side(self) -> None:
        self.draft(4)
        self.roster("seal")
        old, new = self.home / "mine/spare.key", self.home / "new.key"
        near, far = (shutil.copytree(self.home / "mine", self.home / name) for name in ("near", "far"))
        text("roster", "spare", "--mine", far, "--spare", old, "--out", new)
        for folder, spare in ((near, old), (far, new), (near, old), (far, new)):
            (folder / "authority.key").unlink()
            text("roster", "recover", "--mine", folder, "--spare", spare)
        merge = "roster", "merge", "--alive=gas-0", "--trust-other-key", "--mine"
        rosters = [shutil.copy(folder / "roster", folder / "before") for folder in (near, far)]
        self.assertIn("--spare", text(*merge, near, rosters[1], code=2))
        self.assertNotIn("run 0.7", text(*merge, near, rosters[1], "--spare", old, "--spare", new))
        self.assertIn("run 0.7", text(*merge, far, rosters[0]))
        for folder in (near, far):
            self.assertIn("not this roster's spare", text("roster", "spare", "--mine", folder, "--spare", old,
                                                          "--out", folder / "next.key", code=2))
            second = "import sys; sys.path.insert(0, sys.argv[1]); from verifier.roster import read_roster; "
            must("/usr/bin/python3", "-B", "-c", second + "read_roster(open(sys.argv[2], 'rb').read())", SOURCE,
                 folder / "roster")

    def test_retiring_old_keys_one_by_one_cannot_lose_the_quorum(self) -> None:
        self.draft(4)
        self.roster("seal")
        for number in range(4):
            self.roster("rotate", number, self.key(10 + number))
        self.assertIn("leave 2 voters", self.roster("retire", 0, 1, code=2)["error"])
        self.assertIn("leaves 3 voters", text("roster", "retire", 0, *self.mine))
        for command in ("retire", "revoke"):
            self.assertIn("--alive", self.roster(command, 1, code=2)["error"])
        self.roster("retire", 1, 2, 3, "--alive", 0, "--alive", 1, "--alive", 2)

    def test_places_and_gateways_before_and_after_sealing(self) -> None:
        self.draft(4)
        self.roster("place", "gas-0", "portal")
        self.roster("seal")
        self.assertIn("device 1 (gas-1)", text("roster", "gateway", "gas-1", *self.mine))
        rows = f"Key;Name;Location;Role\n{self.key(2)};gas-2;east, 600 m;gateway\n{self.key(0)};gas-0\n"
        self.roster("enrol", "--csv", self.write("devices.csv", rows))
        self.assertIn("longer than 60", self.roster("place", "gas-3", "x" * 61, code=2)["error"])
        self.assertEqual([(device["place"], device["role"]) for device in self.roster("show")["devices"]],
                         [("portal", "fixed"), ("", "gateway"), ("east, 600 m", "gateway"), ("", "fixed")])

    def test_the_radios_channels_and_timing_are_kept(self) -> None:
        self.assertIn("channels", self.roster("init", "--channels", 0, code=2)["error"])
        self.roster("init", "--channels", 16, "--switch-us", 192, "--detect-us", 128, "--timed-frames",
                    "--tolerated-faults", 0)
        self.roster("enrol", self.key(0))
        self.roster("seal")
        rules = self.roster("show")["rules"]
        self.assertEqual([rules[key] for key in ("channels", "switch_ns", "detect_ns", "timed_frames")],
                         [16, "192000", "128000", True])

    def test_a_released_roster_says_the_same_and_takes_the_new_ratings(self) -> None:
        shutil.copytree(SAMPLES, self.home / "mine")
        (self.home / "mine/authority.key").chmod(0o600)
        said, shown = json.loads((SAMPLES / "shown.json").read_text()), self.roster("show")
        self.assertEqual(shown["rules"], said["rules"] | {
            "calendar": "none", "calendar_tick_ns": "1000000000",
            "channels": 1, "switch_ns": "0", "detect_ns": "0", "timed_frames": False})
        unsaid = {"place": "", "zones": [], "x": None, "y": None, "z": None, "parked": False}
        self.assertEqual(shown["devices"], [device | unsaid for device in said["devices"]])
        for field in said.keys() - {"rules", "devices"}:
            self.assertEqual(shown[field], said[field], field)
        self.roster("calendar", "battery", "--tick-ms", 4)
        self.assertEqual(self.roster("show")["rules"]["calendar_tick_ns"], "4000000")
        self.assertTrue((self.home / "mine/roster").read_bytes().startswith((SAMPLES / "roster").read_bytes()))


if __name__ == "__main__":
    unittest.main()
