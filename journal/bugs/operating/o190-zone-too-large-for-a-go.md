# O190: A large zone gets no GO

Found in the lab by a model that was working on 0.5.

**How it showed.** A sound zone gets no GO from one gateway past about 400 battery devices, or 200 in one tunnel, or 80 on one channel.

**Cause.** Every answer must come within 10 s, and a round trip costs about 0.11 s a hop.

**Fix.** None, so it is open. [Dating an answer by its own mesh time](../../hosts/asking-far-devices.md) would double the reach, but would rest on the clock that is in question.

**Test.** `Questions.DISABLED_OneGatewayClearsALongTunnelOnOneChannel`, an expected failure.
