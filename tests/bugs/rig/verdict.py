"""How a case says that the product is wrong. Any other exception means that the case could not be set up."""

import time
from collections.abc import Callable


class Broken(Exception):
    """The product broke the rule that the case is about."""


def require(holds: object, otherwise: str) -> None:
    if not holds:
        raise Broken(otherwise)


def within(seconds: float, condition: Callable[[], object]) -> bool:
    """Whether the condition comes to hold in that time."""
    deadline = time.monotonic() + seconds
    while not condition():
        if time.monotonic() > deadline:
            return False
        time.sleep(0.25)
    return True


def eventually(seconds: float, condition: Callable[[], object], otherwise: str) -> None:
    require(within(seconds, condition), otherwise)
