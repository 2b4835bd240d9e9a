"""A pick gets dense trails from real daemons, and rings no alarm."""

import re
import time

import meshtime
from mine import FolderTest, HostMine, ask, text, until


class Picks(FolderTest):
    def test_a_pick_gets_dense_trails_and_is_no_alarm(self) -> None:
        mine = HostMine(self.folder, 5)
        self.addCleanup(mine.close)
        collector, pick = self.folder / "collector", self.folder / "pick"
        key = ask("roster", "keygen", "--device", collector)["key"]
        text("roster", "enrol", key, "--role", "collector", "--mine", mine.roster.parent)
        mine.survey()
        mine.settle()
        pick.write_text("P wave")
        clients = [meshtime.Client(device) for device in mine.devices[:2]]

        def has_dense_trails() -> bool:
            """A device that is held up can miss a round, so each try is of a new tremor."""
            stamped = ask("--device", mine.devices[0], "stamp", pick, "--pick", "--out", self.folder / "record")
            clients[1].keep_trails(at := clients[1].capture())
            other = clients[1].stamp(meshtime.Event.of(b"P wave", at))
            self.assertEqual((stamped["urgent"], other.urgent), (False, False))
            time.sleep(8)
            text("collect", self.folder / "archive", *mine.devices, "--key", collector, "--roster", mine.roster)
            found = ask("compare", stamped["id"], other.id, "--archive", self.folder / "archive")
            return bool(re.search(r"ratings for [12]\.\d+ s", found["with_trails_rests_on"] or ""))

        until(has_dense_trails, "dense trails")

        now = clients[0].capture()
        for counter_ns, boot in ((now.counter_ns - 60 * 10**9, now.boot), (now.counter_ns + 3600 * 10**9, now.boot),
                                 (now.counter_ns, now.boot ^ 1)):
            self.assertRaisesRegex(meshtime.Refused, "last 20 s", clients[0].keep_trails,
                                   meshtime.Moment(counter_ns, boot))
