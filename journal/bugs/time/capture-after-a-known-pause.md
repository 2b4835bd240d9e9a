# A capture is signed wrong after its daemon knows of a pause

Found by an independent tester of the clients (a model).

**How it showed.** A capture that was taken just after a pause of 10 s was stamped by the next start, 9.7 s early and ±40 µs.

**Cause.** The old evidence was held against the present with no time of its own, so it gave only bounds on UTC. A mine with no feed was never checked, nor was a start that had no bounds yet.

**Fix.** The recalled answer is held against the present on every scale that they share. Each moment also keeps its chip's lead on the counter, and gives no time once that has grown by a second.

Captures from just before the pause, or before a chip is set forward, lose their time too. With no chip, and no neighbour heard yet, it is V433.

**Test.** `clients/pause_is_known_but_a_capture_is_stamped_wrong.py`, `Recalling.NoneDoesOnce*`.
