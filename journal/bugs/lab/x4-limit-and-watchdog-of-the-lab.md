# X4: the lab's limit was too low, and it lost its watchdog

Found by a reviewer of the tests (a model), who also sketched both cures.

- The physical limit left out the sensing and switching that each queued frame waits for, when the radio does not stamp frames itself. No protocol can remove that, so sound mines
  such as seed 7100162 failed the sweep. It is now added to each link's bias, for such radios only.
- After a counter stepped back, the simulator worked out a device's next timer afresh from the stepped counter, and so slept for the length of the step. The bound assumes a
  watchdog that does not rest on the counter, as the daemon has. A timer is now at most a second later than it was due.

Both make the lab ask less, where it had asked for what is not promised.
