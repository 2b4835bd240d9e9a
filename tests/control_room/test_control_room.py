"""The real command, HTTP server and page, in front of a stand-in for the daemon of a large mine's gateway."""

import base64
import contextlib
import itertools
import json
import os
import re
import signal
import socket
import subprocess
import time
import urllib.request
from pathlib import Path

from browser import Browser
from mine import BUILD, FolderTest, ask, free_ports, text, until

STRETCH = "a stretch of 250 devices is cut off beyond post-3848, post-3849"
SELECT = "getSelection().selectAllChildren(document.querySelector(arguments[0])); return getSelection().toString()"
# The colour that the map has at a device.
COLOUR_AT = """const [x, y] = map.spots[arguments[0]].map((at) => at * map.canvas.width / map.size[0]);
return [...map.pen.getImageData(x, y, 1, 1).data].slice(0, 3)"""
# How many devices words have painted over.
COVERED = """const errors = () => {
  map.draw();
  const [{width, height}, ratio] = [map.canvas, map.canvas.width / map.size[0]];
  const {data} = map.pen.getImageData(0, 0, width, height);
  return map.looks.flatMap(([{colour}, members]) => members.filter((each) => map.seen(each.device)).map((each) => {
    const [x, y] = map.spots[each.device].map((at) => Math.floor(at * ratio));
    const own = colour.match(/\\w\\w/g).map((part) => parseInt(part, 16));
    return Math.max(...own.map((part, which) => Math.abs(part - data[4 * (y * width + x) + which])));
  }));
};
map.label = () => {};
const bare = errors();
delete map.label;
return errors().filter((error, at) => error > bare[at] + 60).length"""
RED, GREEN, BLUE, GREY = [194, 43, 43], [108, 196, 161], [37, 99, 235], [91, 98, 112]
# The page gets `change` applied to each report from now on.
REWRITE = """window.realFetch ??= fetch; const change = (mine) => { %s };
window.fetch = async (...asked) => { const mine = await (await realFetch(...asked)).json();
                                     if (asked[0] === 'mine.json') change(mine);
                                     return new Response(JSON.stringify(mine)); };"""


class GatewayTest(FolderTest):
    shape: tuple[str, ...] = ()

    @classmethod
    def setUpClass(cls) -> None:
        super().setUpClass()
        daemon = cls.enterClassContext(subprocess.Popen([BUILD / "bin/troubled-gateway", cls.folder, *cls.shape]))
        cls.addClassCleanup(daemon.kill)
        until((cls.folder / "socket").exists, "the socket")

    def serve(self) -> None:
        self.port = free_ports(1)[0]
        ours, theirs = socket.socketpair()
        self.enterContext(ours)
        self.enterContext(theirs)
        self.server = self.enterContext(subprocess.Popen(
            [f"{BUILD}/bin/meshtime-http", str(self.folder), f"127.0.0.1:{self.port}", "200000"],
            stdin=theirs.fileno()))
        self.addCleanup(self.server.kill)
        self.assertEqual(ours.recv(99), b"\n")


class CommandTest(GatewayTest):
    def test_a_stretch_is_one_row_and_every_row_says_what_to_do(self) -> None:
        said = text("--device", self.folder, "mine", code=1)
        self.assertRegex(said, r"^Not healthy\. 500 of 4100 devices need attention")
        self.assertIn("unknown for the 300 not reporting", said)
        findings = ask("--device", self.folder, "mine", code=1)["findings"]
        self.assertEqual([each["kind"] for each in findings], ["cut_off", *["silent"] * 50, "wide", "too_thin"])
        self.assertIn(STRETCH, findings[0]["what"])
        self.assertIn("dead, as its neighbours still report", findings[1]["what"])
        self.assertEqual(text("--device", self.folder, "mine", "--attention", code=1).count("To do: "), 53)

    def test_weak_spots_are_unknown_without_a_survey(self) -> None:
        self.assertIn("has no survey", text("--device", self.folder, "mine", "--weak-spots", code=1))

    def test_go_or_no_go_for_names_or_a_place(self) -> None:
        mine = ["--device", self.folder, "mine"]
        self.assertRegex(text(*mine, "post-1", "post-2"), r"^GO for 2 devices.* oldest news is \d+ s old")
        self.assertRegex(text(*mine, "post-1", "post-20", code=1), r"(?s)^NO GO.*post-20 .*NO GO: it is silent")
        self.assertIn("GO for 101 devices", text(*mine, "--place", "level 25", "post-1"))
        self.assertEqual(len(ask(*mine, "--place", "level 3", code=1)["devices"]), 100)
        self.assertIn("up to 480 us", text(*mine, "--place", "Level 30", code=1))
        self.assertTrue(ask(*mine, "--place", "Level 30", "--group")["go"])
        self.assertIn("no device 'post-x'", text(*mine, "post-1", "post-x", code=2))
        self.assertIn("in the zone", text(*mine, "--place", "level 99", code=2))


