/* Progress: from any state, a neighbourhood comes to a good group and keeps it. See docs/recovery.md.
 *
 * Devices 0 to N-1 stand in a tunnel, and each hears REACH each way. One lies: it founds whatever others will sign,
 * at any time, gives any opinion, and spoils any datum in which it cannot be outvoted. The others start in any group
 * or none, with any opinions, waits and shunned member. In each tick the liar may act, and then the sound device
 * whose turn has come. A group is followed by all within a tick, so rivals and lost frames are left to the sweep.
 *
 * OLD_RULES lets a thin datum's own lines hold its replacement up, and lets anybody follow a datum of two.
 * Each name that begins with NO_ removes one rule. */

#define TURN 1      /* kRoundsForATurn */
#define PATIENCE 2  /* orphans_patience */
#define AILING 2    /* 2 * kShunAfter */
#define HAND_OVER 2 /* Until the former group is no longer needed. */
#define TERM 16     /* Ticks without good service, in all. */
#if REACH < 3
#define FULLEST 3 /* The most mutual neighbours. */
#else
#define FULLEST 4
#endif
#define NOBODY 255
#define FAR 9       /* A time that no sound calendar has. Those read 0 or 1. */

#define has(set, device) (((set) >> (device)) & 1)
#define span(first, size) (((1 << (size)) - 1) << (first))
#define down(count) count = (count > 0 -> count - 1 : 0)
#define up(count, most) count = (count < most -> count + 1 : count)

byte liar, members, size, time, shunned;
byte orphan_for, ailing_for, waited, former_for, bad_for;
bool spoiling, lines_object;

#ifdef OLD_RULES
#define adrift (size == 0)
#define held_up (lines_object && has(members, liar) && size == 2)
#else
#define adrift (size <= 2)
#define held_up false
#endif

/* A full datum outvotes the liar, and a datum of three exposes it. */
#define spoilt (has(members, liar) && spoiling)
#define good (!adrift && !(spoilt && size < 4))

/* will_do and cause_for. Every sound member sees what the founder does, so a charter needs a cause. */
#define will_do(n) (size == 2 -> n > 2 : n == 4 || (n == 3 && orphan_for >= PATIENCE) || orphan_for >= 2 * PATIENCE)
#define weak(n) (former_for == 0 && !held_up && n >= size && (n > size || ailing_for >= AILING))
#define welcome(set) (shunned == NOBODY || !has(set, shunned) || (size == 0 && orphan_for >= PATIENCE))
#define cause(set, n) (welcome(set) && (adrift -> will_do(n) : weak(n)))

inline found(set, n, start) {
  former_for = (adrift -> 0 : HAND_OVER);
  members = set; size = n; time = start;
  orphan_for = 0; ailing_for = 0; waited = 0
}

/* middle_of: with three opinions or more, a sound member signs only a time that two of them bear out.
 * A group's time is inherited, but not a pair's, as its two opinions are outvoted. */
#ifdef NO_MIDDLE
#define may_start(n, start) (adrift || start == time)
#else
#define may_start(n, start) (adrift -> start != FAR || n == 2 : start == time)
#endif

active proctype neighbourhood() {
  byte first, n, start;
  atomic {
    select(liar : 0 .. N - 1);
    select(size : 0 .. FULLEST);
    size = (size == 1 -> 0 : size);
    select(first : 0 .. N - 2);
    members = (first + size <= N -> span(first, size) : span(0, size));
    select(time : 0 .. 1);
    select(shunned : 0 .. N);
    shunned = (shunned == N -> NOBODY : shunned);
    select(orphan_for : 0 .. 2 * PATIENCE);
    select(ailing_for : 0 .. AILING);
    select(former_for : 0 .. HAND_OVER);
    ailing_for = (has(members, liar) -> ailing_for : 0);
    orphan_for = (size == 0 -> orphan_for : 0);
    first = 0
  }
  do
  :: atomic {
       down(former_for);
       if :: size == 0 -> up(orphan_for, 2 * PATIENCE) :: else fi;

       /* The liar as a member. A thin datum's followers add up its lapses. */
       if :: spoiling = true :: spoiling = false fi;
       if :: lines_object = true :: lines_object = false fi;
       if
       :: spoilt && size > 2 -> up(ailing_for, AILING)
#ifdef NO_MEMORY
       :: else -> ailing_for = 0
#else
       :: else -> ailing_for = (size == 3 -> ailing_for : 0)
#endif
       fi;
#ifndef NO_SHUNNING
       shunned = (ailing_for > 0 -> liar : shunned);
#endif

       /* The liar as a founder. */
       select(n : 2 .. FULLEST);
       select(first : 0 .. N - 2);
       if :: start = 0 :: start = 1 :: start = FAR fi;
       if
       :: first + n <= N && has(span(first, n), liar) && cause(span(first, n), n) && may_start(n, start) ->
          found(span(first, n), n, start)
       :: skip
       fi;

       /* is_its_turn. The liar may be ahead of every sound device, and never act. */
       n = FULLEST;
       first = 0;
       do
       :: first + n <= N && !cause(span(first, n), n) -> first++
       :: else -> break
       od;
       if
       :: first + n > N -> waited = 0
       :: first + n <= N ->
          up(waited, 2 * TURN);
#ifndef NO_TURNS
          if
          :: waited == 2 * TURN -> start = (adrift -> 0 : time); found(span(first, n), n, start)
          :: else
          fi
#endif
       fi;

       assert(size <= 2 || time != FAR); /* A liar does not choose the time. */
       if :: !good -> bad_for++ :: else fi;
       assert(bad_for <= TERM);
       first = 0; n = 0; start = 0
     }
  od
}
