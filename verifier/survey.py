"""Who was near whom, by the links in a roster: "Pairs" in docs/formats-verdicts.md."""

from collections.abc import Iterable
from itertools import combinations

from .roster import Roster


class Survey:
    """As of one version of a history, which is `newest` or a branch that it has merged."""

    def __init__(self, newest: Roster, history: Roster, version: int) -> None:
        self._newest, self._history, self._version = newest, history, version

    def links(self, device: int) -> set[int]:
        return set(self._history.links(device, self._version) if device < len(self._history.devices) else ())

    def live_keys(self, device: int) -> list[bytes] | None:
        """None if it was not enrolled yet."""
        keys = self._history.devices[device].keys if device < len(self._history.devices) else []
        enrolled = keys and keys[0].since <= self._version
        return [key.public for key in keys if key.live_in(self._version)] if enrolled else None

    def is_revoked(self, device: int) -> bool:
        """Whether the device that had this number then is revoked now."""
        live = self.live_keys(device)
        return bool(live) and any(self._newest.owner(device, key).revoked for key in self._newest.devices[device].keys
                                  if key.public in (live or ()))

    def _together(self, first: int, second: int) -> bool:
        return not self.links(first).isdisjoint({second, *self.links(second)})

    def is_pair(self, first: int, second: int) -> bool:
        """Whether they cannot both have lied."""
        if first == second or self.is_revoked(first) and self.is_revoked(second):
            return False
        return self._history.terms.tolerated_faults == 0 or self._together(first, second)

    def has_pair(self, devices: Iterable[int]) -> bool:
        return any(self.is_pair(*two) for two in combinations(devices, 2))

    def refutes(self, objectors: Iterable[int]) -> bool:
        return self.has_pair(objectors)

    def are_apart(self, first: int, second: int) -> bool:
        return bool(self.links(first) and self.links(second)) and not self._together(first, second)
