# A gateway that is restarted at once serves no mirror for five seconds

Found by CI, in one run of `private_fstab_stops_the_archive` on a busy host.

**How it showed.** The case kills its gateway and starts it again. The gateway answered, but `mirror` got "Connection refused", and the log had "Address already in use".

**Cause.** The outlet and the page are programs of their own, which end when they see the daemon's end of their line close. After a kill that takes a moment, and on a busy host the next daemon's outlet can come first. It gave up at once, and was started again after five seconds. Every case that restarts a gateway had this race.

**Fix.** Both programs try for two seconds before they say why they cannot start. The daemon waits for their word, so an address that another program really holds now delays its start by that much.

**Test.** `host/restarted_gateway_finds_its_port_taken.py`.
