/* Votes, leases, hand-over and restarts: src/device/groups/{voter,margin,tally,undertaking}.cpp.
 *
 * Group g's time is g * APART ahead of group 0's, and group g - 1 is its parent. Mesh time may move by one of
 * those units in each tick. Every count of ticks is relative to now, so the search covers runs of any length.
 * Faulty voters grant everything to everybody, and so only lower the number of sound votes that a lease needs.
 *
 * CLOSING adds a design that is not yet built: see journal/time/a-successor-carries-on.md. A group's council may
 * close it at any time (council.pml), which voters never learn. Its lease lapses a term after its last backing,
 * and an heir's members count on that. Of the devices that linger in it, only those with the newest backing are
 * kept, as the rest are wider. With LOSES_DISK, a voter may restart with an empty disk. One with an old disk is
 * among the faulty.
 *
 * Each name that begins with NO_ removes one rule, and FORGETS_PLEDGE ignores the disk at a restart.
 * FIND_HAND_OVER shows that leases do change hands. See docs/testing.md. */

#ifndef LEASE
#define LEASE 2 /* The ticks that a vote lasts, this one included. */
#endif
#define DOUBT 1 /* How much further apart two times look to a voter than to an heir's members. */
#define FURTHEST ((GROUPS - 1) * APART)
#define FREE (1 - FURTHEST - DOUBT) /* What is left of a pledge that no longer binds. */
#ifdef NO_OVERLAP
#define QUORUM ((SOUND + FAULTY) / 2)
#else
#define QUORUM ((SOUND + 2 * FAULTY) / 2 + 1)
#endif

/* Terms are EXACT, or 1 more than a margin, or NONE. */
#define EXACT 0
#define NONE 99

#define max(a, b) ((a) > (b) -> (a) : (b))
#define min(a, b) ((a) < (b) -> (a) : (b))
#define place(g) ((g) * APART)

#define TERM 1 /* A lease counts until its backing is older than this. */
#define aged(terms, age) ((age) > TERM -> NONE : (terms))
#ifdef NO_END_TO_SPAN
#define stays_between(g) true
#else
#define stays_between(g) (backing_age[g] <= TERM) /* Its own time and its parent's. */
#endif
/* How far mesh time may have left a closed group's time. */
#ifdef NO_TERM
#define leeway(age) (age)
#else
#define leeway(age) max((age) - TERM, 0)
#endif

typedef Undertaking { byte group; byte low; byte high; bool settled };
typedef Terms { byte at[LEASE] = NONE; byte after_parent /* For so many ticks. */ };
typedef Voter {
  short left[GROUPS] = FREE; /* Of its pledge to each group. Below 1, that has ended. */
  Terms granted[GROUPS];     /* The best for each tick to come. Members may hold any vote that was ever sent. */
  bool saved;
  Undertaking disk;
  short forgotten_left = FREE;
  Undertaking forgotten
};

Voter voters[SOUND];
byte lowest, highest = FURTHEST; /* Where a time line can now be that has kept every lease so far. */
bool exact[GROUPS];
bool first_led;
bool closed[GROUPS];
byte backing_age[GROUPS];

hidden short short_by, ahead, widest;
hidden short margin, wait, binding, gap, low, high, terms, count, i, j, k;
hidden byte parent_binds, only_parent_binds;

/* terms_after: joins the offer to a pledge that has `ticks` left, on a time up to `gap` away. */
inline join(ticks) {
  margin = max(margin, gap - max(0, 1 - ticks));
  wait = max(wait, ticks - 1 + max(gap, 1));
  binding = binding + (ticks - 1 + max(gap, 1) > 0)
}

/* Voter::consider. It leaves the margin, the ticks to wait until the lease is exact, and the exposure. */
inline consider(v, g) {
  margin = 0; wait = 0; binding = 0; parent_binds = false;
  if
  :: voters[v].forgotten_left > FREE && !(voters[v].forgotten.group == g && voters[v].forgotten.settled) ->
     gap = max(place(g) - voters[v].forgotten.low, voters[v].forgotten.high - place(g)) + DOUBT;
     join(voters[v].forgotten_left)
  :: else
  fi;
  for (i : 0 .. GROUPS - 1) {
    if
    :: i != g && voters[v].left[i] > FREE ->
       k = binding;
       gap = max(place(g) - place(i), place(i) - place(g)) + DOUBT;
       join(voters[v].left[i]);
       parent_binds = parent_binds || (i == g - 1 && binding > k)
    :: else
    fi
  }
#ifdef NO_MARGIN
  margin = 0;
#endif
#ifdef NO_WAIT
  wait = (margin > 0 -> 1 : 0);
#endif
  low = max(place(g) - margin, 0);
  high = min(place(g) + margin, FURTHEST)
}

