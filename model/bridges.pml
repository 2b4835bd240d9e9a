/* Bridges: src/device/groups/lease/bridge.cpp and Bearing's ageing.
 *
 * A bridge is a member's word on its own counter at an earlier time. It is false if the member lies as it
 * states it, or if its counter was broken then or has been since. A ruler that rests on a false one is wrong.
 * Members are faulty in turn, and a group's interval leaves out only one wrong ruler. Each tick is 10 s.
 *
 * Each name that begins with NO_ removes one rule. See docs/testing.md. */

#define MEMBERS 3
#define FAULT_COUNTS 6 /* A member counts as faulty for this long after its last fault. */
#define LONGEST_AGO 4  /* Bridge::kLongestAgo, less what the first line is ahead. */
#ifdef NO_EXPIRY
#define USABLE 11
#else
#define USABLE 5 /* kOneFaultWindow */
#endif
#define NEVER 12

byte since_fault[MEMBERS] = NEVER;
/* The device's baseline for each ruler: how old it takes that to be, and whether it is false. */
byte age[MEMBERS] = NEVER;
bool spoilt[MEMBERS];

hidden byte m, wrong, others;

inline check() {
  wrong = 0;
  for (m : 0 .. MEMBERS - 1) {
    wrong = wrong + (since_fault[m] == 0 || (spoilt[m] && age[m] <= USABLE))
  }
  assert(wrong < 2)
}

active proctype device() {
  byte member, ago;
  do
  :: d_step {
       for (m : 0 .. MEMBERS - 1) {
         since_fault[m] = (since_fault[m] < NEVER -> since_fault[m] + 1 : NEVER);
         age[m] = (age[m] < NEVER -> age[m] + 1 : NEVER)
       }
       check()
     }
  :: atomic {
       select(member : 0 .. MEMBERS - 1);
       d_step {
         others = 0;
         for (m : 0 .. MEMBERS - 1) { others = others + (m != member && since_fault[m] < FAULT_COUNTS) }
         if
         :: others == 0 -> since_fault[member] = 0; spoilt[member] = true
         :: else
         fi;
         member = 0;
         check()
       }
     }
  :: atomic {
       select(member : 0 .. MEMBERS - 1);
       select(ago : 0 .. LONGEST_AGO);
       d_step {
         spoilt[member] = since_fault[member] <= ago;
#ifdef NO_TRUE_AGE
         age[member] = 0; /* It counts from when it was told, as a beacon's bounds do. */
#else
         age[member] = ago;
#endif
         member = 0; ago = 0;
         check()
       }
     }
  od
}
