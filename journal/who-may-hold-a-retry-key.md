# Who may hold a retry key

A key gets a new stamp only once its first is known not to exist. Each stamp has two holders, so a device that may lack entries needs two things: to know that
it may, and answers from all but one of those that may hold them. A dozen bugs were each a gap in one of the two.

| it must know | by | bugs |
| --- | --- | --- |
| that its disk may lack entries | a mark that is on the disk before any key can be elsewhere, and that only answers clear | R71, R72 |
| that it has no past at all | a mark that is made with its key | L40, R67 |
| that its disk is old | all but one neighbour's answer, at every start | R88 |
| who may hold its entries | its neighbours, who remember whom it heard, and the vehicles that said so | R10, R73, R81 |

The last was first guessed from whom the neighbours missed themselves. But holders are chosen for having the fewest neighbours in common with the rest, so they
are just the ones that nobody misses. Each device already tells its neighbours whom it hears, so they keep that, and the only new traffic is a vehicle's word,
and a few bytes in the answers to an empty disk.

| nothing can know | so | open as |
| --- | --- | --- |
| a backup from a sound disk, with no holder in reach | it stamps, or no device could after a power cut behind a fall | R68 |
| holders that are away from ones that are destroyed | it stamps after ten minutes | R67 |
| an unmarked new folder from a lost disk, with nobody in reach | it waits | L40 |
| vehicles that took copies unheard | it stamps | R73 |
| where a vehicle with an empty disk has been | it stamps | R84 |
| a key of which every copy in the mine is erased | it stamps | R36 |
