"""A second verifier of meshtime records, written from docs/formats-*.md. It shares no code with the first."""

from .receipts import read_receipts
from .record import verify
from .roster import Roster, read_roster
from .wire import Refused

__all__ = ["Refused", "Roster", "read_receipts", "read_roster", "verify"]
