# U37: `timeline` gave orders that damage had put in doubt

Known since `compare` began to withhold them.

**How it showed.** An archive lost the file with a device's accusations. `compare` gave its false stamp no order, but `timeline` did, and `shots` could prove it.

**Cause.** The rule was in the command line's code for single records.

**Fix.** `LostFlags` has it for all. It reads each watcher's journal once, and with a catalogue only around the span.

**What was not done.** As a finding it would reach bundles and `events` too. But a lost file is lost for good, and journals reach a gateway up to 30 minutes late, so every new event of a live archive would then be in doubt for that long. `verify` keeps to a caution. Bundles [now work it out too](a-bundle-dropped-the-doubt-of-damage.md).

**Test.** `tests/bugs/inquiry/damage_hides_an_accusation_in_silence.py`.
