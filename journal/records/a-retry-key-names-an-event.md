# A retry key names an event

A device catches up for at most 12 s and then logs the event, and inquiries fold its tries. That removed 2,600 lines.

## The problem

Version 0.4 promised that a key stamps once. To keep that, a device had to prove a key unused, so it had to hear from whoever might hold its lost stamps.
[A dozen fixes](who-may-hold-a-retry-key.md) each taught it one more way to learn who that was. Four bugs were left, in two pairs that pull against each other:

| the device | so | open as |
| --- | --- | --- |
| stamps when it cannot know: a folder restored behind a cut, a vehicle that has left its holders | the timeline has two events, one at the wrong time | R67, R68 |
| waits when it cannot know: an empty disk beside two dead devices | a synchronized device with four neighbours logs no keyed event. One waited 580 s for devices that were never in its reach | L40 |
| guesses from file names and labels whether a retry is the same event | a renamed file is in doubt for good | L63 |

A retry with its first capture was also refused after a restore, and `Refused` meant "in no log" while the stamp had three copies.

## Options

| option | result |
| --- | --- |
| Wait for holders, as 0.4 did | The two histories look alike from the device, so each cure of one pair is a case of the other |
| Look only on the local disk, and stamp a miss at once | Not built. The usual case, an empty disk among its old neighbours, would give every retry a second stamp, when the first is a second away |
| Mark a stamp as a possible repeat | Not built. A restored folder cannot know to set the mark |
| **Catch up from those in reach for at most 12 s, then log; fold the tries afterwards** | Chosen |

The property test restarts a device on sound, empty, old and damaged disks, with any neighbours away: 40 seeds of 30 requests. Every request is issued within 14 s, and
gets an earlier record exactly when one is in reach. The device's part removed about 2,600 lines net, tests included: holders' lists of erased keys, each neighbour's memory
of who else might hold a log, vehicles' announcements, the mark of an unstarted folder, and the command's guessing among files.

## Details that were decided

- **The label is part of the name.** A row is filed under a digest of key, content and label, so an erased record needs no guess about whose it was. A row of 0.4 counts only if its record is still there to show the label.
- **A capture of an earlier start.** The first idea was a counter reading far below zero, which holders already do not date. The audit reads counters in about ten places, for backdating, the ends of a start
  and faults, and each would have needed an exception. The stamp instead has the reading at which it was logged, and a reason that says so. Three places must heed that: receipts, notes and order by counter.
  With no key such a capture is still refused, as that answer is true, and programs rely on it.
- **`Refused`** could have been redefined as "this try only". A client that drops a refused event would then still be misled on a restored disk. So a device that has not heard its neighbours answers in doubt.
- **Crowds.** Among 60 neighbours the radio has a few partners, and the old holders may not be among them. Neighbours used to name them. Now a device that was known before its disk was empty seeks all
  that its neighbours hear, six at a time. A first start does not, as nobody knew it.

## What it costs

After a lost disk, a key whose record had been erased everywhere but the archives gets a new stamp, where 0.4 answered with the old id. `--out` and `--out-dir` no longer find each other's stamps.

## A try with its capture, and then one without

A tester (a model) captured an event, tried it after a restart, restored the folder, and tried it again with no capture. The second try had a time and the first none, so the second stood for the event,
and `compare` put it 7.85 s after one that it preceded. The usual history, a timed first try and then a retry with its capture, left the same two records.

| option | result |
| --- | --- |
| tell clients always to give the same capture | was in the manual; the answer stayed wrong |
| doubt every event with an undated retry | doubts the usual history, which is sound |
| **sign the capture** | 17 bytes on a rare stamp. It counts as a try of the start that it names, so the two histories differ |

## Two answers that were still wrong

A record of clients' calls under faults showed a stamp with three copies answered *in doubt*, when it was retried after a restart by a device that nobody could hear. The retry sought its copies again and reported that attempt.
Answering at once from the disk would be quicker, but would not replace a holder that had meanwhile lost its copy. So the attempt stays, and its failure gives the record with the copies that can be confirmed.

The library captures the counter for an event that has none, so that a busy daemon does not date it late. Sent again after a restart, that capture was of an earlier start, and the event had no time for good.
The caller had named no instant, and its own retry would have got a time. Dropping the capture on every new connection would lose it needlessly, so the request marks it, and only a later start ignores it.
