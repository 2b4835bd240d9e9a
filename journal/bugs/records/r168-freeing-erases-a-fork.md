# R168: `collect --free` could erase the only evidence of a fork

A collector's acknowledgement named only places. An issuer that had signed two entries for one place showed the collector one, and passed the acknowledgement on to the holders of the other, who erased it.

It now names the hash of its last entry. A holder frees only the copies that it can link to that hash. One that cannot, as it lacks entries in between, keeps its copies
until an archive answers for them. Its issuer tells it three times at most.

A hash for each entry would free those too, but an acknowledgement must fit in a packet.
