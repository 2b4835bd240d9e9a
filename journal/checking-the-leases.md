# Checking the leases

The sweep had run hundreds of seeds on the lease protocol with no wrong answer. But a voter that breaks its pledge shows there only if it is the one
sound voter that two quorums share, and nine others are faulty. So each owner of state needed a check of its own.

## What found what

| fault | found by | shown by |
| --- | --- | --- |
| After a restart, merely considering its old group freed a voter for any other | reading | `voter_test.cpp`, and the model's `NO_MEMORY` |
| A line told 30 s early was believed 20 s later, and stayed fresh into the next liar's turn | reading | `peers_test.cpp`, and the model's `NO_LEAD_WHEN_TOLD` |
| An undertaking, widened for the calendar's tick, was then taken as leave to vote | reading | `durable_state_test.cpp` |
| A write that failed was assumed not to have landed | reading | `durable_state_test.cpp` |
| A line stayed fresh by reading slow | reading | `footing_test.cpp` |
| In a datum of two, a liar and a wrong calendar could set the mark | reading | `footing_test.cpp` |
| An heir on its parent's very course got no date for an exact lease from its first votes | a test of width | `margin_test.cpp` |

The random tests of the voter found the first again by themselves, at the 53rd seed. Neither they nor the models found a wrong answer that reading had missed.

## Why the tests know the real time

Comparing a grant with the voter's own bands would repeat the voter's arithmetic. `test_group.h` keeps each member's true clock and every piece of its line, so
`test_lease.h` can ask the only question that matters: does one time line keep both grants?

Of 36 changes made to the source to break a rule, 33 failed a test at first. The others needed scripted cases. Random groups never bend between two exact surveys, and
are never a whole calendar tick apart, so a voter that ignored the tick merely refused to vote.

## How large a model

| voters | groups | restarts | result |
| --- | --- | --- | --- |
| 3 sound, 1 faulty | 2 | no | 123,006 states |
| 1 | 3 | yes | 265,331 states |
| 2 | 2 | yes | 990,025 states |
| 3 sound, 1 faulty | 2 | yes | past 1 GB at 7.6 million states, with no error |
| 3 sound, 1 faulty | 3 | no | not finished in 25 s |

So quorums and disks are searched apart. That loses little, as any two leases are joined by one voter. Letting members hold every vote ever sent, in place of
modelling loss and delay, only adds leases, and needs no channels.
