# Alarms waited for others' reading

Found by an independent tester of the clients (a model).

## How it showed

A paused consumer held another's alarm for good, and a keyed alarm waited 5 s while old events were read again. Another tester (a model) held alarms for over two minutes with one burst of requests for proofs.

## Cause

Each shared a lock or a turn that had no limit.

## Fix

A consumer waits a second for the index of tries, and then makes its own. Whichever consumer passes a multiple of 1,024 items moves that index on, and only keyed entries are verified for it. A first fix counted 10,000 items from each consumer's own start, so one that was restarted or run now and then never moved it. A gateway reads about 2,048 places in a turn, and keeps half of its queue from readers. A mirror reads back on another thread than its news.

## Test

`tests/bugs/clients/paused_consumer_holds_up_alarms.py`, `tests/bugs/clients/keyed_alarm_waits_for_the_whole_archive.py`, `tests/bugs/clients/polling_consumer_waits_for_the_whole_archive.py`, `tests/bugs/guards/one_burst_of_questions_stops_all_alarms.py`.

`archive/alarm_waits_behind_a_relief.py` covers the mirror's thread.

## Cost

A consumer that makes its own index reads the archive through.

## A follower that had nothing to tell

`keyed_alarm_waits_for_the_whole_archive.py` later failed twice, at 2.8 and 2.6 s. We first blamed the host's load, and gave the case a higher priority, which changed nothing.

A follower waited up to 10 s at its start for the first judgement, if the archive had any item past its cursor. Trails arrive all the time, so it nearly always had. A million readings take 4 s of processor to judge, and the case leaves 5. The follower now waits only if it has an event to tell. On that archive it reaches its loop in 55 ms, against 2.9 s.
