"""The C library through its Python client and the examples, against five real daemons."""

import itertools
import os
import statistics
import sys
import threading
from concurrent.futures import ThreadPoolExecutor

import meshtime
from meshtime import Client, Event, Moment, Stamp
from mine import BUILD, LOOSE_US, SOURCE, MineTest, ask, run, text, until


class LibraryTest(MineTest):
    def test_answers_agree_with_the_command_line(self) -> None:
        client = Client(self.device)
        stamp = client.stamp(Event.of(b"roof bolt"))
        (self.folder / "record").write_bytes(stamp.record)
        told = ask("verify", self.folder / "record", "--roster", self.mine.roster)
        answer = stamp.answer
        self.assertEqual((answer.status.name.lower(), answer.time_ns), (told["status"], int(told["time_ns"])))
        self.assertEqual(answer.interval, (int(told["earliest_ns"]), int(told["latest_ns"])))
        self.assertEqual(answer.group_interval,
                         (int(told["group"], 16), (int(told["group_earliest_ns"]), int(told["group_latest_ns"]))))
        self.assertEqual(answer.moment, (int(told["counter_ns"]), int(told["boot"], 16)))
        self.assertEqual((answer.anchored, answer.true_interval), (False, None))
        self.assertEqual(client.get(stamp.id).record, stamp.record)

    def test_a_stamp_brings_its_label_and_receipts(self) -> None:
        client = Client(self.device)
        told = meshtime.verify(client.stamp(Event.of(b"methane", label="gas alarm")), self.mine.roster)
        self.assertEqual((told["label"], told["issuers_word"]), ("gas alarm", False))
        self.assertRaisesRegex(meshtime.Error, "label", client.stamp, Event.of(b"methane", label="a\tb"))

    def test_surely_before_never_contradicts_the_order_of_calls(self) -> None:
        clients = [Client(device) for device in self.mine.devices]
        answers = [client.now() for client in clients * 2000]
        self.assertFalse(any(later.surely_before(earlier) for earlier, later in zip(answers, answers[1:])))
        first = answers[0]
        until(lambda: clients[1].now().surely_after(first), "the intervals to part")
        assert first.interval is not None
        self.assertTrue(first.surely_before(first.interval.latest_ns + 1))
        self.assertFalse(first.surely_before(first.interval.latest_ns))
        self.assertTrue(first.surely_after(first.interval.earliest_ns - 1))
        self.assertFalse(first.surely_after(first.interval.earliest_ns))

    def test_wait(self) -> None:
        self.assertIsNotNone(Client(self.device).wait(LOOSE_US, float("inf")))
        self.assertIsNone(Client(self.device).wait(0.01, 0.05))

    def test_sleeping_never_ends_early_and_ticks_fall_on_the_grid(self) -> None:
        client = Client(self.device)
        now = client.now()
        assert now.time_ns is not None and now.group_interval is not None
        target = now.time_ns + 450_000_000
        woke = client.sleep_until(target)
        assert woke.answer.time_ns is not None and woke.answer.interval is not None
        self.assertGreaterEqual(woke.answer.time_ns, target)
        self.assertEqual(woke.late, tuple(edge - target for edge in woke.answer.interval))
        self.assertRaises(meshtime.Refused, client.sleep_until, target, now.group_interval.group ^ 1)

        ticks = client.ticks(10_000_000, 7)
        first = next(ticks)
        client.sleep_until(first.target_ns + 35_000_000)
        second = next(ticks)
        self.assertEqual(first.target_ns % 10_000_000, 7)
        self.assertGreaterEqual(second.missed, 2)
        self.assertEqual(second.target_ns - first.target_ns, (second.missed + 1) * 10_000_000)
        self.assertRaises(meshtime.BadInput, next, client.ticks(0))

    def test_late_includes_the_wait_for_a_busy_interpreter(self) -> None:
        client, stop = Client(self.device), threading.Event()

        def compute() -> None:
            while not stop.is_set():
                pass

        unreported = []
        with ThreadPoolExecutor(1) as pool:
            pool.submit(compute)
            try:
                for woke in itertools.islice(client.ticks(30_000_000), 21):
                    unreported.append(client.capture().counter_ns - woke.answer.moment.counter_ns)
            finally:
                stop.set()
        self.assertLess(statistics.median(unreported), sys.getswitchinterval() * 1e9 / 2)

    def test_past_readings_are_answered_without_stamps(self) -> None:
        client = Client(self.device)
        then = [client.now() for _ in range(600)]
        issued = ask("--device", self.device, "status")["stamps_issued"]
        *later, forgotten = client.answers_at([answer.moment for answer in then] + [Moment(1, 1)])
        self.assertEqual([answer.moment for answer in later], [answer.moment for answer in then])
        for first, second in zip(then, later):
            assert first.interval is not None and second.interval is not None
            self.assertLessEqual(max(first.interval[0], second.interval[0]), min(first.interval[1], second.interval[1]))
        self.assertIsNone(forgotten.interval)
        self.assertEqual(ask("--device", self.device, "status")["stamps_issued"], issued)

    def test_posix_time(self) -> None:
        self.assertEqual(meshtime.to_posix(1_800_000_037 * 10**9), 1_800_000_000 * 10**9)
        self.assertEqual(meshtime.from_posix(1_800_000_000 * 10**9), 1_800_000_037 * 10**9)
        self.assertEqual(meshtime.from_posix(2**63 - 1), 2**63 - 1)
        self.assertIsNone(Client(self.device).now().utc_interval)

    def test_verify(self) -> None:
        stamp = Client(self.device).stamp(Event.of(b"roof bolt"))
        found = meshtime.verify(stamp, self.mine.roster, b"roof bolt")
        self.assertEqual((found["id"], found["time_ns"], found["era"]), (stamp.id, stamp.answer.time_ns, 0))
        self.assertRaises(meshtime.NotVerified, meshtime.verify, stamp, self.mine.roster, b"another")
        self.assertRaises(meshtime.BadInput, meshtime.verify, stamp, self.folder / "missing")

    def test_a_batch_keeps_each_capture(self) -> None:
        client = Client(self.device)
        moments = [client.capture() for _ in range(1500)]
        outcomes = client.stamp_all([Event.of(str(moment).encode(), moment) for moment in moments])
        stamps = [outcome for outcome in outcomes if isinstance(outcome, Stamp)]
        self.assertEqual([stamp.answer.moment for stamp in stamps], moments)
        self.assertEqual(len({stamp.id for stamp in stamps}), len(moments))
        self.assertEqual(client.stamp_all([]), [])

    def test_threads_that_race_with_one_key_get_one_stamp(self) -> None:
        client = Client(self.device)
        events = [Event.of(b"alarm", retry_key=f"alarm {number // 8}") for number in range(32)]
        with ThreadPoolExecutor(8) as pool:
            self.assertEqual(len({stamp.id for stamp in pool.map(client.stamp, events)}), 4)

    def test_a_forked_child_gets_its_own_replies(self) -> None:
        client = Client(self.device)

        def own_replies() -> bool:
            moments = [client.capture() for _ in range(20)]
            return all(client.stamp(Event.of(b"", moment)).answer.moment == moment for moment in moments)

        client.stamp(Event.of(b"opens a connection"))
        if (child := os.fork()) == 0:
            try:
                os._exit(0 if own_replies() else 1)
            finally:
                os._exit(1)
        self.assertTrue(own_replies())
        self.assertEqual(os.waitpid(child, 0)[1], 0)

    def test_bad_input(self) -> None:
        client = Client(self.device)
        self.assertRaises(ValueError, client.stamp, Event(b"short"))
        self.assertRaises(ValueError, client.stamp, Event.of(b"", retry_key="a\0b"))
        self.assertRaises(ValueError, client.stamp, Event.of(b""), -1)
        self.assertRaises(OverflowError, client.now().surely_before, 2**64)
        self.assertRaises(meshtime.Refused, client.stamp, Event.of(b"", Moment(1, 1)))
        self.assertRaises(meshtime.Refused, client.get, "0-0123456789abcdef-0-0")
        self.assertRaises(meshtime.BadInput, Client, "")
        self.assertRaises(meshtime.BadInput, Client(self.folder / "missing").capture)
        self.assertIsInstance(client.stamp_all([Event.of(b"")] * 16385)[-1], meshtime.BadInput)

    def test_examples(self) -> None:
        two_times = r"20\d\d-[^Z]* 20\d\d-[^Z]* \(not UTC\)"
        self.assertRegex(run(BUILD / "examples/example_now", self.device).stdout, two_times)
        self.assertRegex(run(sys.executable, SOURCE / "examples/now.py", self.device).stdout, two_times)
        self.assertRegex(run(BUILD / "examples/example_triggers", self.device).stdout,
                         two_times + "\nthe P wave surely came first")
        self.assertIn("1...\nfired from", run(BUILD / "examples/example_blast", self.device).stdout)
        run(sys.executable, SOURCE / "examples/gas_monitor.py", self.device, self.folder, stdin="0.4\n1.9\n")
        text("verify", self.folder / "1.record", "--roster", self.mine.roster, "--event", "-", stdin="1.9\n")
        self.assertRegex(run(BUILD / "examples/example_bare_device").stdout, r"ns, [345] copies")
