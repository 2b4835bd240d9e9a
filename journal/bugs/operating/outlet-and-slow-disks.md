# A slow mirror was cut off, and a hung outlet hung its daemon

Found by reading the code.

**How it showed.** A mirror that was held up for 20 s between questions failed its run. A daemon waited for ever for an outlet that its disk would not let die.

**Cause.** One timeout served both a message and the pause before it. `waitpid` had none.

**Fix.** After 20 s the outlet lets go of its files, and waits ten minutes more while TCP keepalive shows the host to be there. The daemon waits a second for its child.

**Test.** `tests/bugs/storage/slow_mirror_is_cut_off.py` and `tests/bugs/storage/hung_outlet_hangs_its_daemon.py`.
