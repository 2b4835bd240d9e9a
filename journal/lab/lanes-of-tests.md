# Lanes of tests

The tests run in lanes at once, by priority and with the longest first, and no test holds more than one scenario. What limits the lane of real daemons is the disk's write queue, and not the processors.

## The problem

`.ci/run` took 31 to 39 minutes on 32 cores. Its first phase lasted as long as one test, `faults_liars`, which ran 17 scenarios in turn for 1,577 s. Sixteen timed tests then waited for a quiet machine, and took 11 minutes more. Three old releases were built in the middle of other tests, each with a compiler for every core. `scripts/test` failed on a fresh machine, as only `.ci/run` installed `promtool`.

An earlier study counted over 40,000 processor seconds for a run with cold caches: 4,700 to build, 26,000 in tests and about 12,000 in clang-tidy. Fifteen minutes of 32 cores are 28,800. It also found that load failed no test, but that new seeds did: 2 of 114 runs, one of them because an expected failure passed.

We measured the 633 tests of real processes: 82,000 s of waiting and 10,000 s of processor, of which 1,700 built old releases. The longest waits 660 s. So about 100 places finish them as soon as any number would.

## What was tried

| option | result | kept |
| --- | --- | --- |
| a test for each fault scenario and each of the sweep's, the surface's and the joining tests | six tests of faults became 73, with the same scenarios, seeds and limits | yes |
| start the longest first, by recorded times | replaces four lists of names that were kept by hand | yes |
| simulations, linters and sanitizers in the idle scheduling class | a daemon that wakes takes such a core at once, so the timed tests need no phase of their own | yes |
| clang-tidy 22 for 14 | 4.9 and 6.1 s for 11.7 and 17.7 on two files, without the analyzer. The whole tree takes 7,000 s. Its checks that 14 lacked are on only where the code passed them. The old ones found about 40 new places, which were mended or marked | yes |
| old releases built before the tests, through ccache | 1,700 s when cold, and seconds when warm | yes |
| an expected failure tries up to six seeds | a change to the air no longer fails a test by hiding a rare bug. Any other breach on those seeds still fails it | yes |
| link-time optimisation of the simulator | 31.2 s against 28.7 on `buried-gateway`, one run each on a busy host, with the same output | no |
| mimalloc or jemalloc under that | 31.8 s each | no |
| 160 or 200 daemon cases at once | see below | no: 96 |
| the daemons' folders in memory | not run. It would hide every race that a slow sync opens | no |

The simulator's profile is flat. On `buried-gateway` the top function has 6%, and reading the roster's survey again and again has about 10% in all. Halving its time needs less work in the device, and no flag of the compiler.

## The wrong guess: that waiting daemons cost nothing

With 160 cases at once there were 1,700 daemons, and other work filled the processors. One `fdatasync` then took 0.3 to 0.5 s, and cases failed in their set-up. The disk itself was busy for 12% of the time, with nothing in flight. About 800 threads stood in `wbt_wait`: Linux's writeback throttle hands its few slots to waiters one by one, so when a woken waiter must queue for a processor, the disk moves at the pace of the scheduler. Going down to 96 places did not cure that while other work at normal priority filled the cores. Ending the cases did, within a minute.

So whatever fills the cores beside real daemons must be in the idle class, and must not sync files itself. The inquiry's tests do sync, and so stay in the daemons' lane. A whole run still needs a machine of its own.

## The result

One whole run in a fresh clone took 15.5 minutes on 32 quiet cores, with most of the compiler's and the linter's caches warm. Its lanes took 480, 811 and 856 s, for 16, 780 and 369 tests. With cold caches it has about 12,000 processor seconds more to do, which is six minutes by arithmetic, and was not measured. `-L quick` took 3 minutes 40 s on two cores.

## When the tests had grown: two lanes

With 887 tests of real processes, each whole run failed another timed test: a stamp asked for in a pause was never issued, a width was 3% over, or sound devices were called silent. They looked like three bugs of the product. A probe that appended and synced a file twenty times a second showed one cause. In the first minutes a sync took 0.5 to 5 s, while a sleep of 10 ms was never 7 ms late. Up to 1,100 threads stood in `rq_qos_wait`, with nothing in flight.

| guess or change | what was measured |
| --- | --- |
| the file system's journal is held by an idle task | wrong: that disk has no journal. 64 idle writers beside a build left a sync at 10 ms or less |
| idle tasks wait in the throttle's queue | right, but not all of it. `store_test` and the firmware's `cmake` were there in most samples. Taking one idle `cmake` out of that class took a sync from 0.41 s to 0.08, and the disk from 4,700 writes a second to 8,400. With none of the run's own left, 18 tests still failed, beside other work |
| the demand is simply too high | right. The timed tests, whose labs run up to 20 times as fast as true time, wrote half of 6,500 pages a second. All the failures began in those minutes, and the next 400 tests had none |
| a loop device with a journal, to merge syncs | worse: 4,000 syncs a second against 8,000, and a p99 of 0.19 s against 0.10 |
| other work in the idle class is harmless | wrong, if it has a session of its own. Linux shares the cores between sessions first, and heeds the class only inside one |

So the timed tests now share a lane with the other real processes, go first, and take six places each. The rest start as those end, and no longer all at once. Simulations keep their files in memory, and no compiler runs in the idle class. No test's limit or timing changed.

`restarts_in_turn` then failed once more, at 1.65 times its calm width where 1.5 is allowed. Its calm half-minute now fell on a quiet host, and its restarts on a filling one. Six copies that restarted nothing were widened by 0.97 to 1.43 times by the host alone. So the three cases that compare widths over minutes run after the other real processes, unchanged.
