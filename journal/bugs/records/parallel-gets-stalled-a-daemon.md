# Many gets at once stalled a daemon

Found by a tester that had not written the code (a model), with no fault but two far devices that had been off.

**How it showed.** 200 clients each fetched a record twice a second. The daemon gave 16 a second, an alarm waited 15 to 41 s, and the device lost its neighbours.

**Cause.** After every frame, disk result and request, `Clearance::run` looked again at each waiting `get`, and each look assessed the whole log. So the work was the product of the events and the waiters, and the waiters caused the events.

| option | against it |
| --- | --- |
| share one assessment among waiters | each counts only words since its own request, so few could share |
| look only when a word has come | many things end a wait, such as a neighbour's silence, and each would need a hook |
| look at all, but seldom | each pass would still hold the loop for 200 assessments |
| **eight looks at a time, each 16 ms, in turn** | parallel gets are limited to 500 a second |

Only the last was built.

**Fix.** That. With eight or fewer waiting, nothing changes. The same load now gets 205 records a second, and alarms take at most 0.1 s.

**Test.** `records/gets_hold_up_a_device.py`.
