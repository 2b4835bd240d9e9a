# Linux hosts in the sweep

`sweep --installed` draws the faults of Linux hosts, and leaves the fixed seeds as they are.

Testers on real daemons found most of the ways in which time ran backward or never came back. The sweep had missed them, as its mines had better ratings than `roster init` gives,
and its hosts never stalled briefly, never had their calendars set while they ran, and signed every update on a perfect clock.

| option | outcome |
| --- | --- |
| Add those faults to the usual draw | Not done. It would redraw the 200 fixed seeds, and so hide whatever they show |
| A draw of its own, `--installed` | Chosen. The fixed seeds stay as they are |

The first 300 seeds gave four failures. Three were the checker's: it took an era's date for true time, and so for the earliest that the era could start. Our first guess, that such a date is raised to the roster's own, was wrong: the era carries on the last one's time.
Seed 229 was the product's: a liar that is one of two anchors kept all others 900 us wide.

What it still lacks: the simulator calls a device and publishes its answer in one step, so a stall cannot fall between the two. Only the cases on real daemons try that.
