# O741: A failed gateway with no cable was passed by

Found by an independent tester of the alarms' fixes (a model).

**How it showed.** Of three gateways with no cable, one had a full disk. It showed no alarm from two hops away.

**Cause.** Relays pass on their two best adverts, and the best of each side. A failed gateway ranked last and led no side.

**Fix.** Its advert says whether it has a cable to a working archive. If not, relays rank it only against other failed ones. To pass on every failed gateway's advert would be simpler, but would draw the whole mine's alarms by radio to one that gets them by cable.

**Cost.** While that lasts, up to two more adverts a round, and a journey for each alarm. A device serves only its two nearest failed gateways.

**Test.** `tests/bugs/fleet/failed_archive_of_three_is_passed_by.py`.
