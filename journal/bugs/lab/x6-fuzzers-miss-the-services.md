# X6: the fuzzers missed much of the device

Found by a reviewer of the tests (a model): they never reached 210 of the 586 functions of mac, net, log and roster, and no test of whole mines had several channels.

The mine of `liar` and `forger` has no gateway, roster update, restart or sleeping radio, and only beacons' frames were bent. The new target `services` has all of those, and
bends every frame. After seven minutes on a loaded machine it had covered 22,911 edges, against 16,799 for `forger`. Neither, nor `messages`, found a crash.

That is weak evidence: it made only 122 runs, as one is 130 s of eight devices under the sanitizers. Which functions it still misses was not counted.
The sweep's mines with channels are in the tests again (X1), but `scenarios/faults` is still on one channel.
