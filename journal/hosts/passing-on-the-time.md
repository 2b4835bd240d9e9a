# Passing on the time

After a partial reboot neighbours tell their bounds, so two survivors bring the time back.

After a partial reboot some devices know mesh time, and the voters that need it do not. Bounds could reach them only through the datum's members.

| option | verdict |
| --- | --- |
| A last-resort cause that founds a datum of members with bounds | Needs two or three survivors in one clique, a flag to find them, and a rule that keeps it off the small side of a split |
| Neighbours tell their bounds, and a device takes the second-best edges | Chosen. It is the survey's own rule, so it adds no assumption, and it changes no founding |

Bounds are told only while the group has no lease and voters say that the earlier time is unknown or another. That costs about 15 bytes a beacon then, and nothing otherwise.
They carry their own reading of the sender's counter, as a payload may come in a beacon whose claim is older.

Voters that get bounds may then rule the group's time out. So a refused group had to be replaceable whatever pedigree it claims: it ranks last, and any other remembered time is a cause.
One liar on the small side of a split must not have a good group given up, so a refusal takes more voters than can lie, or enough to deny a quorum.

Bounds that a calendar carried from a disk are marked, and take three neighbours.

Two survivors at the end of a tunnel of 13 bring the time back. One cannot, as it looks exactly like a liar.
