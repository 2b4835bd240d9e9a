# O901: A vehicle that a neighbour still heard was called dead

A vehicle that any reporting device still hears is now late, and not dead.

A device was excused only if more neighbours kept it than had lost it. Every device that a vehicle has passed has lost it, so those outvoted the one beside it.

One liar can now keep a dead vehicle late, for the ten minutes after which no word excuses a device.

**Test.** `MineViewTest.AVehicleThatANeighbourStillHearsIsNotDead`.
