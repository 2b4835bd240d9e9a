"""Devices keep a trail at every 20 s of mesh time, and write several together."""

from rig import Mine, until


def just_before_a_trail(mine: Mine) -> None:
    client = mine.client(0)
    until(lambda: (client.now().time_ns or 0) // 10**9 % 20 == 19, "a trail to be due")
