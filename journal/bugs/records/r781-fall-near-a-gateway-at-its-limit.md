# R781: A fall near a gateway at its limit takes old stamps

An independent reviewer of the tests (a model) found that the case of [R5](r5-no-far-copy-near-a-busy-gateway.md) hid any loss at four stamps a second, as it always failed at six. The two loads now have a case each.

**How it showed.** At four a second among sleepers on one channel, a large fall sometimes takes stamps that are over a minute old. They were reported as exposed.

**Cause.** Not traced apart from [R2003](r2003-fall-near-a-busy-gateway.md), which is the same mine at six a second.

**Fix.** R2003's. Seeds 1 to 20 now lose none.

**Test.** `records/fall_near_a_gateway_at_its_limit.py`.
