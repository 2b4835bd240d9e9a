/* Undertakings that end, on disks that fail, and voters that vouch for leases which have ended. See
 * src/device/timekeeper/durable_state.cpp and src/device/groups/lease/{voter,tally}.cpp.
 *
 * Three sound voters and a faulty one lease mesh time to an old group, and then to a new one that is APART from it.
 * Mesh time may move by one unit in each tick. A write may fail, or land and be reported as failed, or be cut short.
 * The faulty voter grants everything and vouches for everything, so a lease takes two sound votes.
 *
 * Each name that begins with NO_ removes one rule. FIND_JOINED shows that two that forgot are vouched for. */

#define SOUND 3
#define APART 2
#define LASTS 2
#define END 6

byte tick = 1;
byte leased_at;             /* The last tick of a lease to the old group. */
byte votes;                 /* For the old group in this tick, one bit each. */
byte pledged[SOUND];        /* The last tick for which it may have voted for that. */
byte seen[SOUND];           /* The last lease that it saw, or 0. */
byte on_disk[SOUND];        /* The end of its undertaking, */
byte relied_on[SOUND];      /* and the earliest that it can be, for all that the voter knows. */
bool forgot[SOUND];         /* It has no calendar, so it cannot tell how far the two times are apart. */

#define min(a, b) ((a) < (b) -> (a) : (b))
#define is_clear(v) (!forgot[v] && pledged[v] + APART <= tick)
/* Whatever lease ran until `until` was within `until - seen` of the one that it saw. */
#define vouches(w, until) (seen[w] > 0 && APART + ((until) > seen[w] -> 2 * (until) - seen[w] : seen[w]) <= tick)
#ifdef NO_SECOND
#define is_joined(v) (pledged[v] < tick)
#else
#define is_joined(v) (vouches(0, pledged[v]) || vouches(1, pledged[v]) || vouches(2, pledged[v]))
#endif
#define counts(v) (is_clear(v) || is_joined(v))

inline write(v, end) {
  if
  :: on_disk[v] = end; relied_on[v] = end
#ifdef NO_DOUBT
  :: on_disk[v] = end
#else
  :: on_disk[v] = end; relied_on[v] = min(relied_on[v], end)
  :: relied_on[v] = min(relied_on[v], end)
#endif
  fi
}

#ifdef NO_END
#define may_vote(v) (relied_on[v] > 0)
#else
#define may_vote(v) (tick <= relied_on[v])
#endif

active [SOUND] proctype voter() {
  do
  :: d_step { _pid == 0 && tick < END -> tick++; votes = 0 }
  :: atomic { _pid < 2 -> write(_pid, tick + LASTS) }
  :: atomic { _pid < 2 -> write(_pid, pledged[_pid]) }
  /* The third only watches, which keeps the search small. It stands for voters that were cut off. */
  :: d_step { may_vote(_pid) -> pledged[_pid] = tick; votes = votes | (1 << _pid); leased_at = (votes == 3 -> tick : leased_at) }
  :: d_step { leased_at == tick -> seen[_pid] = tick }
  :: atomic {
       _pid < 2 -> pledged[_pid] = min(on_disk[_pid], tick); relied_on[_pid] = on_disk[_pid]; seen[_pid] = 0;
       if
       :: forgot[_pid] = true
       :: forgot[_pid] = false
       fi
     }
  :: d_step {
       counts(0) + counts(1) + counts(2) >= 2 ->
       assert(leased_at == 0 || leased_at + APART <= tick);
#ifdef FIND_JOINED
       assert(leased_at == 0 || !forgot[0] || !forgot[1])
#endif
     }
  od
}
