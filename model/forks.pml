/* One name means one datum: the same rulers and the same council, to every sound device. This is a design that is
 * not yet built: see journal/time/a-successor-carries-on.md.
 *
 * Each tick is 10 s. A lying founder offers any charter at any time, again and again, to two sound devices that
 * might fill one seat. One that accepts fits a ruler to its counter, which differs at each fitting. Readers keep
 * what they have heard under a name for ever. Nothing is saved, so no disk matters. Hashes do not collide.
 *
 * Each name that begins with NO_ removes one rule. FIND_FORK shows that both devices do get seats. See
 * docs/testing.md. */

#define BIRTHS 2
#define AGO 1     /* A bridge begins this long before the birth, */
#define REACHES 3 /* and a device can look it up until this long after. */
#define LAST (BIRTHS + REACHES + 1)

#ifdef NO_MEMBERS_NAMED
#define named_member 0
#else
#define named_member member
#endif
#ifdef NO_GUARDS_NAMED
#define named_guards 0
#else
#define named_guards guards
#endif
#define name (((born - 1) * 2 + named_member) * 2 + named_guards)
#define bit (1 << name)

typedef Device { byte started; short fitted /* The names for which it holds a ruler. */ };

Device devices[2];
byte time = 1;
short with_ruler, with_council[2]; /* The names that readers know, and with which guards. */

hidden byte d, n;

inline forget(birth) {
  for (d : 0 .. 1) {
    for (n : 0 .. 3) { devices[d].fitted = devices[d].fitted & ~(1 << ((birth - 1) * 4 + n)) }
  }
}

#ifdef NO_PATIENCE
#define KEEPS (REACHES - 1)
#else
#define KEEPS REACHES
#endif

#ifdef NO_OWN_PAST
#define saw_the_bridge (time - born <= REACHES)
#else
#define saw_the_bridge (time - born <= REACHES && devices[member].started <= born - AGO)
#endif

#ifdef NO_ONCE
#define is_new true
#else
#define is_new ((devices[member].fitted & bit) == 0)
#endif

#ifdef NO_BIRTH_FIRST
#define is_born true
#else
#define is_born (born <= time)
#endif

active proctype mine() {
  byte member, guards, born;
  do
  :: d_step {
       time < LAST ->
       time++;
       if
       :: time > KEEPS + 1 && time - KEEPS - 1 <= BIRTHS -> forget(time - KEEPS - 1)
       :: else
       fi;
       skip
     }
  :: atomic {
       select(member : 0 .. 1); select(guards : 0 .. 1); select(born : 1 .. BIRTHS);
       if
       :: d_step { devices[member].started = time; devices[member].fitted = 0 }
       :: d_step {
            is_born && saw_the_bridge && is_new ->
            assert((with_ruler & bit) == 0);
            with_ruler = with_ruler | bit;
            devices[member].fitted = devices[member].fitted | bit
          }
       /* A reader that hears the ruler claimed believes any charter with that name. */
       :: d_step {
            (with_ruler & bit) != 0 ->
            assert((with_council[1 - guards] & bit) == 0);
            with_council[guards] = with_council[guards] | bit
          }
       fi;
#ifdef FIND_FORK
       assert(devices[0].fitted == 0 || devices[1].fitted == 0);
#endif
       member = 0; guards = 0; born = 0
     }
  od
}
