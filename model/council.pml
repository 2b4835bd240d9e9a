/* A datum's council, which backs it until enough seats have closed it. This is a design that is not yet built: see
 * journal/time/a-successor-carries-on.md. leases.pml goes on from the fact that it proves: once an heir has
 * counted a quorum of closings, no sound device ever dates a backing later.
 *
 * Each tick is 20 s. A counter is any sound device, and hears whichever seats it likes, so every cut and heal is
 * covered. All that is assumed is that the seats that it counts, being its neighbours, hold at most one faulty
 * device. So up to LIARS are faulty at once, and all may take a turn. A liar leaves its device in any state.
 * Seats are kept sorted, as they are alike.
 *
 * Each name that begins with NO_ removes one rule. TRUSTS_DISK saves a closing in place of the wait after a start.
 * CALM and DEAD=n show that one liar can neither close nor block. See docs/testing.md. */

#define BACKERS ((SEATS + 1) / 2) /* Five of nine, so that one side of any cut has enough. */
#ifdef NO_OVERLAP
#define CLOSERS (SEATS + 1 - BACKERS)
#else
#define CLOSERS (SEATS + 2 - BACKERS)
#endif
#define FAULT_COUNTS 3 /* A device counts as faulty in the tick of its lie, and the next two. */
#define ABSTAINS 3     /* It backs nothing old for as long after a closing or a start. */
#define GATHERS 1      /* An heir counts closings until it is this old. */
#define LONGEST_GAP 1  /* A seat backs only a datum whose last backing is at most this old. */
#define NEVER (LONGEST_GAP + 1)
#ifndef DEAD
#define DEAD 0
#endif
#define ALIVE (SEATS - DEAD)

#define down(count) count = (count > 0 -> count - 1 : 0)
#define key(s) (((seats[s].faulty_for * 4 + seats[s].abstains_for) * 2 + seats[s].said_closed) * 2 + seats[s].answered)

typedef Seat {
  byte faulty_for;
  byte abstains_for;
  bool said_closed; /* To the heir. */
  bool answered     /* It has backed the datum since the counter's beacon. */
};

Seat seats[ALIVE];
byte backing_age, heir_age;
bool closed;
#ifdef TRUSTS_DISK
byte old_disks; /* One is allowed. */
#endif
bool beacon_after_closing, heard_a_liar;

hidden byte s, spot, swapped, count, sound;

#define swap(field) \
  swapped = seats[spot].field; seats[spot].field = seats[spot - 1].field; seats[spot - 1].field = swapped

inline sort() {
  for (s : 1 .. ALIVE - 1) {
    spot = s;
    do
    :: spot > 0 ->
       if
       :: key(spot - 1) < key(spot) -> swap(faulty_for); swap(abstains_for); swap(said_closed); swap(answered); spot--
       :: else -> spot = 0
       fi
    :: else -> break
    od
  }
  skip
}

/* The counter's next beacon. Answers count for less than the 20 s for which their senders stay its neighbours. */
inline ask() {
  for (s : 0 .. ALIVE - 1) { seats[s].answered = false }
  beacon_after_closing = closed;
  heard_a_liar = false
}

/* Another heir starts its count afresh. */
inline found_heir() {
#ifndef NO_FRESH_COUNT
  for (s : 0 .. ALIVE - 1) { seats[s].said_closed = false }
#endif
  heir_age = 0
}

inline tick() {
  for (s : 0 .. ALIVE - 1) { down(seats[s].faulty_for) }
#ifndef NO_GAP /* Without that rule, even a promise that lasts for ever is not enough. */
  for (s : 0 .. ALIVE - 1) { down(seats[s].abstains_for) }
#endif
  backing_age = (backing_age < NEVER -> backing_age + 1 : NEVER);
#ifndef NO_DEADLINE
  heir_age = (heir_age <= GATHERS -> heir_age + 1 : heir_age);
#endif
  ask()
}

inline count_backing() {
  count = 0;
  for (s : 0 .. ALIVE - 1) { count = count + seats[s].answered }
  if
  :: count >= BACKERS ->
#ifdef NO_EARLY_DATE
     assert(!closed);
#endif
     assert(!beacon_after_closing); /* A backing is dated by the beacon that was answered. */
     backing_age = 0
  :: else
  fi
}

inline count_closings() {
  count = 0; sound = 0;
  for (s : 0 .. ALIVE - 1) {
    count = count + seats[s].said_closed;
    sound = sound + (seats[s].faulty_for == 0)
  }
  closed = closed || (count >= CLOSERS && heir_age <= GATHERS);
#ifdef CALM
  assert(!closed); /* No sound seat has a cause. */
#endif
#if defined(CALM) || DEAD
  assert(sound >= BACKERS && sound >= CLOSERS); /* Backing and closing both do without the liar. */
#endif
#ifdef FIND_CLOSED
  assert(!closed)
#endif
}

#ifdef NO_GAP
#define is_recent true
#else
#define is_recent (backing_age <= LONGEST_GAP)
#endif

inline lie(seat) {
  count = 0;
  for (s : 0 .. ALIVE - 1) { count = count + (s != seat && seats[s].faulty_for > 0) }
  if
  :: count < LIARS && !seats[seat].answered ->
     seats[seat].faulty_for = FAULT_COUNTS; seats[seat].abstains_for = 0; seats[seat].said_closed = true
  :: else
  fi
}

active proctype council() {
  byte seat;
  do
  :: d_step { tick(); sort() }
  :: d_step { ask(); sort() }
  :: d_step { found_heir(); sort() }
  :: d_step { count_backing(); count_closings() }
  :: atomic {
       select(seat : 0 .. ALIVE - 1);
       if
       :: d_step { lie(seat); sort() }
       :: d_step {
            seats[seat].faulty_for == 0 && seats[seat].abstains_for == 0 && is_recent ->
            seats[seat].answered = true; sort()
          }
       :: d_step {
            seats[seat].faulty_for > 0 && !heard_a_liar -> seats[seat].answered = true; heard_a_liar = true; sort()
          }
#ifndef CALM
       :: d_step {
            seats[seat].faulty_for == 0 ->
            seats[seat].said_closed = true;
#ifndef NO_PROMISE
            seats[seat].abstains_for = ABSTAINS;
#endif
            sort()
          }
       /* A restart. Nothing is read from the disk, so that may be lost, old or full. */
       :: d_step {
            seats[seat].faulty_for == 0 ->
#if defined(NO_WAIT)
            seats[seat].abstains_for = 0;
#elif defined(TRUSTS_DISK)
            seats[seat].abstains_for = (old_disks < 1 -> 0 : seats[seat].abstains_for); old_disks = 1;
#else
            seats[seat].abstains_for = ABSTAINS;
#endif
            sort()
          }
#endif
       :: skip
       fi;
       seat = 0
     }
  od
}
