# Trails across a power cut

Trails are saved unsigned every 20 s, and the next start signs them.

Three to six trails share one signature, and waited in memory for it. A power cut so lost up to two minutes of them, just before the moment that an inquiry cares about.

| option | verdict |
| --- | --- |
| Sign each at once | by count, about 16 bytes a second to upload for each device, against 6. Journals are already a fifth or more of all uploads |
| Save a signed draft, and replace it as it grows | an old disk would bring back a second entry for one place, which is the proof of a fork |
| Let the next start finish the old journal | the same |
| **Save them unsigned, and let the next start sign them into its own journal** | built. It costs a small write every 20 s, and no air until a power cut |

The row is emptied in the same write that stores the entry, so each trail is signed exactly once, however often the power fails. An old disk only repeats trails, and readers pass over those.
A note names its own start, so earlier readers ignore these. `trace`, pairs and unbroken stretches use them. Heads and the order of starts do not.

A device that is destroyed never signs its last ones. Around a burst or a collapse it signs everything within 30 s, and otherwise its neighbours' trails still name it.
