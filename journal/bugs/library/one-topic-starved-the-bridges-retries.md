# One unheard topic starved the MQTT bridge's retries

Found by a tester that had not written the code (a model).

**How it showed.** An alarm that found no subscriber was never repeated while another sensor, to which nobody subscribed, rang each second.

**Cause.** Any message that was put off made all retries of its kind rest for 2 s. First tries do not rest, so they renewed the rest for ever.

**Fix.** Only a retry that is put off begins a rest. A rest for each topic would let a thousand refused topics keep the link full.

**Test.** `clients/one_unheard_topic_starves_the_bridges_retries.py`.
