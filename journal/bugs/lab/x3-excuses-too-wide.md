# X3: excuses that were too wide

Found by a reviewer of the tests (a model).

- The sweep judged only the group interval after any `kill`, even of one device. It now asks the checker whether so many voters restarted that the rest were no quorum.
  `Trial::long_slew` is gone, and with it a difference between a drawn trial and its saved scenario, which counted every `kill`.
- A jam of just over a quarter of the channels excused lost records and missing flags. It now must take half of the frames, by its share of the channels times its loss,
  which is what a bad link always needed (`drowns`).

A reviewer of these changes (a model) saw that the first had newly excused rolling upgrades, as a `stop` counts as a restart. It now needs a `kill` too. The same reviewer
saw that a promise broken in the short calm was forgiven if the long one passed, which it no longer is.

None of the 200 fixed seeds failed by either change.
