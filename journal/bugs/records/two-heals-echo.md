# Two heals echoed, and exposed a calm mine twice a minute

Found by a tester that had not written the code (a model).

**How it showed.** With no survey, after two heals 30 s apart, all watched devices reported clear stamps as exposed again and again, still after 200 s. It is the likely cause of a gateway that was once shown as exposed in calm.

**Cause.** News of an opening that came within a minute of the last was put off, and then sent as new. Two sides that were out of step passed it to and fro, and each time it voided all lists.

**Fix.** The news carries its age, and is ignored unless it is later than the last. Devices of 0.7 skip that byte.

**Test.** `Exposure.DoesNotComeBackWithTheEchoOfTwoHeals`.
