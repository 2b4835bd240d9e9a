/* Progress: a liar that has its group replaced, again and again. See src/device/groups/{founding,allegiance}.cpp.
 *
 * Each tick is 5 s. The liar may seem to fail whenever it is a member, and invites the others into heirs that
 * include itself. Honest causes to move come at any time, and a whole round of votes may be lost. A quorum is in
 * reach, and every device follows a new group within a tick.
 *
 * REFOUND accepts every invitation, which must end in holdover. Each name that begins with NO_ removes one rule.
 * FIND_REPLACEMENT shows that the liar does get replaced. See docs/testing.md. */

#define GAP 4                 /* vote_gap */
#define LEASE (3 * GAP)
#define SLOWEST_VOTES 2       /* From the voters to the datum, and back in its lines. */
#define LOSS_GAP (2 * LEASE)  /* Between two rounds that are lost. */
#define SHUN_AFTER 1          /* kShunAfter */
#define ACCEPT_AFTER 2        /* kReplaceAfter / 2 */
#define REPLACE_AFTER 3       /* kReplaceAfter */
#define SHUN_FOR 120          /* kShunFor */
#define LONGEST_AILING (LEASE + 2 * GAP)

#define down(count) count = (count > 0 -> count - 1 : 0)

byte phase;                      /* Ticks into the gap between votes. */
byte lease = LEASE, former_lease; /* What is left of the followed group's, and of its parent's. */
byte granted, arrives_in;        /* The votes on their way. */
bool newcomer, honest_cause, liar_is_member = true;
byte ailing_for, shunned_for, loss_barred_for, blame_lasts;

/* good_moment, for a founder and for those whom it invites. */
#ifdef NO_TURNS
#define good_moment(first) true
#else
#define good_moment(first) (former_lease == 0 && lease > 0 && phase >= (first) && phase <= 2)
#endif

/* Allegiance::join. Votes for the parent go no further. */
inline hand_over(with_liar) {
#ifndef REFOUND
  if
  :: !honest_cause ->
     assert(blame_lasts == 0); /* The liar costs the mine one hand-over in ten minutes. */
     blame_lasts = SHUN_FOR - LONGEST_AILING
  :: else
  fi;
#endif
#ifdef FIND_REPLACEMENT
  assert(honest_cause || with_liar);
#endif
  former_lease = (lease > former_lease -> lease : former_lease);
  lease = 0; granted = 0; arrives_in = 0; ailing_for = 0;
  newcomer = true; honest_cause = false; liar_is_member = with_liar
}

inline tick() {
  phase = (phase + 1) % GAP;
  down(lease); down(former_lease); down(granted); down(shunned_for); down(loss_barred_for); down(blame_lasts);
  lease = (arrives_in == 1 -> granted : lease);
  down(arrives_in);
  granted = (arrives_in > 0 -> granted : 0);
  assert(lease > 0 || former_lease > 0); /* The mine is never in holdover. */

  /* VoteDuty::review */
  if
  :: phase == 0 || newcomer ->
     newcomer = false;
     if
     :: loss_barred_for == 0 -> loss_barred_for = LOSS_GAP
     :: granted = LEASE - phase; select(arrives_in : 1 .. SLOWEST_VOTES)
     fi
  :: else
  fi;

  /* Allegiance::watch_members */
  if
  :: liar_is_member -> ailing_for++
  :: ailing_for = 0
  fi;
  assert(ailing_for <= LONGEST_AILING); /* A member that keeps failing is replaced. */
#ifndef NO_SHUNNING
  shunned_for = (ailing_for >= SHUN_AFTER -> SHUN_FOR : shunned_for)
#endif
}

active proctype mine() {
  do
  :: atomic {
       tick();
       if
       :: honest_cause = true
       :: skip
       fi;
       /* cause_for. The liar's invitation may come first. */
       if
#ifdef REFOUND
       :: hand_over(true)
#endif
       :: good_moment(1) && (honest_cause || ailing_for >= ACCEPT_AFTER) && shunned_for == 0 -> hand_over(true)
       :: good_moment(2) && (honest_cause || ailing_for >= REPLACE_AFTER) -> hand_over(false)
       :: !(good_moment(2) && ailing_for >= REPLACE_AFTER)
       fi
     }
  od
}