class ServerTest(GatewayTest):
    def connect(self, request: bytes) -> socket.socket:
        client = self.enterContext(socket.socket())
        client.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 4096)
        client.connect(("127.0.0.1", self.port))
        client.sendall(request)
        return client

    def check_that_it_serves_in_little_memory(self) -> None:
        opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
        with opener.open(f"http://127.0.0.1:{self.port}/mine.json", timeout=25) as reply:
            self.assertEqual(len(json.load(reply)["devices"]), 4100)
        peak_kib = re.findall(r"VmHWM:\s+(\d+)", Path(f"/proc/{self.server.pid}/status").read_text())[0]
        self.assertLess(int(peak_kib), 120_000)

    def test_endless_headers_are_refused(self) -> None:
        self.serve()
        client = self.connect(b"GET / HTTP/1.1\r\n")
        with contextlib.suppress(OSError):
            for _ in range(200):
                client.sendall(b"X: %s\r\n" % (b"y" * 995) * 1000)
        self.check_that_it_serves_in_little_memory()
        self.assertIn(b" 431 ", client.recv(99))

    def test_clients_that_are_slow_to_ask_or_to_read_hold_up_nobody(self) -> None:
        self.serve()
        for _ in range(300):
            self.connect(b"GET / HTTP/1.1\r\nHost: loc")
        for _ in range(30):
            self.connect(b"GET / HTTP/1.1\r\nHost: localhost\r\nRange: bytes=" + b"0-," * 200 + b"0-\r\n\r\n")
        self.check_that_it_serves_in_little_memory()


class BrowserTest(GatewayTest):
    def open(self, width: int, height: int = 900) -> Browser:
        self.serve()
        page = self.enterContext(contextlib.closing(Browser()))
        page.call("/goog/cdp/execute", {"cmd": "Emulation.setDeviceMetricsOverride", "params": {
            "width": width, "height": height, "deviceScaleFactor": 1, "mobile": width < 600}})
        page.open(f"http://127.0.0.1:{self.port}/")
        page.wait_for("#link", "^Live")
        self.photograph(page, str(width))
        return page

    def photograph(self, page: Browser, name: str) -> None:
        if pictures := os.environ.get("MESHTIME_PICTURES"):
            page.photograph(Path(pictures, f"{type(self).__name__}-{name}.png"))

    def print(self, page: Browser) -> str:
        if pictures := os.environ.get("MESHTIME_PICTURES"):
            Path(pictures, f"{type(self).__name__}.pdf").write_bytes(base64.b64decode(page.call("/print", {})))
        page.call("/goog/cdp/execute", {"cmd": "Emulation.setEmulatedMedia", "params": {"media": "print"}})
        return str(page.run("dispatchEvent(new Event('beforeprint')); return document.body.innerText"))

    def check_that_it_fits(self, page: Browser, width: int) -> None:
        self.assertEqual(page.run("return [document.documentElement, ...document.querySelectorAll('section')].filter("
                                  f"(each) => each.scrollWidth > Math.min(each.clientWidth, {width})).length"), 0)


