/* Timing a blackout by the edge of a calendar's tick: src/device/timekeeper/calendar_edge.cpp.
 *
 * The device keeps bounds on the calendar, were it not rounded, less its counter. Here they are kept as how far
 * they lie below and above the truth, so both must stay at 0 or more whenever they are relied on. The two clocks
 * may part by a unit in each step. The calendar may be set, though not in the last QUIET steps before a power cut.
 *
 * Each name that begins with NO_ removes one rule. See docs/testing.md. */

#define STEP 3            /* Between the readings of a pass. */
#define TICK (6 * STEP)
#define SCATTER (STEP + 2) /* What is saved has this much room. A smaller setting cannot be seen. */
#define QUIET 14          /* Two whole passes. */

byte phase;               /* Of the calendar, within its tick. */
short below, above = TICK;
byte since_set = QUIET;
bool ever_set;

hidden short low, high;

inline read_calendar() {
  low = phase; high = TICK - phase;
  if
  :: below + high >= 0 && above + low >= 0 ->
     below = (low < below -> low : below); above = (high < above -> high : above)
  :: else ->
#ifdef NO_FRESH_START
     skip
#else
     below = low; above = high
#endif
  fi
}

active proctype device() {
  short by;
  do
  :: atomic {
       select(by : 0 .. 2);
       d_step {
         by--;
         phase = (phase + STEP + by) % TICK;
         below = below + by; above = above - by;
#ifndef NO_PARTING
         below++; above++;
#endif
         since_set = (since_set < QUIET -> since_set + 1 : QUIET);
         by = 0;
         read_calendar();
         assert(ever_set || (below >= 0 && above >= 0));
#ifdef NO_QUIET
         assert(below >= -SCATTER && above >= -SCATTER)
#else
         assert(since_set < QUIET || (below >= -SCATTER && above >= -SCATTER))
#endif
       }
     }
  :: atomic {
       since_set > 0 && below > -3 * TICK && above > -3 * TICK ->
       select(by : 0 .. 4 * TICK);
       d_step {
         phase = (phase + by) % TICK;
         below = below + by - 2 * TICK; above = above - by + 2 * TICK;
         since_set = 0; ever_set = true; by = 0
       }
     }
  od
}
