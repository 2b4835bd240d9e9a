"""Readings and alarms, from a client to a gateway's archive and into a bundle, on real daemons."""

import base64
import csv
import json
import subprocess
from pathlib import Path

import meshtime
from meshtime import Client, Event
from mine import PATIENCE_S, SOURCE, FolderTest, HostMine, ask, text

AWKWARD = b'=cmd|"</script>,\\\r\n\0\xff\x1b[2J'
AS_TEXT = r'=cmd|"</script>,\x5c\x0d\x0a\x00\xff\x1b[2J'


def second_verifier(module: str, *words: object) -> str:
    return subprocess.check_output(["/usr/bin/python3", "-B", "-m", module, *map(str, words)], cwd=SOURCE, text=True)


class Readings(FolderTest):
    mine: HostMine
    archive: Path

    @classmethod
    def setUpClass(cls) -> None:
        super().setUpClass()
        mine = cls.mine = HostMine(cls.folder, 5)
        cls.addClassCleanup(mine.close)
        cls.archive = cls.folder / "archive"
        text("roster", "gateway", "--mine", mine.roster.parent, 4)
        mine.survey()
        mine.add_config(mine.devices[4], f'[gateway]\narchive = "{cls.archive}"')
        mine.settle()

    def test_1_every_reader_shows_a_reading_as_data(self) -> None:
        reading, record, encoded = self.folder / "reading", self.folder / "record", base64.b64encode(AWKWARD).decode()
        reading.write_bytes(AWKWARD)
        issued = ask("--device", self.mine.devices[0], "stamp", reading, "--carry", "--urgent", "--wait-delivered",
                     "--timeout-s", PATIENCE_S, "--out", record)
        self.assertTrue(issued["delivered"])
        words = (record, "--roster", self.mine.roster, "--event", reading)
        for told in (issued, ask("verify", *words), json.loads(second_verifier("verifier", *words))):
            self.assertEqual((told["data"], told["urgent"]), (encoded, True))
        self.assertIn(AS_TEXT, text("verify", *words))

        bundle = self.folder / "bundle"
        text("bundle", self.archive, "--out", bundle)
        text("audit", bundle)
        second_verifier("verifier.bundle", bundle)
        with (bundle / "timeline.csv").open(newline="") as table:
            (row,) = csv.DictReader(table)
        self.assertEqual((row["data"], row["data_text"], row["urgent"]), (encoded, "'" + AS_TEXT, "1"))

    def test_2_more_than_256_bytes_are_refused_with_the_cause(self) -> None:
        client = Client(self.mine.devices[1])
        for data in (b"", bytes(range(256))):
            self.assertEqual(client.get(client.stamp(Event.of(data, carry=True)).id).data, data)
        self.assertIsNone(client.stamp(Event.of(b"")).data)
        self.assertRaisesRegex(meshtime.BadInput, "at most 256", client.stamp, Event.of(bytes(257), carry=True))
        self.assertRaisesRegex(meshtime.BadInput, "not that of its data", client.stamp, Event(b"a" * 32, data=b"b"))
        self.assertIn("at most 256", text("--device", self.mine.devices[1], "stamp", "/dev/zero", "--carry", "--out",
                                          self.folder / "none", code=2))

    def test_3_alarms_past_the_ration_are_still_alarms(self) -> None:
        client = Client(self.mine.devices[2])
        stamps = client.stamp_all([Event.of(b"2.1% CH4", carry=True, urgent=True)] * 20)
        self.assertEqual([getattr(stamp, "urgent", stamp) for stamp in stamps], [True] * 20)

    def test_4_delivery_waits_for_a_gateway(self) -> None:
        client = Client(self.mine.devices[3])
        with self.mine.paused(self.mine.devices[4]):
            alarm = client.stamp(Event.of(b"2.1% CH4", carry=True, urgent=True))
            self.assertFalse(client.wait_delivered(alarm.id, 1))
        self.assertTrue(client.wait_delivered(alarm.id, PATIENCE_S))
        text("export", self.archive, alarm.id, "--out", self.folder / "exported")
        self.assertRaises(meshtime.Refused, Client(self.mine.devices[0]).wait_delivered, alarm.id)
