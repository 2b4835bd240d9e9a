/* Progress: a loop that is opened beside its datum ends with one well placed group. See docs/recovery.md.
 *
 * Places 0 to N-1 are what is left of the loop, and each has a voter. Either the datum is lost, and both ends found a
 * successor, or it lives on at place 0, and only the far half are orphans. A group spreads by a place in each tick,
 * but may stall. A liar at any place, at any time, invites its neighbours to replace the successors.
 *
 * INHERITS gives a successor its parent's quorum. Each name that begins with NO_ removes one rule. */

#define N 12
#define QUORUM 9
#define STALLS 2 /* For each group, its founding included. */
#define TRUCE 4  /* kTruceRounds */
#define TICKS 40

#define PARENT 0
#define WEST 1
#define EAST 2
#define MIDDLE 3

#define each(i, count) for (i : 0 .. (count) - 1)
/* full_rank: a quorum, the generation, and then a fact of the charter, which may favour either successor. */
#define rank(g) (8 * quorate[g] + (g == MIDDLE -> 4 : (g == PARENT -> 0 : 2)) + (g == favoured))
#define rivals(g, h) (g != PARENT && h != PARENT && g + h == WEST + EAST)

byte group[N], last[N], truce[N], seat[4], stalls[4];
short polled[4];
bool orphan[N], was_orphan[N], adopted[N], met[N], founded[4], quorate[4], moves[4], pledged[4], alive;
byte favoured;

inline join(place, to) {
  adopted[place] = orphan[place] && (to == WEST || to == EAST);
  group[place] = to; orphan[place] = false; truce[place] = 0
}

inline found(place, g) {
  founded[g] = true; seat[g] = place;
#ifdef INHERITS
  quorate[g] = true;
#endif
  join(place, g)
}

/* Allegiance::look_for_rivals and candidates. */
inline hear(place, from) {
  other = last[from];
#ifndef NO_MIDDLE
  if
  :: adopted[place] && adopted[from] && !met[place] && rivals(group[place], other) ->
     met[place] = true; truce[place] = TRUCE
  :: else
  fi;
#endif
  if
  :: !was_orphan[from] && moves[other] && !(truce[place] > 0 && rivals(group[place], other)) &&
     (orphan[place] || rank(other) > rank(group[place])) -> join(place, other)
  :: else
  fi
}

active proctype mine() {
  byte tick, p, g, other, count;
  atomic {
    if :: alive = true :: alive = false fi;
    select(favoured : WEST .. EAST);
    quorate[PARENT] = true;
    each(p, N) { orphan[p] = !alive || p >= N / 2 }
  }
  do
  :: tick == TICKS -> break
  :: atomic {
       tick < TICKS -> tick++;
       each(g, 4) {
         if
         :: stalls[g] < STALLS && tick < TICKS / 2 -> stalls[g]++; moves[g] = false
         :: moves[g] = true
         fi
       }
       each(p, N) { last[p] = group[p]; was_orphan[p] = orphan[p]; truce[p] = (truce[p] > 0 -> truce[p] - 1 : 0) }
       if :: orphan[0] && moves[WEST] -> found(0, WEST) :: else fi;
       if :: orphan[N - 1] && moves[EAST] -> found(N - 1, EAST) :: else fi;
       each(p, N) {
         if :: p > 0 -> hear(p, p - 1) :: else fi;
         if :: p < N - 1 -> hear(p, p + 1) :: else fi
       }

       /* Every member must itself be between the rivals, whoever invites it. */
       each(p, N) {
         if
#ifdef NO_OWN_CAUSE
         :: !founded[MIDDLE] && adopted[p] -> found(p, MIDDLE)
#endif
         :: !founded[MIDDLE] && truce[p] > 0 -> found(p, MIDDLE)
         :: founded[MIDDLE] || truce[p] == 0 || !moves[MIDDLE]
         fi
       }

       /* LineWriter::state_support */
       each(p, N) {
         pledged[group[p]] = pledged[group[p]] || quorate[group[p]];
         polled[group[p]] = polled[group[p]] | 1 << p
       }
       each(g, 4) {
         count = 0;
         each(p, N) { count = count + (polled[g] >> p & 1) }
         quorate[g] = quorate[g] || count >= QUORUM
       }
       other = 0; count = 0
     }
  od;

  each(p, N) { assert(group[p] == group[0] && !orphan[p]) }
  each(g, 4) { assert(!pledged[g] || g == PARENT || g == group[0]) } /* No loser has put a margin on the winner. */
  assert(!alive || group[0] == PARENT);
  assert(alive || (seat[group[0]] >= N / 4 && seat[group[0]] < N - N / 4))
}