inline clear_forgotten(v) {
  voters[v].forgotten_left = FREE;
  voters[v].forgotten.group = 0; voters[v].forgotten.settled = false;
  voters[v].forgotten.low = 0; voters[v].forgotten.high = 0
}

/* Tally::count: the best terms that a quorum has granted to a group for a tick. */
inline count_votes(g, when) {
  terms = NONE;
  for (j : 0 .. SOUND - 1) {
    count = FAULTY;
    for (k : 0 .. SOUND - 1) { count = count + (voters[k].granted[g].at[when] <= voters[j].granted[g].at[when]) }
    terms = (count >= QUORUM -> min(terms, voters[j].granted[g].at[when]) : terms)
  }
}

inline rely_on_leases() {
  for (i : 0 .. GROUPS - 1) {
    count_votes(i, 0);
#ifdef FIND_EARLY
    assert(!(i == 1 && terms == EXACT && widest == EXACT)); /* While the votes for its parent still run. */
    widest = terms;
#endif
#ifndef NO_LAPSE
    terms = aged(terms, backing_age[i]);
#endif
    exact[i] = (terms == EXACT);
    lowest = max(lowest, place(i) - max(terms - 1, 0));
    highest = min(highest, place(i) + max(terms - 1, 0));
    count = FAULTY;
    for (k : 0 .. SOUND - 1) { count = count + (voters[k].granted[i].after_parent > 0) }
    if
    :: count >= QUORUM && i > 0 && stays_between(i) ->
       lowest = max(lowest, place(i - 1)); highest = min(highest, place(i))
    :: else
    fi
  }
  count = 0;
  for (i : 0 .. GROUPS - 1) { count = count + exact[i] }
  assert(lowest <= highest); /* One time line fits every mine-wide interval. */
  assert(count <= 1);        /* No two groups are the mine's time at once. */
#ifdef FIND_HAND_OVER
  first_led = first_led || exact[0];
  assert(!(first_led && exact[1]))
#endif
}

/* The members' terms for a vote that only a closed parent binds. The voter may have dropped an older pledge just
 * now, on finding the parent within reach of it. So mesh time leaves the parent no sooner than the vote comes. */
inline shorten_parent(v, g) {
  for (i : 0 .. LEASE - 1) {
    short_by = APART - leeway(backing_age[g - 1] + i);
#ifndef NO_VOTE_FIRST
    short_by = max(short_by, APART - i);
#endif
    voters[v].granted[g].at[i] = min(voters[v].granted[g].at[i], (short_by > 0 -> short_by + 1 : EXACT))
  }
}

inline vote(v, g) {
  consider(v, g);
  if
#if RESTARTS && !defined(NO_SAVING)
  :: !(voters[v].saved && voters[v].disk.group == g && (wait == 0 || !voters[v].disk.settled) &&
       voters[v].disk.low <= low && high <= voters[v].disk.high)
#endif
  :: false
  :: else ->
     /* Voter::pledge */
     if
     :: wait == 0 -> clear_forgotten(v); for (i : 0 .. GROUPS - 1) { voters[v].left[i] = FREE }
     :: else
     fi;
     voters[v].left[g] = LEASE;
     /* Grant::after_parent */
     if
#ifdef NO_SOLE_PARENT
     :: parent_binds ->
#else
     :: g > 0 && binding == parent_binds ->
#endif
        voters[v].granted[g].after_parent = LEASE
     :: else
     fi;
     only_parent_binds = parent_binds && binding == 1;
     /* LineWriter::terms_as_heir */
     if
#ifdef NO_HEIRS_LIMIT
     :: parent_binds ->
#else
     :: only_parent_binds ->
#endif
#if !defined(NO_MARGIN) && !defined(NO_WAIT)
        margin = 0; wait = 0; gap = APART; join(voters[v].left[g - 1])
#else
        skip
#endif
     :: else
     fi;
     for (i : 0 .. LEASE - 1) {
       voters[v].granted[g].at[i] = min(voters[v].granted[g].at[i], (i >= wait -> EXACT : margin + 1))
     }
#ifdef CLOSING
     if
#if defined(NO_COUNCIL)
     :: only_parent_binds -> shorten_parent(v, g)
#elif defined(NO_OTHER_PLEDGES)
     :: parent_binds && closed[g - 1] -> shorten_parent(v, g)
#else
     :: only_parent_binds && closed[g - 1] -> shorten_parent(v, g)
#endif
     :: else
     fi;
#endif
     rely_on_leases()
  fi
}