class WeakSpotsTest(BrowserTest):
    shape = ("surveyed",)

    def test_the_command_and_the_page_name_the_same_places(self) -> None:
        said = text("--device", self.folder, "mine", "--weak-spots")
        self.assertRegex(said, r"^Weak spots.* predictions\.\n +1\. A fall between .*all 90 devices would go into")
        rows = ask("--device", self.folder, "mine", "--weak-spots")["weak_spots"]
        self.assertEqual({each["kind"] for each in rows}, {"fall", "gateway", "thin"})
        self.assertEqual([len(each["lose_archive"]) for each in rows if each["kind"] == "gateway"], [90])
        page = self.open(1280)
        page.wait_for("#weak-spots", r"1\. A fall between post-\d+ \(<b>decline")
        for each in rows:
            self.assertIn(f"{each['title']}: {each['what']}. To do: {each['remedy']}.", page.text("#weak-spots"))
        violet = """const {data} = map.pen.getImageData(0, 0, map.canvas.width, map.canvas.height);
        return data.filter((red, i) => i % 4 === 0 && red === 109 && data[i + 2] === 217).length"""
        self.assertGreater(page.run(violet), 500)
        page.click("#weak-spots button")
        self.assertEqual(page.run("return map.chosenSpot.lose_quorum.length"), 90)
        self.photograph(page, "chosen")
        self.check_that_it_fits(page, 1280)
        page.run("showWeakSpots({weak_spots: Array.from({length: 9}, () => ({...map.chosenSpot, kind: 'fall'})), "
                 "left_out: 0, notes: []}, map)")
        self.assertRegex(self.print(page), r"9\. A fall")
        self.assertEqual(page.errors(), [])


class PageTest(BrowserTest):
    def test_a_page_that_is_opened_with_no_daemon_claims_nothing(self) -> None:
        page = self.open(1280)
        (self.folder / "socket").rename(self.folder / "away")
        self.addCleanup((self.folder / "away").rename, self.folder / "socket")
        page.open(f"http://127.0.0.1:{self.port}/")
        page.wait_for("#link", "^Not live")
        self.assertRegex(page.text("#alarm-count"), "^Alarms in the last day: unknown")
        self.assertNotRegex(page.text("body"), "none|0 of 0|how things stood")

    def test_it_leads_with_the_worst_and_finds_the_rest(self) -> None:
        page = self.open(1280)
        self.assertRegex(page.text("#verdict"), r"^Not healthy\. 500 of 4100")
        self.assertRegex(page.text("#findings p"), rf"^post-3850.*\(<b>Level 38.*{STRETCH} To do: ")
        self.assertEqual(page.text("#more-findings"), "Show more: 43 follow")
        page.click("#more-findings")
        self.assertEqual(page.text("#more-findings"), "Show more: 3 follow")
        page.type("#find", "post-4000")
        self.assertIn(STRETCH, page.text("#findings"))
        self.assertRegex(page.text("#devices"), r"roster post-4000 <b>Level 40, 0 m silent, cut off .* unknown [^p]*$")
        self.assertEqual(page.errors(), [])

    def test_text_stays_selected_while_it_updates_and_a_lost_server_is_unknown(self) -> None:
        page = self.open(1280)
        for selector in ("#findings b", "#devices td", "#verdict", "#cards b"):
            selected, before = page.run(SELECT, selector), page.text("#devices")
            until(lambda: page.text("#devices") != before, "an update")
            self.assertEqual((bool(selected), page.run("return getSelection().toString()")), (True, selected))
        self.server.kill()
        page.wait_for("#verdict", r"^Unknown\.")

    def test_it_finds_devices_by_its_own_words_and_names_them_all(self) -> None:
        page = self.open(1280)
        for words, first, more in (("Cut off", "post-3850", "150"), ("dead", "post-20", ""),
                                   ("wide bound", "post-3000", ""), ("beside one liar", "post-2000", ""),
                                   ("level 7/west", "post-780", "")):
            page.type("#find", words)
            hidden = page.run("return document.querySelector('#more-devices').hidden")
            self.assertEqual((page.text("#devices td"), "" if hidden else page.text("#more-devices").split()[2]),
                             (first, more), words)
        page.type("#find", "cut off")
        page.click("#findings button")
        self.assertEqual(page.text("#findings .names").count("post-"), 244)

    def test_a_search_says_what_it_hides_and_a_print_hides_nothing(self) -> None:
        page = self.open(1280)
        page.type("#find", "post-1234")
        self.assertRegex(page.text("#attention"), "The search hides 53 findings")
        self.photograph(page, "search")
        page.click("#unfound")
        self.assertIn(STRETCH, page.text("#attention"))
        page.type("#find", "post-1234")
        printed = self.print(page)
        self.assertEqual(printed.count("To do: "), 53)
        self.assertRegex(printed, "Also at: [^\n]*<b>Level 39, 0 m")

    def test_a_print_has_its_date_every_finding_and_every_column(self) -> None:
        page = self.open(718)  # A4, less its margins.
        page.run(REWRITE % "mine.devices.forEach((each) => each.flagged_by = [each.name = 'pump_station_'.repeat(2)])")
        page.wait_for("#devices td", "pump_station")
        printed = self.print(page)
        self.assertRegex(printed, r"As of \d{4}-\d\d-\d\d \d\d:\d\d")
        self.assertEqual(printed.count("To do: "), 53)
        self.assertIn("And 3,600 with no known problem", printed)
        self.assertLessEqual(page.run("return document.querySelector('#devices table').offsetWidth"), 718 - 30)

    def test_a_bound_near_the_limit_does_not_make_the_banner_flash(self) -> None:
        page = self.open(1280)
        page.run(REWRITE % "mine.findings = mine.findings.filter(({kind}) => kind === 'wide'); mine.summary = 'Wide.'")
        page.wait_for("#verdict", "Wide")
        page.run(REWRITE % "Object.assign(mine, {findings: [], healthy: true, verdict: 'Healthy', summary: 'Well.'})")
        until(lambda: page.run("return !document.querySelector('#settling').hidden"), "a healthy report")
        self.assertEqual(page.text("#verdict"), "Not healthy. Wide.")
        page.run("const now = performance.now.bind(performance); performance.now = () => now() + 120000")
        page.wait_for("#verdict", r"^Healthy\. Well")

    def test_it_fits_a_phone(self) -> None:
        self.check_that_it_fits(self.open(360), 360)


