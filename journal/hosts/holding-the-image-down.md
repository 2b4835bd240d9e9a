# Holding the firmware image down

Shared sorts and linker options took tens of kilobytes off the firmware, which still grew to 745 KB.

Chained receipts, dense trails and recovery took the image from 675 KB to over 727, against a guard of 690. No function is over 11 KB, so the cure had to be general.
The core grew between these trials, so each row is against the image just before it.

| change | result |
| --- | --- |
| Five passes off and `uninlined-function-insns=8`, chosen on two files without link-time optimisation | 2 KB larger. What that sample says of inlining does not hold for the whole image |
| Clang 14 with `-Oz`, its outliner and folding of equal functions | 762 KB. The guess was a fifth smaller |
| No sized deallocation or loop passes, and structures split into scalars | 722 KB, though the core had grown |
| One sort for all types, which orders places and then swaps the items | 21 KB smaller. There were 29 copies. It makes the library's comparisons in the library's order, so ties fall as on a host |
| `max-inline-insns-size=3` | 17 KB larger |
| `uninlined-function-insns=0` | 2 KB smaller |
| No streams, four more sorts and one partition | 10 KB smaller: 689 KB. It was `mallinfo` that brought in the streams |

What is left to take: libsodium's table of 31 KB, 148 `std::function`s at 5 KB for their managers alone, and 16 KB of map and vector growth.

Later fixes took it to 690,572 bytes, and the guard was raised to 692,000 with nothing cut.

Joining, gateways' questions and the new ways for copies took it to 714,444, and the guard was raised to 725,000, again with nothing cut. Taking libsodium's table would mean keeping our own copy of its signing code.
The flood's peak of RAM went from 458,516 bytes to 487,236, for no known cause, and its guard from 480,000 to 500,000.
On two later builds that peak was 515,244 and 453,804, so one tape says little about it.

Seals, walks and the watch for pauses took it to 753,828, against a guard of 745,000. Three small deques became vectors, and the stable sort became the other one with ties broken by place: about 7 KB.
Of 63 more options, tried on two files, only `-fno-expensive-optimizations` gave as much as 1%. With five that gave a little, it took 4.7 KB from the image.

## Room for the fixes of 0.6

The fixes took the image past its guard, to 746,276 bytes. Each of these was tried on the whole image.

| change | bytes |
| --- | --- |
| link-time optimization of libsodium, but for its wiping and comparing | -5,000 |
| LLD, folding equal functions | -3,600 |
| `-fmerge-all-constants`, and letting functions that are called once always be inlined | -640 |
| `-fconserve-stack`, not kept | +4,200 |
| inlining only small functions that are called once, not kept | +7,800 |

Gold folded as much as LLD, but its image did not start. A partial link before LLD lost the whole-program view, and was 42 kB larger. We expected 15 kB from folding, but GCC had already taken most of that.
