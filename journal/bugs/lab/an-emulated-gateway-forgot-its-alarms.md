# U43: An emulated gateway did not show its earlier alarms again

Found by a tester that had not written the code (a model), in a recorded storm.

**How it showed.** After a power cut, a gateway of the lab lacked alarms that were in its own archive.

**Cause.** The lab's platform never said where the archive is, so nothing was recalled from it.

**Fix.** It says so. Gateways that share one archive read it only at their start. Following it would show them alarms that had reached only another, even with their cable cut, and every gateway would read every stamp.

**Test.** `lab/emulated_gateway_recalls_its_alarms.py`. Its first form emptied the disk, and passed without the fix, as the lab then leaves the saved board.

**Cost.** A thread for each emulated gateway, as a real one has.