/* DurableState::secure. The vote may never follow, and on a full disk this never happens. */
inline save(v, g) {
  consider(v, g);
  voters[v].saved = true;
  voters[v].disk.group = g; voters[v].disk.settled = (wait == 0);
  voters[v].disk.low = low; voters[v].disk.high = high;
#ifdef NO_MEMORY
  if
  :: voters[v].forgotten.group == g && voters[v].forgotten.settled -> clear_forgotten(v)
  :: else
  fi
#endif
}

/* Voter::forget. It may have voted up to this moment. */
inline restart(v) {
  for (i : 0 .. GROUPS - 1) { voters[v].left[i] = FREE }
  voters[v].forgotten_left = (voters[v].saved -> LEASE : FREE);
  voters[v].forgotten.group = voters[v].disk.group; voters[v].forgotten.settled = voters[v].disk.settled;
  voters[v].forgotten.low = voters[v].disk.low; voters[v].forgotten.high = voters[v].disk.high;
#ifdef FORGETS_PLEDGE
  clear_forgotten(v)
#endif
}

/* A voter that knows of nothing that it granted. */
inline lose_disk(v) {
  voters[v].saved = true;
  voters[v].disk.group = 0; voters[v].disk.settled = false;
  voters[v].disk.low = 0; voters[v].disk.high = FURTHEST;
  restart(v)
}

/* Voter::bounds_on_forgotten: a lease that outlasts what it has forgotten bounds that. */
inline go_by_lease(v, g) {
  widest = 0;
  for (ahead : 0 .. voters[v].forgotten_left - 1) {
    count_votes(g, ahead);
#ifdef NO_AGE_AHEAD
    widest = max(widest, aged(terms, backing_age[g]))
#else
    widest = max(widest, aged(terms, backing_age[g] + ahead))
#endif
  }
  if
  :: widest < NONE && voters[v].forgotten_left > 0 ->
     voters[v].forgotten.low = max(place(g) - max(widest - 1, 0), 0);
     voters[v].forgotten.high = min(place(g) + max(widest - 1, 0), FURTHEST)
  :: else
  fi
}

/* Voter::drop_overtaken, on seeing that g has an exact lease. */
inline drop_overtaken(v, g) {
  for (i : 0 .. GROUPS - 1) {
    voters[v].left[i] = (i != g && voters[v].left[i] < 1 -> FREE : voters[v].left[i])
  }
  if
  :: voters[v].forgotten_left < 1 -> clear_forgotten(v)
  :: else
  fi
}

inline tick() {
  lowest = max(lowest - 1, 0);
  highest = min(highest + 1, FURTHEST);
  for (i : 0 .. GROUPS - 1) { backing_age[i] = min(backing_age[i] + closed[i], TERM + APART) }
  for (j : 0 .. SOUND - 1) {
    for (i : 0 .. GROUPS - 1) {
      voters[j].left[i] = max(voters[j].left[i] - 1, FREE);
      for (k : 1 .. LEASE - 1) { voters[j].granted[i].at[k - 1] = voters[j].granted[i].at[k] }
      voters[j].granted[i].at[LEASE - 1] = NONE;
      voters[j].granted[i].after_parent = max(voters[j].granted[i].after_parent - 1, 0)
    }
    if
    :: voters[j].forgotten_left > FREE + 1 -> voters[j].forgotten_left--
    :: else -> clear_forgotten(j)
    fi
  }
  rely_on_leases()
}

active proctype mine() {
  byte voter, group;
  do
  :: d_step { tick(); skip }
  :: atomic {
       do
       :: voter < SOUND - 1 -> voter++
       :: break
       od;
       do
       :: group < GROUPS - 1 -> group++
       :: break
       od;
       if
       :: d_step { vote(voter, group); skip }
       :: d_step { exact[group] -> drop_overtaken(voter, group); skip }
#if RESTARTS
       :: d_step { save(voter, group); skip }
       :: d_step { group == 0 -> restart(voter); skip }
#endif
#ifdef CLOSING
       :: d_step { voter == 0 && group < GROUPS - 1 -> closed[group] = true }
#endif
#ifdef LOSES_DISK
       :: d_step { group == 0 -> lose_disk(voter); skip }
       :: d_step { go_by_lease(voter, group); skip }
#endif
       fi;
       voter = 0; group = 0
     }
  od
}
