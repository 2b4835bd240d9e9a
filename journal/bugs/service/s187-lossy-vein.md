# S187: A lossy vein has no lasting time

Found in the lab by a model that was working on 0.5.

**How it showed.** Devices hear two each way, on four channels with 18% loss and a tenth of them faded. Over half of such mines have no lasting time. With no fades they keep it, at 240 to 470 µs.

**Cause.** Not traced.

**Fix.** None, so it is open. [Sharing the air](../../air/sharing-the-air.md) has the trials that were made on such a vein.

**Test.** `radio/lossy_vein_keeps_its_time.py`, an expected failure.
