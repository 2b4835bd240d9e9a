# The gas monitor lost readings when it was stopped

Found by a tester (a model) that was given [the first fix](miniseed-held-its-last-record.md) to break.

**How it showed.** Beside a sensor of 500 readings a second, SIGTERM lost 99: they were in no file, and no longer in the pipe. And Ctrl-C on `gas_monitor.py | tee log` lost the 10 that waited behind a slow stamp.

**Cause.** The signal ended the queue, but the listener went on reading into it. And the same key ends the reader of its output, so the next `print` raised before the queue was saved.

**Fix.** The listener itself stops at the signal, after the whole lines that the pipe holds, and then ends the queue. Output that cannot be written is dropped.

**Test.** `host/gas_monitor_loses_readings_when_stopped.py`.
