# U12: Two members' leaps make a sound device blame its own clock

Fixed: a device blames its counter only for a step that all rulers but one show alike. Found by the sweep, with seed 4100288.

**How it showed.** Two members' counters leapt 70 s apart. A sound device then gave no time for 10 s, which broke 22 forecasts.

**Cause.** Any two rulers that jumped in one round were enough. [An earlier fix](sound-device-blames-its-clock.md) left out a ruler that had been seen to jump, which does not help a device that missed the first leap. The two steady rulers, which showed that its counter was sound, had no say.

**Cost.** A device whose counter steps while two members are faulty is left to its links to find that.

**Test.** `Survey.BlamesItsOwnClockOnly*`. The seed passes.
