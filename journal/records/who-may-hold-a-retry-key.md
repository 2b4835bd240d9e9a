# Who may hold a retry key

A device with an empty disk waited for all that might hold its keys, which left bugs that no rule could cure.

**Status:** Replaced by [a retry key names an event](a-retry-key-names-an-event.md).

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

The later bugs were all something that lapsed by the clock while nobody had answered: the wait itself (R67), a neighbour's memory of the device (R94), and the keys of erased
entries (R36). So there is one rule. **Only an answer or a revocation takes a device off the list of those that an empty disk waits for**, and an answer includes the keys of what
was erased. A neighbour's memory ages only while the device is heard and says that it lacks nothing, as only then is it replacing the holders that it has lost.

Three limits are left. In each, two histories look the same to the device, and need opposite answers.

| nothing can tell | so | open as |
| --- | --- | --- |
| a key that is new from one whose holders nobody in reach knows of: a whole backup, a vehicle's new disk, vehicles that took copies unheard, holders that have lost their disks too | it stamps, or no device could after a power cut behind a fall, and no vehicle after a new disk | R68 |
| for a damaged store, holders that are away from ones that are destroyed | it stamps after ten minutes, as nobody may be there to revoke them | R67 |
| for an empty disk, the same; and an unmarked new folder from a lost disk | it waits | L40 |
