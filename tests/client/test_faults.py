"""What clients see when their daemon is alone, paused, killed, or restarted on an old disk."""

import shutil
import signal
import time
from concurrent.futures import ThreadPoolExecutor

import meshtime
from meshtime import Answer, Client, Event, Status
from mine import LOOSE_US, PATIENCE_S, FolderTest, HostMine, MineTest, ask, text, until


class Watcher:
    """Reads one device between two readings of a sound neighbour, which must bracket it."""

    def __init__(self, mine: HostMine) -> None:
        self.client, self._witness = Client(mine.devices[0]), Client(mine.devices[1])
        self._time_ns = 0

    def look(self) -> Answer:
        before, answer, after = self._witness.now(), self.client.now(), self._witness.now()
        assert not answer.surely_before(before) and not answer.surely_after(after), (before, answer, after)
        assert (answer.time_ns or self._time_ns) >= self._time_ns, "time ran backward"
        self._time_ns = answer.time_ns or self._time_ns
        return answer

    def watch_until(self, status: Status) -> list[Answer]:
        seen: list[Answer] = []

        def reached() -> bool:
            seen.append(self.look())
            return seen[-1].status == status

        until(reached, status.name)
        return seen


class FaultsTest(MineTest):
    def setUp(self) -> None:
        super().setUp()
        self.watcher = Watcher(self.mine)
        self.client = self.watcher.client
        self.watcher.look()

    def wait(self, timeout_s: int, code: int = 0) -> str:
        return text("wait", "--device", self.device, "--within-us", LOOSE_US, "--timeout-s", timeout_s, code=code)

    def assert_widens_then_refuses(self) -> None:
        seen = self.watcher.watch_until(Status.UNSYNCHRONIZED)
        widths = [each.interval.half_width_ns for each in seen if each.interval and each.status == Status.HOLDOVER]
        self.assertEqual(widths, sorted(widths))
        self.assertGreater(widths[-1], widths[0])
        self.assertIn("paused or not running", seen[-1].reason)
        self.assertIsNone(ask("now", "--device", self.device, code=1)["latest_ns"])

    def test_a_paused_daemon(self) -> None:
        event = Event.of(b"during the pause", retry_key="pause")
        with self.mine.paused(self.device):
            self.assertIn("NO GO", self.wait(0, code=1))
            before = self.client.capture()
            self.assertRaises(meshtime.InDoubt, self.client.stamp, event, 0.05)
            self.assert_widens_then_refuses()
        self.watcher.watch_until(Status.SYNCHRONIZED)
        stamp = self.client.stamp(event)
        self.assertGreaterEqual(stamp.answer.moment.counter_ns, before.counter_ns)
        self.assertEqual(self.client.stamp(event).id, stamp.id)

    def test_a_killed_daemon(self) -> None:
        event = Event.of(b"before the crash", retry_key="crash")
        stamp = self.client.stamp(event)
        before, moment, after = self.watcher.look(), self.client.capture(), self.watcher.look()
        self.mine.stop(self.device, signal.SIGKILL)
        self.assertRaises(meshtime.Unreachable, self.client.stamp, Event.of(b"lost"))
        self.assert_widens_then_refuses()
        with ThreadPoolExecutor(1) as pool:
            waiting = pool.submit(self.wait, PATIENCE_S)
            self.mine.start(self.device)
            self.assertNotEqual(self.watcher.watch_until(Status.SYNCHRONIZED)[-1].moment.boot, moment.boot)
            self.assertRegex(waiting.result(), "^GO")
        self.assertIn(f"-{moment.boot:016x}-", stamp.id)
        self.assertEqual(self.client.get(stamp.id).record, stamp.record)
        self.assertEqual(self.client.stamp(event).record, stamp.record)
        dated = self.client.stamp(Event.of(b"captured before the crash", moment)).answer
        self.assertIsNotNone(dated.interval)
        self.assertFalse(dated.surely_before(before) or dated.surely_after(after), dated)
        unknown = moment._replace(boot=moment.boot ^ 1)
        self.assertRaises(meshtime.Refused, self.client.stamp, Event.of(b"stale capture", unknown))

    def test_a_stamp_in_flight_survives_a_restart_or_is_logged_with_no_time(self) -> None:
        captures = [(self.client.now(), self.client.capture(), self.client.now()) for _ in range(2000)]
        events = [Event.of(b"blast", moment, f"shot {number}") for number, (_, moment, _) in enumerate(captures)]
        with ThreadPoolExecutor(1) as pool:
            batch = pool.submit(self.client.stamp_all, events, PATIENCE_S)
            time.sleep(0.02)
            self.mine.stop(self.device, signal.SIGKILL)
            self.mine.start(self.device)
        tries = zip(captures, batch.result(), self.client.stamp_all(events), strict=True)
        for (before, moment, after), first, again in tries:
            assert isinstance(again, meshtime.Stamp), again
            logged_before = f"-{moment.boot:016x}-" in again.id
            if logged_before or not isinstance(first, meshtime.Unreachable):
                self.assertEqual(getattr(first, "record", first), again.record)
            if logged_before:
                self.assertEqual(again.answer.moment, moment)
            self.assertFalse(again.answer.surely_before(before) or again.answer.surely_after(after), again)
            if again.answer.moment != moment and not again.answer.interval:
                self.assertIn("unsynchronized: the event was captured before", repr(again.answer))

    def test_an_event_with_no_capture_that_is_sent_again_is_about_an_instant_of_its_call(self) -> None:
        with ThreadPoolExecutor(1) as pool:
            with self.mine.paused(self.device):
                call = pool.submit(self.client.stamp, Event.of(b"unread", retry_key="resent"), PATIENCE_S)
                time.sleep(0.5)
                self.mine.stop(self.device, signal.SIGKILL)
            self.mine.start(self.device)
        after, moment = self.client.capture(), call.result().answer.moment
        self.assertEqual(moment.boot, after.boot)
        self.assertLess(moment.counter_ns, after.counter_ns)

    def test_a_restored_backup(self) -> None:
        with self.mine.paused(self.device):
            shutil.copytree(self.device, self.folder / "backup", symlinks=True, ignore=shutil.ignore_patterns("socket"))
        self.assertEqual(ask("now", "--device", self.device)["boot"], f"{self.watcher.look().moment.boot:016x}")
        self.mine.stop(self.device)
        self.assertEqual(self.watcher.look().status, Status.UNSYNCHRONIZED)
        shutil.rmtree(self.device)
        (self.folder / "backup").rename(self.device)
        self.mine.start(self.device)
        self.watcher.watch_until(Status.SYNCHRONIZED)


class AloneTest(FolderTest):
    def test_a_device_alone_gives_no_time_says_why_and_still_stamps(self) -> None:
        mine = HostMine(self.folder, 5)
        self.addCleanup(mine.close)
        device = mine.devices[0]
        mine.start(device)
        self.assertIsNone(ask("now", "--device", device, code=1)["time_ns"])
        self.assertFalse(ask("wait", "--device", device, "--within-us", 1e9, "--timeout-s", 0.2, code=1)["go"])
        self.assertIn("Add or move devices", text("status", "--device", device, code=1))
        self.assertIn("No neighbour", text("neighbours", "--device", device))
        metrics = text("metrics", "--device", device)
        self.assertIn('meshtime_half_width_seconds{interval="mine"} +Inf', metrics)
        stamp = ask("stamp", self.write("event"), "--out", self.folder / "record", "--device", device)
        self.assertEqual((stamp["status"], stamp["copies"]), ("unsynchronized", 1))
        self.assertIn("no mesh time", text("verify", self.folder / "record", "--roster", mine.roster))
        self.check_with_promtool(metrics)
