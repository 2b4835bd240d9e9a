"""A site opens no port, and writes its gateway's metrics for node_exporter, as the manual says.

The packaged rules must still alert on an alarm, and on a finding.
"""

from pathlib import Path

from rig import Mine, require
from rig.fleet import at, raise_alarm


def case(folder: Path) -> None:
    mine = Mine(folder, 4, gateways=[0])
    mine.settle()
    raise_alarm(mine, 2, "methane")
    metrics = at(mine, 0, "metrics").stdout
    require('meshtime_mine_alarm_age_seconds{device="2",name="post-2",label="methane"}' in metrics
            and "meshtime_mine_archiving 1" in metrics, "the file can fire no alert for an alarm or a finding")
