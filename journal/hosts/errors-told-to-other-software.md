# Errors that are told to other software

chrony and the miniSEED example each stated an error that nothing proved. Both now state one that holds.

## chrony

It showed ±1 ms while the bound was 59 ms. A sample on its socket has no field for an error, so chrony states half the `delay` in its configuration. That was 2 ms for both sources, and only the one for UTC was held to it.

| option | result |
| --- | --- |
| Send nothing over 1 ms | Hosts would stop following the mine in a split, where chrony tracked it to 5 us |
| A socket for each tenfold | More to configure, for a source that chrony serves to nobody |
| **`delay 2` for mesh time, and no sample over a second** | Chosen. It is inside chrony's `maxdistance` of 3 s |

With chrony 4.3 and modelled samples, it left the source for UTC 29 s after that stopped, and returned 3 s after it resumed. In those 29 s it coasts from a sample that was within 1 ms, and states an error by its own assumptions on the host's crystal.

## miniSEED

At 6 kHz in blocks of 64, records were 6 ms late and claimed 90 us. The example took the device's bound on a line's arrival for one on the sample. Fitting a line to the arrivals would have made the error small, and proven nothing, as no arrival bounds how long a sample waited. So a record has a quality only if the driver dates one of its samples on the raw clock, with an error. The others are marked questionable.
