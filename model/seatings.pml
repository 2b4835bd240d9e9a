/* Seats that move while saves fail. See src/device/timekeeper/{vote_duty,durable_state}.cpp.
 *
 * Three seatings have the voters {0,1,2}, {0,1,2,3} and {1,2,3}. Quorums of consecutive ones meet, but {0,1} of the
 * first and {2,3} of the last do not. The authority signs the next once a quorum has voted in this one. With ERAS, the
 * three are eras, and a voter that leaves one forgets its pledges in it. The roster and the timekeeper's row are saved
 * apart. Either save may fail, or land and still be reported as failed, and a voter may restart at any time.
 *
 * Each name that begins with NO_ removes one rule. FIND_LAST shows that the last seating does vote. */

#define VOTERS 4
#define LAST 2
#define seated(voter, seating) (!(seating == 0 && voter == 3) && !(seating == LAST && voter == 0))
#define has(set, voter) ((set >> voter) & 1)
#define is_quorum(set, seating) (has(set, 0) + has(set, 1) + has(set, 2) + has(set, 3) >= (seating == 1 -> 3 : 2))

byte newest;
byte roster[VOTERS], roster_on_disk[VOTERS];
byte row[VOTERS], confirmed[VOTERS]; /* The seating on the disk, and that which is known to be. */
byte voted;                          /* In the newest seating. */
byte voted_late;                     /* In the first, since the last was signed. */
byte furthest[VOTERS];

inline vote(voter) {
#ifdef ERAS
  assert(roster[voter] >= furthest[voter]);
  furthest[voter] = roster[voter];
#endif
  voted = (roster[voter] == newest -> voted | (1 << voter) : voted);
  voted_late = (newest == LAST && roster[voter] == 0 -> voted_late | (1 << voter) : voted_late);
  assert(!is_quorum(voted_late, 0));
#ifdef FIND_LAST
  assert(newest < LAST || !is_quorum(voted, LAST));
#endif
}

#if defined(NO_WAIT)
#define may_vote(voter) (confirmed[voter] <= roster[voter])
#elif defined(NO_MEMORY)
#define may_vote(voter) (confirmed[voter] >= roster[voter])
#else
#define may_vote(voter) (confirmed[voter] == roster[voter])
#endif

active [VOTERS] proctype device() {
  do
  :: d_step { newest < LAST && is_quorum(voted, newest) -> newest++; voted = 0 }
  :: roster[_pid] = newest
  :: roster_on_disk[_pid] = roster[_pid]
  :: d_step { roster[_pid] >= row[_pid] -> row[_pid] = roster[_pid] }
  :: confirmed[_pid] = row[_pid]
  :: d_step { roster[_pid] = roster_on_disk[_pid]; confirmed[_pid] = row[_pid] }
  :: d_step { seated(_pid, roster[_pid]) && may_vote(_pid) -> vote(_pid) }
  od
}
