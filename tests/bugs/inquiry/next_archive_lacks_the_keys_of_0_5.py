"""As first_try_retired_by_0_5_turns_an_order.py, in a new archive that has collected that one."""

from pathlib import Path

import first_try_retired_by_0_5_turns_an_order as first


def case(folder: Path) -> None:
    first.case(folder, in_the_next=True)