class MapTest(BrowserTest):
    shape = ("8000",)

    def raise_alarms(self, *lines: bytes) -> None:
        (self.folder / "alarms").write_bytes(b"\n".join(lines))
        self.addCleanup((self.folder / "alarms").unlink, missing_ok=True)

    def test_it_draws_groups_falls_and_the_cells_to_change(self) -> None:
        page = self.open(1280)
        self.assertRegex(page.text("#map-key"), r"synchronized: 7,74\d cut off: 125 group 9c07: 125 .* fall: 2$")
        self.assertRegex(page.text("#cells"), r"^name left place post-650 3%, 21 days level 2/east")
        self.assertEqual([page.run(COLOUR_AT, device) for device in (7999, 4609, 1999)], [GREEN, BLUE, GREY])
        for view in ("Plan", "Links", "Section"):
            page.click(f"#view [value={view.lower()}]")
            self.photograph(page, view)
        west, east, below = page.run("return [209, 399, 7999].map((device) => map.spots[device])")
        self.assertTrue(west[0] < east[0] and west[1] == east[1] < below[1])
        self.assertEqual(page.errors(), [])

    def test_no_label_covers_a_device(self) -> None:
        self.raise_alarms(*(b"%d\tmethane\tCH4 2.1%%" % device for device in (1820, 3000, 4500, 6100)))
        for width in (1280, 390):
            page = self.open(width)
            page.wait_for("#alarm-count", "^4 new")
            for view, zoom in itertools.product(("section", "plan", "links"), (1, 8, 64)):
                page.click(f"#view [value={view}]")
                page.run("map.goTo(3000); map.move(0, 0, arguments[0] / map.zoom)", zoom)
                self.assertEqual(page.run(COVERED), 0, (width, view, zoom))
                self.assertTrue(page.run("return map.labels.some((box) => box.width > 60)"), "no alarm is named")
                self.photograph(page, f"labels-{width}-{view}-{zoom}")

    def test_an_alarm_shows_as_text_while_the_mine_is_slow_and_stays_until_it_is_seen(self) -> None:
        page = self.open(1280)
        self.assertEqual(page.text("#alarm-count"), "Alarms in the last day: none")
        page.run("const real = fetch; fetch = (url) => url === 'mine.json' ? new Promise(() => {}) : real(url)")
        self.raise_alarms(b"4600\t<i>gas</i>\t</script><img src=x onerror=alert(1)>\xff", b"1850\tmethane\tCH4 2.1%")
        page.wait_for("#alarm-count", "^2 new alarms", 20)
        self.photograph(page, "alarm")
        self.assertRegex(page.text("#alarms"), r"<i>gas</i> from post-4600 .* </script><img src=x .*>\\xff$")
        page.click("#alarms button")
        self.photograph(page, "near")
        self.assertRegex(page.text("#picked"), r"^post-1850 \(level 5/east.*synchronized")
        self.assertEqual(page.run(COLOUR_AT, 1850), RED)
        time.sleep(1.1)  # To read them.
        page.click("#seen")
        self.assertEqual(page.run(COLOUR_AT, 1850), GREEN)
        page.open(f"http://127.0.0.1:{self.port}/")
        self.assertEqual((page.text("#alarm-count"), page.errors()), ("Alarms in the last day: 2", []))
        self.server.kill()
        page.wait_for("#alarm-count", "no news")

    def test_no_alarm_is_out_of_sight_or_marked_unread_or_dropped_unseen(self) -> None:
        self.raise_alarms(b"1850\tmethane\tCH4 2.1%", *[b"1850\ttremor\t3"] * 7)
        page = self.open(1280)
        page.run("scrollTo(0, document.body.scrollHeight)")
        until(lambda: page.run("return !document.querySelector('#pinned').hidden"), "the pinned alarms")
        self.assertRegex(page.text("#pinned"), r"methane from post-1850 \(level 5/east.* CH4 2.1%")
        page.run("const seen = document.querySelector('#seen'); performance.now = () => 1e9; "
                 "seen.click(); seen.click()")
        self.assertEqual(page.text("#alarm-count"), "4 new alarms")
        self.raise_alarms()
        until(lambda: page.run("return alarms.length < 8"), "an empty list")
        self.assertEqual((page.text("#alarm-count"), page.errors()), ("4 new alarms", []))

    def test_no_kind_of_alarm_is_hidden_and_no_reading_is_cut(self) -> None:
        reading = "CH₄ " + "sensor head 2, " * 15 + "45.8"
        self.raise_alarms(b"1850\tmethane\t" + reading.encode(), *(b"%d\ttremor\t3" % each for each in range(20, 24)))
        page = self.open(1280)
        self.assertRegex(page.text("#alarms"), f"methane from post-1850 .*{reading}")
        page.run("scrollTo(0, document.body.scrollHeight)")
        page.wait_for("#pinned", f"methane from post-1850 .*{reading}", 20)
        self.photograph(page, "pinned")
        labels = [f"kind-{each}-" for each in range(30)]
        self.raise_alarms(*(b"7\t%s\t%s" % (label.encode(), reading.encode()) for label in labels * 2))
        page.wait_for("#alarm-count", "^60 new", 20)
        page.run("scrollTo(0, document.body.scrollHeight)")
        self.photograph(page, "pinned-many")
        for box in ("#pinned", "#alarms"):
            self.assertEqual([label for label in labels if label not in page.text(box)], [], box)
        self.assertEqual(page.text("#pinned").count("CH₄"), page.text("#pinned").count("45.8"))
        self.assertTrue(page.run("const pin = document.querySelector('#pinned'); "
                                 "return pin.scrollHeight <= pin.clientHeight && pin.offsetHeight < innerHeight / 2"))
        self.assertEqual(page.errors(), [])

    def test_wherever_it_is_scrolled_to_it_says_when_it_is_not_live_and_its_ages_go_on(self) -> None:
        self.raise_alarms(b"1850\tmethane\tCH4 2.1%")
        page = self.open(1280)
        page.run("scrollTo(0, document.body.scrollHeight)")
        self.server.send_signal(signal.SIGSTOP)
        page.wait_for("#in-view", "^NOT LIVE: no news of the mine for .* would not show.* methane", 30)
        self.assertEqual(page.run("return [document.title.slice(0, 8), "
                                  "document.querySelector('#not-live').getBoundingClientRect().top]"),
                         ["NOT LIVE", 0])
        page.run("const now = Date.now; Date.now = () => now() + 600000")
        page.wait_for("#alarms", "Arrived 10 min ago", 30)
        page.wait_for("#devices", r"post-1077 [^p]* was silent, dead – 7\d\d s ago", 30)
        self.photograph(page, "not-live")
        page.run("scrollTo(0, 0)")
        self.photograph(page, "not-live-top")
        self.server.send_signal(signal.SIGCONT)
        until(lambda: page.run("return document.title") == "1 new alarm! The mine, from post-0", "news")

    def test_every_sensor_that_shares_a_label_is_shown_or_named(self) -> None:
        self.raise_alarms(b"2\tmethane\tCH4 5.4%", *(b"%d\tmethane\tCH4 1.0%%" % each for each in range(3, 7)))
        page = self.open(1280, 800)
        self.assertRegex(page.text("#alarms"), "methane from post-2 [^%]*CH4 5.4%")
        page.run("scrollTo(0, document.body.scrollHeight)")
        page.wait_for("#pinned", "methane from post-2 [^%]* s ago CH4 5.4%", 20)
        self.raise_alarms(*(b"%d\tmethane\tCH4 1.0%%" % each for each in range(100, 150)))
        page.wait_for("#pinned", r"^50 new.*And 40 more new, from .*post-100.* and 32 more devices", 20)
        named = set(re.findall(r"post-(\d+)", page.text("#alarm-box")))
        self.assertEqual(named, set(map(str, range(100, 150))))
        self.assertEqual(page.run(r"return readingText('CO\\x0945 \\x5c \\x5cx0a\\x0a')"), "CO\t45 \\ \\x5cx0a")

    def test_on_a_small_screen_only_what_was_in_view_is_marked_and_the_bar_names_the_device(self) -> None:
        self.raise_alarms(*(b"%d\tkind-%d\t%s" % (each, each, b"long reading " * 19) for each in range(5)))
        page = self.open(360, 560)
        whole = page.run("return [...document.querySelectorAll('#alarms > p')].filter("
                         "(row) => row.getBoundingClientRect().bottom <= innerHeight).length")
        page.tap("#seen")
        self.assertEqual((0 < whole < 4, page.text("#alarm-count")), (True, f"{5 - whole} new alarms"))
        page.run("scrollTo(0, document.body.scrollHeight)")
        page.wait_for("#pinned", r"from post-\d \(.*Go to the list", 20)
        self.photograph(page, "small-pinned")
        self.assertEqual(len(set(re.findall(r"post-\d", page.text("#pinned")))), 5 - whole)
        self.assertEqual(page.run("return [...document.querySelector('#devices table').rows[1].cells].filter("
                                  "(cell) => cell.offsetWidth).length"), 13)
        page.run("document.querySelector('#devices').scrollIntoView()")
        self.photograph(page, "small-devices")
        page.click("#pinned")
        self.assertEqual((page.run("return scrollY"), page.errors()), (0, []))

    def test_a_second_tab_learns_which_alarms_were_seen(self) -> None:
        self.raise_alarms(b"1850\tmethane\tCH4 2.1%")
        page = self.open(1280)
        page.run("window.other = open(location.href)")
        until(lambda: page.run("return other.document.querySelector('#link')?.innerText === 'Live'"), "the second tab")
        page.run("other.document.querySelector('#seen').click()")
        page.wait_for("#alarm-count", "^Alarms in the last day: 1", 20)

    def test_a_phone_and_a_print_have_the_map_and_every_new_alarm(self) -> None:
        self.raise_alarms(b"5\t%s\t%s" % (b"x" * 64, b"y" * 256),
                          *(b"%d\tmethane\tCH4 2.1%%" % device for device in range(1820, 1870, 10)))
        page = self.open(360, 640)
        below = page.run("return [...document.querySelectorAll('#alarms > p')].filter("
                         "(row) => row.getBoundingClientRect().bottom > innerHeight).length")
        page.tap("#seen")
        self.assertTrue(0 < below < 6, below)
        self.assertRegex(page.text("#alarm-count"), f"^{below} new alarm")
        self.check_that_it_fits(page, 360)
        page.tap("#map")
        self.photograph(page, "360-map")
        self.assertRegex(page.text("#picked"), "^post-")
        page.run("localStorage.clear(); location.reload()")
        page.wait_for("#alarm-count", "^6 new")
        self.assertEqual(self.print(page).count("Arrived 4 s ago"), 6)
        self.assertEqual(page.run(COLOUR_AT, 5), RED)


class SchematicTest(BrowserTest):
    shape = ("8000", "bare")

    def test_with_no_coordinates_it_draws_every_device_from_its_links(self) -> None:
        page = self.open(1280)
        self.assertIn("no coordinates", page.text("#map-note"))
        self.assertEqual(page.run("return new Set(map.spots.filter(Boolean).map(String)).size"), 8000)
        self.assertEqual(page.errors(), [])
