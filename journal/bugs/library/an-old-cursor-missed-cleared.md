# A consumer that polled with a cursor of 0.7 missed `cleared`

It was a known issue, and the fixer (a model) reproduced it. With the file `told` absent, as after 0.7, a consumer polled and had no news. A cover then ended 3,000 doubts, and it was told of none.

**Cause.** The poll worked out which doubts its cursor's sum stood for. That was saved only along with a line, and there was none. By the next poll the doubts were gone, and nothing explained the sum.

**Fix.** It is saved after each review. A doubt that ends before the first run of 0.8 is still only warned of, as a sum does not name what it is of.

**Test.** `tests/stream/revisions.py`.
