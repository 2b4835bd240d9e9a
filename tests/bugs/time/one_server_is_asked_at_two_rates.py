"""One real chrony server has two addresses. An anchor asks at one every 31 s, and another at the other every 32 s.

Right: those are one feed, and anchor nothing.
"""

from pathlib import Path

import one_server_under_two_addresses


def case(folder: Path) -> None:
    one_server_under_two_addresses.case(folder, (31, 32))
