# S92: Links that keep few channels are wide

Found by CI, when one of sixteen worlds in `every_other_beacon_lost.py` went from 191 to 235 µs. The mean of all sixteen went from 93 to 99. Undoing the changes to the air did not bring it back.

Two links in that world have faded on four of the six channels for beacons, and links beside them on the other two. So whichever channels a device leaves out, a neighbour loses it:
one hears 41 beacons of 234. With two neighbours each way, the sweep then waits rounds for a second source.

No cure was tried. A device would have to weigh its links against each other, or give each its own turn.

Open: `tests/bugs/radio/links_on_few_channels.py`. That world's promises and its time are still checked by `every_other_beacon_lost.py`.
