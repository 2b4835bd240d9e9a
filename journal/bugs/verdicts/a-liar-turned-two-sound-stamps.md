# One liar turned the order of two sound stamps

Found by a tester that had not written the code (a model).

**How it showed.** A sealed device shifted its own trails by 6.5 ms. The timeline then reversed two other devices' stamps, 100 µs apart, in a bundle that verified. `compare` said `cannot tell`.

**Cause.** A row inherited the orders of the nearest row before it. So A before B on a group's clock, and B before C in hindsight, gave A before C on B's word.

**Fix.** [Orders rest on two rows alone](../../archive/orders-without-a-chain.md).

**Left.** The forger's own stamps still get false orders, as hindsight time rests on an issuer's own trails. `pairs.md` had said that no order rests on trails, and is corrected.

**Tests.** `Timeline.NoLiarTurnsTheOrderOfTwoSoundRows...`, and the forger in `test_any_accident.py`.
