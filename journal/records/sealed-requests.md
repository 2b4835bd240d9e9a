# Sealed requests

A request carries a 10-byte MAC from end to end, so no stranger can make one in a device's name.

Four holes had one cause: a request's sender was only a name. These cures were weighed, and only the last was built.

| option | air | why not |
| --- | --- | --- |
| Sign each request | 64 bytes, and a signature to check | A near copy is about 220 bytes |
| A MAC on each hop | 8 bytes on every message, answers too | It shuts strangers out of the relays' queues, but any enrolled liar could still give another's name. Devices of 0.5 could not even relay alarms |
| A MAC from end to end, and no answer without | 10 bytes | A far copy's sender does not know its receiver. Alarms of 0.5 would wait for an upgrade |
| The same, but what is signed counts without it | 10 bytes | Chosen |

The seal lies in the packet's later fields, which 0.5 passes on and ignores, and its key is the one that statements already use.

Mesh time would be the best proof that a seal is fresh, but a device that fetches its log back has none yet, and a counter would need a wide window, as alarms overtake bulk.
So a receiver only remembers the seals of costly requests. A tape can have each acted on once more after the receiver restarts, or has forgotten it.
