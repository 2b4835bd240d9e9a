# A restarted MQTT bridge read all plain stamps again

Found by a tester that had not written the code (a model). 0.7 did the same.

**How it showed.** After an ordinary restart, an alarm waited 40 s while 400,000 stamps with no data were read again.

**Cause.** The cursor moved only with a message that was published.

**Fix.** It moves past the others too, once a second, so that they do not keep the disk busy.

**Test.** `clients/restarted_bridge_reads_all_plain_stamps_again.py`.
