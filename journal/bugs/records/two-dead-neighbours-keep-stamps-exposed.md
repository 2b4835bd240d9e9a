# Two dead neighbours keep a few devices' stamps exposed for good

Found when an inquiry's case could not be set up, as the lab's runs of processes now fail on late stamps. Version 0.7 has it too.

**How it showed.** In a tunnel of 24, devices 3 and 4 died. The others still heard each other. No later stamp of 7, 11 or 23 ever got clear, though all were reported as exposed. In a tunnel of 60, two such pairs only delayed some stamps by 40 s.

**Cause.** For those three, device 3 was the cheapest far holder. A batch for it ended at 5, so the issuer noted a gap there. A probe then got past the gap, which was forgotten, and 3 was chosen again. A holder was passed over only if the batch had ended just before it, which takes a single dead device.

**Fix.** A holder is passed over if the batch ended less than a hop before it. On four seeds of the case, late stamps fell from 37–57 to none, and the slowest took 40 s.

**Test.** `records/two_dead_neighbours_keep_stamps_exposed.toml`.
