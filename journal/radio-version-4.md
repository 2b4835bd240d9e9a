# Version 4 of the radio protocol

All changes to the wire went into one version. Devices of versions 3 and 4 ignore each other, and say so.

| where | what | for |
| --- | --- | --- |
| pieces and answers | two bytes that name the mine | C17 |
| the roster's announcements | its head | V8 |
| health | the roster's head, the whole group, when it was made, overdue copies, and a fork that is heard | O1, O6, V8 |
| the cable | how long a report took, and an answer to a stale message | O6, C8 |

Health needs no era, as the roster's version and head fix it. A census answer needs no "can vote", as a device that cannot does not answer.
