# L3: Python's `late` left out the wait for the interpreter

Found by an independent tester of the clients (a model). Beside one busy thread, shots were 5 ms late while `late` said 35 us.

## Cause

`late` was read with the interpreter's lock released, and each accessor released it again.

## Fix

The last call of a sleep, and every call that cannot wait, keep the lock. That alone was honest but useless: no shot of 40 was then in time. So a
client also wakes early by as long as it last waited for the lock. A fixed lead was rejected, as it would hold up idle threads for nothing.

At first any wait earned a lead. A tester of the fixes (a model) found that six idle sleepers then fed each other's leads, and up to 40% of ticks were
over 200 us late. Only a wait of about the switch interval counts, and not one that another sleeper's lead caused.

## Test

`LibraryTest.test_late_includes_the_wait_for_a_busy_interpreter`.

## Cost

Beside a busy thread, a sleeper keeps the interpreter for about 1 ms before its target. On a device with no shared page, it keeps it during a question
to the daemon.
