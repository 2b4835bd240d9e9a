# The target on real machines

## The first question

`working-mine.toml`'s 4,100 processes fill 32 cores, and fell 15 s behind in the cold start. `rockburst.toml` has 8,000, and much more load, so one machine cannot run it at speed 1.

Does it keep its time, and get its stamps out, as processes on several machines, with real delay between them and clocks that drift apart? What breaks first?
Twelve machines of 8 cores give 83 devices a core, against the 128 that only just sufficed with no accident.

**It ran at a quarter of its speed**, 74 s behind after 95, with a quarter to two thirds of each machine idle. We stopped it there. The machines were virtual, with tunnels between them and a round trip of about 3 ms.

| at that speed, in the cold start | the two hosts of the trunk roads | each of the other ten |
| --- | --- | --- |
| devices, with the vehicles that drive there longest | 950 | 610 |
| datagrams a second from other hosts; to them | 42,000 to 50,000; 27,000 to 37,000 | about 11,000; 14,000 |
| on loopback | 21,000 to 29,000 | about 16,000 |

Within a host, a frame is sent only to radios that listen. Between hosts it went to everybody in reach, one datagram each, and most vehicles are away from their host most of the time.
The tunnel's one thread took 11 µs a packet, and was nearly full. Loopback hosts had hidden that, and so had mines with few vehicles.
