"""A stamp is archived and freed, and the archive is then lost. The issuer knows that: its `status` says that the stamp
is in no archive. A client that still has the event repeats it with its retry key. It must not be told `Archived`, which
means that an archive has the record, and that the event need not be sent again.

With CONTROL=1 the archive is kept, and `Archived` is true.
"""

import os
import shutil
import time
from pathlib import Path

import meshtime
from rig import Mine, archived, confirmed, require, status, text, until

ISSUER = 3


def case(folder: Path) -> None:
    mine = Mine(folder, 5, gateways=[0])
    mine.settle()
    client, archive = mine.client(ISSUER), mine.archives[0]
    event = meshtime.Event.of(b"CH4 2.1%", retry_key="reading 17", label="gas", carry=True)
    assert client.wait_delivered(client.stamp(event).id, 120)
    text("collect", confirmed(archive), mine.devices[ISSUER], "--key", mine.collector, "--free")
    time.sleep(10)
    if os.environ.get("CONTROL") != "1":
        mine.stop(0)
        shutil.rmtree(archive)
        mine.start(0)
        until(lambda: status(mine.devices[ISSUER])["unrefillable"] == 1, "the issuer to know of the loss")
    try:
        client.stamp(event)
    except meshtime.Archived as answer:
        require("gas" in archived(archive), f"no archive has the stamp, as its issuer knows, but it says: {answer}")
