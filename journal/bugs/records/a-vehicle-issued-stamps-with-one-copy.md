# A vehicle issued stamps with one copy, among sound neighbours

Seen once in the target as 8,000 processes, and then found by a developer (a model) in the copies of simulated stamps.

**How it showed.** On a trunk road with 230 vehicles, 35 stamps of 5,414 were issued with one or two copies. With a blast it was 183 of 8,424. Fixed devices were in range all along. The checker says nothing of that until such a vehicle is destroyed, and none was.

**Cause.** A device issues a stamp short once it has no peer left to ask. In traffic, a vehicle can go a minute or more without being heard by any of the devices that it hears, and so has no peers.

**Fix.** While it hears a fixed device that is no peer, a vehicle waits, and the stamp is in doubt after 20 s. Its own transmitter may have failed, so after three minutes of that it issues as before. On the same seed, run for 190 s, none of 4,243 is short.

**Test.** `HandOver.AVehicleThatHearsDevicesItHasNotMetIssuesNothingShortForThreeMinutes`, and `HostileAir.ADeviceIsUnmetWhileItIsHeardAndEchoesNothing`.

**Cost.** Some of those stamps are now in doubt: 98.7% of the vehicles' were issued in that run, and 99.5% in the longer one before.

**What failed.** A vehicle whose turns are thinned out reviews its slot a third as often, so we guessed that it stayed in a bad one. Moving after six reviews with under two neighbours, and keeping out of the sweep before it has a group, together left 20 stamps unissued for 22, and 76% of vehicles tight for 78%. [The patch](../../../experiments/air/unmet-vehicles.patch) applies to `1d4d1ea7`, and the bits of `X` in the environment choose its parts. Why they are unheard was not traced.

**What is left.** A fixed device that hears neighbours which do not hear it still issues short.
