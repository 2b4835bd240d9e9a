"""What the cases share: their verdict, a mine of real daemons, and the simulator."""

from feeds import Bridge, NtpServer
from mine import BUILD, SOURCE, ask, confirmed, must, run, status, text, until

from .daemons import Mine, archived, fill
from .simulated import Simulation, require_rate, rows
from .verdict import Broken, eventually, require, within

__all__ = ["BUILD", "SOURCE", "Bridge", "Broken", "Mine", "NtpServer", "Simulation", "archived", "ask", "confirmed",
           "eventually", "fill", "must", "require", "require_rate", "rows", "run", "status", "text", "until", "within"]
