"""A fall takes the radio and the cable between two gateways.
A sensor beyond it raises an alarm, which its own gateway takes.

Both are mended after ten and a half minutes, and the surface learns of the alarm for the first time. The packaged rule
`MeshtimeAlarm` must then fire. With CONTROL=1 there is no gateway beyond the fall. It takes twelve minutes.
"""

import json
import time
from pathlib import Path

import meshtime
from rig import SOURCE, Mine, require, run, until
from rig.fleet import CONTROL, cut_cable, fetch, kinds, mend_cable, say, shows


def case(folder: Path) -> None:
    mine = Mine(folder, 10, gateways=[0] if CONTROL else [0, 9], voters=range(6))
    for gateway in mine.archives:
        mine.settings[gateway]["http"] = {"listen": f"127.0.0.1:{7700 + gateway}"}
    mine.settle()
    until(lambda: "gateway_out_of_touch" not in kinds(mine, 0), "the cable")
    mine.cut(range(6), range(6, 10))
    cut_cable()
    alarm = mine.client(7).stamp(meshtime.Event.of(b"CH4 2.1%", label="methane", carry=True, urgent=True))
    time.sleep(630)
    mend_cable()
    mine.heal()
    until(lambda: shows(mine, 0, alarm.id), "the alarm to reach the surface")

    series = []
    for gateway in mine.archives:
        for line in fetch(7700 + gateway, "/metrics").splitlines():
            if line.startswith("meshtime_mine_alarm_age_seconds"):
                name, value = line.rsplit(" ", 1)
                series.append({"series": name.replace("{", f'{{instance="{gateway}",'), "values": value})
    say(series)
    labels = {"severity": "critical", "device": "7", "name": "post-7", "label": "methane"}
    wanted = {"exp_labels": labels, "exp_annotations": {"summary": "Alarm from post-7: methane"}}
    (folder / "test.yml").write_text(json.dumps({"rule_files": [str(SOURCE / "packaging/alerts.yml")], "tests": [{
        "interval": "1m", "input_series": series,
        "alert_rule_test": [{"eval_time": "0m", "alertname": "MeshtimeAlarm", "exp_alerts": [wanted]}]}]}))
    done = run("promtool", "test", "rules", folder / "test.yml")
    assert series and (done.returncode == 0 or "got:[]" in done.stdout + done.stderr), done
    require(done.returncode == 0, "MeshtimeAlarm does not fire for an alarm that has only now reached the surface")
