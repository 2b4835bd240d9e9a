/* Members that lie in turn about a lease: src/device/groups/peers.cpp and Footing::lease.
 *
 * No voter has granted anything, and each tick is 10 s. Only false lines are kept: the sound ones say that there
 * is no lease, and may be lost or arrive so as to make up whichever panel suits the liars.
 *
 * Each name that begins with NO_ removes one rule. See docs/testing.md. */

#define MEMBERS 4
#define FAULT_COUNTS 6 /* A member counts as faulty for this long after its last lie. */
#define LEAD 1         /* kLongestLead */
#define KEPT 2         /* How long a line that a neighbour told waits to be believed. */
#define NOTICE 10      /* kLongNotice */
#ifdef NO_EXPIRY
#define FRESH NOTICE
#else
#define FRESH 4 /* kOneFaultWindow - kLongestLead */
#endif
#define GONE (NOTICE + 1)

byte liar, counts_for;
/* The ticks since the knee of each member's false line, as told and as believed. */
short told[MEMBERS] = GONE, believed[MEMBERS] = GONE;
byte told_ago[MEMBERS];

hidden short m, fresh, usable;

inline check() {
  fresh = 0; usable = 0;
  for (m : 0 .. MEMBERS - 1) {
    fresh = fresh + (believed[m] <= FRESH);
    usable = usable + (believed[m] <= NOTICE)
  }
  /* A lease takes two lines of a fresh panel, or three of an older one. */
  assert(fresh < 2 && usable < 3)
}

inline tick() {
  counts_for = (counts_for > 0 -> counts_for - 1 : 0);
  for (m : 0 .. MEMBERS - 1) {
    believed[m] = (believed[m] < GONE -> believed[m] + 1 : GONE);
    if
    :: told[m] < GONE && told_ago[m] < KEPT -> told[m]++; told_ago[m]++
    :: else -> told[m] = GONE; told_ago[m] = 0
    fi
  }
}

active proctype device() {
  byte member, ahead;
  do
  :: d_step { tick(); check() }
  :: atomic {
       select(member : 0 .. MEMBERS - 1);
       if
       :: counts_for == 0 || member == liar ->
          select(ahead : 0 .. LEAD + KEPT + 1);
          liar = member; counts_for = FAULT_COUNTS;
          told[member] = -ahead; told_ago[member] = 0
#ifdef NO_LEAD_WHEN_TOLD
       :: -told[member] <= LEAD && told[member] < believed[member] ->
#else
       :: told_ago[member] - told[member] <= LEAD && told[member] < believed[member] ->
#endif
          d_step { believed[member] = told[member]; check() }
       :: skip
       fi;
       member = 0; ahead = 0
     }
  od
}
