#include "device/join/newcomer.h"

#include <set>

#include "device/mac/frames.h"
#include "device/roster/signed_roster.h"

namespace meshtime::join {
namespace {

// After this nobody stands waiting beside it, and a store full of spares must not fill the air.
constexpr Nanos kEagerFor = 600 * kSecond;
constexpr Nanos kSlowerBy = 8;
constexpr Nanos kRetuneAfter = 60 * kSecond;
// A sleeper hears a knock only when it searches, which is once in some hundreds of rounds.
constexpr Nanos kRoundsForAllToHear = 400;
constexpr Nanos kAllHearOnANetwork = 10 * kSecond;
constexpr Nanos kWordLasts = 60 * kSecond;
constexpr Nanos kFirstPieceWithin = 3 * kSecond;
constexpr Nanos kLongestStall = 12 * kSecond;
// A sponsor must on the whole send a piece in so many slots. A sound one with four guests takes 20.
constexpr Nanos kSlotsForAPiece = 60;
constexpr std::size_t kMaxShunned = 8;
constexpr std::size_t kMaxSuccessions = 16;

Nanos time_for_all_to_hear(const MineRules& radio, const Pace& pace) {
  return radio.ratings.bit_rate == 0 ? kAllHearOnANetwork : kRoundsForAllToHear * pace.period;
}

}  // namespace

Newcomer::Newcomer(Setup setup, Counter now)
    : setup_(std::move(setup)),
      clock_(now),
      pace_(setup_.radio),
      hopping_(pace_, setup_.radio.ratings.channels),
      random_(setup_.seed) {
  tune();
}

// Its channel may have faded, or be jammed.
void Newcomer::tune() {
  channel_ = hopping_.cell_channel(static_cast<DeviceId>(random_.next()), 0);
  retunes_at_ = clock_.now() + kRetuneAfter;
  output_.listen = {{{{clock_.counter_at(clock_.now()), Counter::never()}, channel_}}};
}

// A device that searches stays on one of the beacons' channels for a whole round.
void Newcomer::knock() {
  const Uptime now = clock_.now();
  if (now >= retunes_at_) tune();
  for (std::int64_t n = 0; n < hopping_.beacon_channels(); ++n) {
    output_.frames.push_back(
        {.bytes = encode(Knock{tag_of(setup_.authority), setup_.key.public_key, channel_}),
         .kind = MessageKind::uplink,
         .channel = hopping_.nth_beacon_channel(n),
         .not_after = clock_.counter_at(now + (n + 1) * pace_.lateness)});
  }
  const Nanos gap = pace_.period * (now - knocking_since_ < kEagerFor ? 1 : kSlowerBy);
  knocks_at_ = now + gap - random_.below(gap / 4);
}

void Newcomer::on_timer(Counter now) {
  if (now < next_timer()) return;
  clock_.read(now);
  if (fetch_) shun(fetch_->offer.sponsor);
  fetch_.reset();
  knock();
}

Counter Newcomer::next_timer() const {
  return roster_ ? Counter::never() : clock_.counter_at(fetch_ ? fetch_->gives_up : knocks_at_);
}

void Newcomer::on_frame(ByteView frame, Counter now) {
  const Uptime at = clock_.read(now);
  const std::optional<ByteView> body = knock_body(frame);
  if (!body || roster_) return;
  const Frame decoded = decode(*body);
  const std::uint32_t self = tag_of(setup_.key.public_key);
  // Another mine may be in earshot as well as its own.
  if (const auto* word = std::get_if<Word>(&decoded);
      word != nullptr && word->newcomer == self && (at >= word_until_ || word->says <= word_)) {
    word_ = word->says;
    word_until_ = at + kWordLasts + time_for_all_to_hear(setup_.radio, pace_);
  }
  if (const auto* succession = std::get_if<Succession>(&decoded)) on_succession(*succession);
  if (const auto* offer = std::get_if<Offer>(&decoded); offer != nullptr && offer->newcomer == self)
    on_offer(*offer);
  if (const auto* piece = std::get_if<Piece>(&decoded); piece != nullptr && fetch_ &&
                                                        piece->ticket == fetch_->offer.ticket &&
                                                        is_authentic(*body, fetch_->shared, *setup_.scheme))
    on_piece(*fetch_, *piece);
}

void Newcomer::on_offer(const Offer& offer) {
  const Uptime now = clock_.now();
  if (!fetch_) {
    const bool others_may_come = now - knocking_since_ < time_for_all_to_hear(setup_.radio, pace_);
    if (others_may_come && std::ranges::count(shunned_, offer.sponsor) > 0) return;
    const auto shared = setup_.scheme->agree(setup_.key, offer.sponsor);
    if (!shared) return;
    // Each version's file begins with the last one's, so one sponsor can go on where another stopped.
    if (setup_.spool->view().size() >= offer.roster_bytes) setup_.spool->clear();
    fetch_ = {offer, *shared, setup_.spool->view().empty(), now + kFirstPieceWithin + 4 * pace_.period};
  }
  if (offer.ticket == fetch_->offer.ticket) want(*fetch_, 1);
}

void Newcomer::on_piece(Fetch& fetch, const Piece& piece) {
  Spool& spool = *setup_.spool;
  const Offer& offer = fetch.offer;
  const std::size_t place = (piece.offset - spool.view().size()) / offer.piece_bytes;
  if (place < kWindow && piece.offset == spool.view().size() + place * offer.piece_bytes &&
      piece.offset < offer.roster_bytes && fetch.ahead.at(place).empty() &&
      piece.bytes.size() == std::min(offer.piece_bytes, offer.roster_bytes - piece.offset)) {
    fetch.ahead.at(place).assign(piece.bytes.begin(), piece.bytes.end());
    fetch.gives_up = std::min(fetch.gives_up + kSlotsForAPiece * pace_.slot,
                              clock_.now() + kLongestStall + 4 * pace_.period);
  }
  while (!fetch.ahead.front().empty() && spool.append(fetch.ahead.front())) {
    std::shift_left(fetch.ahead.begin(), fetch.ahead.end(), 1);
    fetch.ahead.back().clear();
  }
  const bool whole = spool.view().size() == offer.roster_bytes;
  if (piece.train != 0) want(fetch, piece.train);
  if (whole) finish(fetch);
}

void Newcomer::want(const Fetch& fetch, std::uint32_t train) {
  unsigned ahead = 0;
  for (std::size_t place = 0; place < kWindow; ++place)
    ahead |= fetch.ahead.at(place).empty() ? 0 : 1U << place;
  const Want wanted{fetch.offer.ticket, train, setup_.spool->view().size(),
                    static_cast<std::uint16_t>(ahead)};
  output_.frames.push_back({.bytes = encode(wanted, fetch.shared, *setup_.scheme),
                            .kind = MessageKind::uplink,
                            .channel = channel_,
                            .not_after = clock_.counter_at(clock_.now() + pace_.lateness)});
}

// It may be for another newcomer, so it does not replace its witness's last.
void Newcomer::on_succession(const Succession& succession) {
  if (std::ranges::count(successions_, succession.signature, &Succession::signature) > 0) return;
  if (successions_.size() < kMaxSuccessions) return successions_.push_back(succession);
  successions_[random_.next() % kMaxSuccessions] = succession;
}

// The replaced key can have ended the witnesses' keys in its own history, so those count too.
bool Newcomer::is_disowned(const Roster& roster) const {
  const std::vector<Succession::Mark> known = successions_in(roster);
  std::set<DeviceId> witnesses;
  for (const Succession& said : successions_) {
    const auto has_signed_it = [&](const KeyTerm& term) {
      return setup_.scheme->verify(term.key, signed_bytes(said, setup_.key.public_key), said.signature);
    };
    if (said.witness < roster.size() && std::ranges::count(known, said.update) == 0 &&
        std::ranges::any_of(roster.keys(said.witness), has_signed_it))
      witnesses.insert(said.witness);
  }
  return std::ssize(witnesses) > roster.rules().tolerated_faults;
}

void Newcomer::finish(const Fetch& fetch) {
  const auto [roster, problem] = read_roster(setup_.spool->view(), setup_.spool, *setup_.scheme);
  const PublicKey& key = setup_.key.public_key;
  if (!problem && roster->authority() == setup_.authority && roster->version() > 0 &&
      (setup_.signer ? has_signed(*roster, *setup_.signer) : !is_disowned(*roster)) &&
      is_live(*roster, roster->holder(key).value_or(kMaxDevices), key)) {
    roster_ = roster;
  } else {
    ++false_rosters_;
    setup_.spool->clear();
    knocking_since_ = clock_.now();
    // Otherwise the fault may be an earlier sponsor's.
    if (fetch.from_start) shun(fetch.offer.sponsor);
  }
  fetch_.reset();
}

void Newcomer::shun(const PublicKey& sponsor) {
  std::erase(shunned_, sponsor);
  if (shunned_.size() == kMaxShunned) shunned_.erase(shunned_.begin());
  shunned_.push_back(sponsor);
  knocking_since_ = clock_.now();
  tune();
}

Progress Newcomer::progress() const {
  return {clock_.now() < word_until_ ? word_ : std::nullopt, setup_.spool->view().size(),
          fetch_ ? fetch_->offer.roster_bytes : 0, false_rosters_};
}

}  // namespace meshtime::join
