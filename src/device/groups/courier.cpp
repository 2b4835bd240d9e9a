#include "device/groups/courier.h"

#include <bit>

namespace meshtime {
namespace {

constexpr std::size_t kAnnouncementBytes = 340;
constexpr std::size_t kVoteBytes = 70;
constexpr std::size_t kBallotsOverhead = 18;
constexpr int kFloodCopies = 2;  // One relay overheard may have come from behind.
constexpr int kRepairCopies = 1;
constexpr int kRepeats = 2;
constexpr int kMaxReminders = 3;
constexpr int kMaxRepairRounds = 32;
constexpr std::int64_t kFramesAtOnce = 12;
constexpr std::size_t kMaxBacklog = 3 * kMaxVoters;

// Room for the few neighbours that heard the same thing to pass it on in turn.
Nanos window_for(const Ratings& ratings, std::size_t bytes) {
  const std::int64_t frames = divide_up(bytes, ratings.max_frame_bytes);
  return 8 * (ratings.air_time(bytes) + frames * kMillisecond);
}

bool fire(Relay& relay, Nanos window, Counter now) {
  if (now < relay.due) return false;
  relay = relay.repeats > 0 ? Relay{now + 2 * window, 1, relay.repeats - 1} : Relay{};
  return true;
}

std::uint32_t lowest_seats(std::uint32_t seats, std::size_t count) {
  while (static_cast<std::size_t>(std::popcount(seats)) > count) seats ^= std::bit_floor(seats);
  return seats;
}

}  // namespace

Courier::Courier(const MineRules& rules, bool vehicle, std::uint64_t seed)
    : pace_(rules),
      ratings_(rules.ratings),
      vehicle_(vehicle),
      vouches_needed_(static_cast<std::size_t>(rules.tolerated_faults) + 1),
      votes_per_frame_(std::max<std::size_t>(
          1, (static_cast<std::size_t>(rules.ratings.max_frame_bytes) - kBallotsOverhead) / kVoteBytes)),
      announce_window_(window_for(rules.ratings, kAnnouncementBytes)),
      bundle_window_(window_for(rules.ratings, kVoteBytes * kMaxVoters * 2 / 3)),
      vote_window_(2 * window_for(rules.ratings, 2 * kVoteBytes)),
      random_(seed) {}

void Courier::schedule(Relay& relay, Counter from, Nanos window, int spare_copies) {
  if (vehicle_ || relay.due != Counter::never()) return;
  relay = {from + random_.below(window), spare_copies, spare_copies == kFloodCopies ? kRepeats : 0};
}

void Courier::announce(Filing& entry, Counter now) {
  schedule(entry.announce, now, announce_window_, kFloodCopies);
}

void Courier::overhear(Relay& relay) {
  relay.repeats = 0;
  if (--relay.spare_copies <= 0) relay = {};
}

void Courier::owe(Filing& entry, std::uint32_t seats, Counter due) const {
  if (vehicle_ || seats == 0) return;
  entry.owed |= seats;
  entry.owed_repeats = kRepeats;
  entry.owed_due = std::min(entry.owed_due, due);
}

// Members name the quorum in turn, so that nearly every device ends up with the same one.
void Courier::watch_for_quorum(Filing& entry, const Place& place, const Roster& roster, Counter now) const {
  const Seats* seats = roster.seats(entry.certificate.seating);
  if (!entry.certificate.binding || entry.mine_wide() || seats == nullptr ||
      entry.votes.size() < seats->quorum())
    return;
  const bool member = place.member && place.group == entry.group;
  const Nanos wait = member ? static_cast<Nanos>(*place.member) * bundle_window_ : pace_.lead / 4;
  entry.bundle_due = std::min(entry.bundle_due, now + wait);
}

bool Courier::on_ballots(const Ballots& ballots, Ledger& ledger, const Place& place, const Roster& roster,
                         Counter now) {
  Filing* entry = ledger.find(ballots.certificate);
  if (entry == nullptr || ballots.votes.empty()) return false;
  const std::uint32_t added = Ledger::add_votes(*entry, ballots.votes, roster, now);

  if (ballots.bundle != 0) {
    if (Ledger::close(*entry, ballots.bundle, roster)) {
      if (entry == ledger.newest_mine_wide())
        schedule(entry->spread_bundle, now, bundle_window_, kFloodCopies);
      return true;
    }
    if (std::bit_floor(ballots.bundle) == 1U << ballots.votes.back().seat) overhear(entry->spread_bundle);
  } else if (entry->group == place.group && ballots.depth > place.depth) {
    // The device that gains most ground speaks first.
    const std::int64_t gain = std::min(ballots.depth - place.depth, 2 * kDepthPerHop);
    const Nanos wait = vote_window_ * (2 * kDepthPerHop - gain) / (2 * kDepthPerHop);
    owe(*entry, added, now + wait + random_.below(vote_window_ / 4));
  } else if (ballots.depth < place.depth || place.depth == 0) {
    for (const Vote& vote : ballots.votes) entry->owed &= ~(1U << vote.seat);
  }
  watch_for_quorum(*entry, place, roster, now);
  return false;
}

void Courier::on_own_vote(Filing& entry, const Vote& vote, const Place& place, const Roster& roster,
                          Counter now) {
  owe(entry, Ledger::add_votes(entry, {&vote, 1}, roster, now),
      now + announce_window_ + random_.below(vote_window_));
  watch_for_quorum(entry, place, roster, now);
}

void Courier::resend(Filing& entry, bool with_bundle, Counter now) {
  schedule(entry.announce, now, announce_window_, kRepairCopies);
  if (with_bundle) schedule(entry.spread_bundle, now + announce_window_, bundle_window_, kRepairCopies);
}

// Whether the neighbour's latest beacon shows that it lacks something. If `act`, sends it.
bool Courier::help(const Ledger& ledger, const Neighbour& neighbour, const Place& place, bool act,
                   Counter now) {
  const Standing standing = decode_standing(neighbour.payload());
  const Counter spoke = neighbour.heard.counter - 2 * bundle_window_;
  const auto still_to_come = [&](const Filing& entry) {
    return place.time && *place.time < entry.certificate.from;
  };
  bool lacks = false;

  Filing* newest = place.orphan ? nullptr : ledger.newest(place.group);
  if (newest != nullptr && newest->arrived < spoke) {
    const bool same = neighbour.group() == place.group;
    const Filing* theirs = same || standing.orphan ? nullptr : ledger.newest(neighbour.group());
    const std::int64_t number = newest->certificate.number;
    if (same ? standing.newest < number : theirs == nullptr || rank(*theirs) < rank(*newest)) {
      lacks = true;
      Filing* before = ledger.find(place.group, number - 1);
      if (act) resend(*newest, false, now);
      if (act && before != nullptr && still_to_come(*newest) && (!same || standing.newest < number - 1)) {
        resend(*before, false, now);
      }
    }
  }

  const auto missed = [&](const Filing* entry) {
    return entry != nullptr && standing.mine_until < entry->certificate.until.ns >> kUntilShift;
  };
  Filing* mine = ledger.newest_mine_wide();
  if (missed(mine) && mine->last_vote < spoke) {
    lacks = true;
    Filing* before = ledger.newest_mine_wide(mine->certificate.until);
    if (act) resend(*mine, true, now);
    if (act && missed(before) && still_to_come(*mine)) resend(*before, true, now);
  }
  return lacks;
}

// Passes on again the votes that too few of the shallower neighbours hold.
void Courier::remind(Filing& entry, const Neighbourhood& neighbourhood, const Place& place, Counter now) {
  if (entry.seats == 0 || entry.mine_wide() || entry.reminders == kMaxReminders) return;
  std::array<std::uint32_t, 2> held_by{};  // One neighbour or more, and two or more.
  std::size_t shallower = 0;
  for (const auto& neighbour : neighbourhood.all()) {
    const Standing standing = decode_standing(neighbour->payload());
    if (!neighbourhood.sound(*neighbour, now) || neighbour->group() != place.group) continue;
    if (standing.newest != entry.certificate.number ||
        (neighbour->depth() >= place.depth && neighbour->depth() > 0))
      continue;
    if (neighbour->heard.counter < entry.last_vote + 2 * vote_window_) continue;
    held_by = {held_by[0] | standing.votes, held_by[1] | (held_by[0] & standing.votes)};
    ++shallower;
  }
  if (shallower == 0) return;
  const std::uint32_t missing = entry.seats & ~held_by[std::min(shallower, vouches_needed_) - 1];
  if (missing == 0) return;
  ++entry.reminders;
  owe(entry, missing, now + random_.below(4 * vote_window_));
}

void Courier::repair(const Ledger& ledger, const Neighbourhood& neighbourhood, const Place& place,
                     Counter now) {
  if (vehicle_) return;
  // Waits for the sweep to pass, as a frame in it would spoil the next devices' timestamps.
  const Counter after = now + std::min(pace_.period / 4, 16 * pace_.slot);
  for (const auto& neighbour : neighbourhood.all()) {
    if (!neighbour->confirmed || now - neighbour->heard.counter > pace_.period) continue;
    Backoff& backoff = neighbour->repair;
    if (const GroupId groups = place.group ^ neighbour->group(); groups != backoff.group)
      backoff = {now, 0, groups};
    const bool act = now >= backoff.due;
    // If that has failed, the air is busy, and the quietest moment is right behind the beacon.
    const Counter from = backoff.gap > pace_.period ? now - 2 * bundle_window_ : after;
    if (!help(ledger, *neighbour, place, act, from)) {
      backoff.gap /= 2;
    } else if (act) {
      backoff.gap = std::min(2 * backoff.gap + pace_.period / 2, kMaxRepairRounds * pace_.period);
      backoff.due = now + backoff.gap;
    }
  }
  if (Filing* newest = ledger.newest(place.group)) remind(*newest, neighbourhood, place, after);
}

Counter Courier::next_timer(const Ledger& ledger) const {
  Counter next = backlog_due_;
  for (const auto& entry : ledger.all()) {
    next =
        std::min({next, entry->announce.due, entry->spread_bundle.due, entry->bundle_due, entry->owed_due});
  }
  return next;
}

void Courier::queue(Bytes gossip) {
  if (backlog_.size() < kMaxBacklog && std::find(backlog_.begin(), backlog_.end(), gossip) == backlog_.end())
    backlog_.push_back(std::move(gossip));
}

// In small frames a quorum is longer than a transmit queue, which would drop the same votes every time.
void Courier::release(std::vector<Message>& out, Counter now) {
  // One that is far off was set before the counter jumped back.
  if (now < backlog_due_ && backlog_due_ < now + pace_.silence) return;
  std::int64_t frames = 0;
  for (; !backlog_.empty() && frames < kFramesAtOnce; backlog_.pop_front()) {
    frames += divide_up(backlog_.front().size() + 1, ratings_.max_frame_bytes);
    out.push_back({MessageKind::certificate, std::move(backlog_.front())});
  }
  const Nanos each = ratings_.air_time(static_cast<std::size_t>(ratings_.max_frame_bytes)) + kMillisecond;
  backlog_due_ = backlog_.empty() ? Counter::never() : now + 2 * frames * each;
}

void Courier::send_votes(const Filing& entry, Ballots ballots, std::uint32_t seats) {
  ballots.certificate = short_name(entry.digest);
  while (seats != 0) {
    const std::uint32_t some = lowest_seats(seats, votes_per_frame_);
    ballots.votes = entry.votes_of(some);
    queue(encode(ballots));
    seats ^= some;
  }
}

bool Courier::poll(const Ledger& ledger, const Place& place, const Roster& roster, std::vector<Message>& out,
                   Counter now) {
  bool closed = false;
  for (const auto& each : ledger.all()) {
    Filing& entry = *each;
    if (now >= entry.bundle_due) {
      entry.bundle_due = Counter::never();
      const std::size_t quorum = roster.seats(entry.certificate.seating)->quorum();
      if (Ledger::close(entry, lowest_seats(entry.seats, quorum), roster)) {
        schedule(entry.spread_bundle, now, 1, kFloodCopies);
        closed = true;
      }
    }
    if (fire(entry.announce, announce_window_, now)) {
      queue(encode(Announcement{entry.certificate, entry.endorsements}));
    }
    if (fire(entry.spread_bundle, bundle_window_, now))
      send_votes(entry, {.bundle = entry.bundle}, entry.bundle);
    if (now >= entry.owed_due) {
      send_votes(entry, {.depth = place.depth}, entry.owed);
      // They stay owed until a shallower device is heard to pass them on.
      if (entry.owed_repeats-- == 0 || place.depth == 0) entry.owed = 0;
      entry.owed_due =
          entry.owed != 0 ? now + 2 * vote_window_ + random_.below(vote_window_) : Counter::never();
    }
  }
  release(out, now);
  return closed;
}

}  // namespace meshtime
