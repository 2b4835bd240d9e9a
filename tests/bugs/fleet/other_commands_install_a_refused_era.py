"""An era is signed away from the mine by a clock that is a day fast, and `roster install` refuses it. The mine runs on.

No other command may install it, and nor may a stopped device whose host's date is as fast.
A new era then sets it aside.
"""

import time
from pathlib import Path

from rig import BUILD, Mine, ask, eventually, require, run, status, text
from rig.fleet import at

DAY_S = 86_400


def case(folder: Path) -> None:
    mine = Mine(folder, 6, reach=5, gateways=[0])
    mine.settle()
    text("roster", "new-era", "--mine", mine.authority, "--date", f"@{int(time.time()) + DAY_S}",
         *(f"--alive=post-{number}" for number in range(6)))
    key = ask("roster", "keygen", "--device", folder / "newcomer")["key"]
    for words in (("admit", key, "--name", "gas-7"), ("reseat",), ("merge",), ("merge", mine.roster)):
        done = at(mine, 0, "roster", *words, "--mine", mine.authority)
        require(done.returncode == 2 and "sign another era" in done.stderr, f"`{words[0]}` is not refused: {done}")
    fast = "faketime", "-f", "+1d", BUILD / "bin/meshtime", "roster"
    assert run(*fast, "new-era", "--mine", mine.authority, "--device", mine.devices[0]).returncode == 2
    require(status(mine.devices[0])["roster_version"] == 1, "a `new-era` that signed nothing has installed the last")
    mine.stop(5)
    done = run(*fast, "install", mine.roster, "--device", mine.devices[5])
    require(done.returncode == 2 and "--era-ahead" in done.stderr, f"a stopped device takes it: {done}")

    text("roster", "enrol", key, "--name", "gas-7", "--mine", mine.authority)
    text("roster", "revoke", "post-4", "--mine", mine.authority)
    mine.stop(4)
    time.sleep(65)  # So that only the time which a stopped device has saved bears the next era out.
    mine.start(5)
    mine.settle()
    mine.stop(5)
    text("--device", mine.devices[0], "roster", "new-era", "--mine", mine.authority)
    require(at(mine, 5, "roster", "install", mine.roster).returncode == 0, "a device that has just stopped refuses it")
    mine.start(5)
    eventually(200, lambda: {mine.client(each).now().era for each in mine.running} == {2} and mine.synchronized(),
               "the era on the right date has no time")
    require((mine.client(5).now().time_ns or 0) / 1e9 - time.time() < 3600, "the refused era has moved the time")
    devices = ask("roster", "show", mine.roster)["devices"]
    require((devices[4]["standing"], devices[-1]["name"]) == ("revoked", "gas-7"), f"changes are lost: {devices}")
