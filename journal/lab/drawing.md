# Drawing a mine that has no coordinates

Tunnels are laid out at right angles and drawn on one canvas, with no library.

## The problem

A layout gives lengths and junctions only. At one scale its tunnels cross: in `kestrel-deep.csv` levels are 300 m apart and
their crosscuts 780 m long. The report must also be one file that fetches nothing, and the live page must stay smooth at
4,000 devices.

## Choices

| question | chosen | not built, and why |
| --- | --- | --- |
| Placing tunnels | Each branch leaves at a right angle, and its parent is stretched until branches clear each other. Tunnels that only close a loop are arcs | A force layout differs from run to run and hides the ramps and levels that a scenario names |
| Drawing | One canvas | SVG needs an element for each device |
| Plots | Our own, on the same canvas functions | A plotting library would have to be copied into the repository to be embedded |
| Updates | The page asks twice a second and gets only what is new | A socket adds a protocol for 58 KB a second on loopback |
| Serving | cpp-httplib, with 6 workers | Its threads rule it out for a device, but cost the lab nothing |

A redraw of 4,100 devices ([live-page.md](../../docs/live-page.md#what-it-shows) has the time) fits
inside a frame at 60 Hz, so nothing faster was tried. The report of that run is 2.8 MB, with 48 frames.

The first interface between the page and the lab was a queue of orders and a log of replies. It was replaced by direct
calls, because a refused order could not be matched to its request.

A loop that has branches of its own is drawn straight, with a thin line back to its far junction, which may cross others.
