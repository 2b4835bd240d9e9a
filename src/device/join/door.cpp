#include "device/join/door.h"

#include "device/mac/pace.h"
#include "device/roster/signed_roster.h"

namespace meshtime::join {
namespace {

constexpr std::int64_t kMostKeysInADraw = 8;
constexpr Nanos kRequestsApart = 30 * kSecond;
constexpr Nanos kOffersApart = 5 * kSecond;
constexpr std::size_t kMaxGuests = 4;
constexpr int kOfferTries = 3;
constexpr int kTrainTries = 12;
constexpr Nanos kFirstWait = 30 * kMillisecond;
constexpr Nanos kShareOfTime = 5;  // As any one neighbour may have.
constexpr Nanos kTrainsInARound = 10;
// To look a key up reads the whole roster, so a flood on a fast network is sampled.
constexpr Nanos kLookupForADevice = 50;
constexpr int kLookupsAtOnce = 256;

std::size_t file_size(const Roster& roster) {
  std::size_t size = 0;
  for (std::uint32_t version = 1; version <= roster.version(); ++version)
    size += roster.section(version).size();
  return size;
}

}  // namespace

Door::Door(const Identity& identity, const UptimeClock& clock, Owner owner)
    : identity_(identity),
      clock_(clock),
      owner_(std::move(owner)),
      random_(~identity.boot),
      lookups_(std::max(kMillisecond, identity.roster->size() * kLookupForADevice), kLookupsAtOnce),
      strangers_(std::min(ratings().max_frame_bytes / std::int64_t{sizeof(PublicKey)}, kMostKeysInADraw),
                 kRequestsApart),
      admitted_(1, kOffersApart) {}

void Door::on_frame(ByteView body) {
  const Frame frame = decode(body);
  if (const auto* knock = std::get_if<Knock>(&frame)) on_knock(*knock);
  if (const auto* want = std::get_if<Want>(&frame)) on_want(*want, body);
}

void Door::on_knock(const Knock& knock) {
  const Uptime now = clock_.now();
  if (knock.channel >= ratings().channels || now < lookups_.ready_at() ||
      std::ranges::any_of(guests_, [&](const Guest& guest) { return guest.knock.key == knock.key; }))
    return;
  lookups_.spend(now);
  const Roster& roster = *identity_.roster;
  const auto device = knock.mine == tag_of(roster.authority()) ? roster.holder(knock.key) : std::nullopt;
  (device && is_live(roster, *device, knock.key) ? admitted_ : strangers_).enter(knock, random_, now);
}

void Door::on_want(const Want& want, ByteView body) {
  const auto guest = std::ranges::find(guests_, want.ticket, &Guest::ticket);
  if (guest == guests_.end() || want.train <= guest->want.train || want.train > guest->trains) return;
  const Scheme& scheme = identity_.roster->scheme();
  if (!guest->shared) guest->shared = scheme.agree(identity_.key, guest->knock.key);
  if (!guest->shared || !is_authentic(body, *guest->shared, scheme)) return;
  guest->want = want;
  guest->silences = 0;
  guest->due = clock_.now();
  if (want.held < file_size(*guest->roster)) return;
  guests_.erase(guest);
  admitted_.refund();
}

void Door::answer_strangers() {
  const Roster& roster = *identity_.roster;
  std::vector<PublicKey> keys;
  replies_.clear();
  for (const Knock& knock : strangers_.draw(clock_.now())) {
    const Word::Says says = knock.mine != tag_of(roster.authority()) ? Word::Says::other_mine
                            : roster.holder(knock.key)               ? Word::Says::key_ended
                                                                     : Word::Says::passed_on;
    // It may have been admitted since it knocked.
    if (says == Word::Says::key_ended && is_live(roster, roster.holder(knock.key).value_or(0), knock.key))
      continue;
    if (says == Word::Says::passed_on) keys.push_back(knock.key);
    replies_.push_back({Word{tag_of(knock.key), says}, knock.channel});
    if (says != Word::Says::other_mine) tell_of_succession(knock);
  }
  if (keys.empty() || owner_.pass_on(keys)) return;
  for (Reply& reply : replies_) {
    if (auto* word = std::get_if<Word>(&reply.says); word != nullptr && word->says == Word::Says::passed_on)
      word->says = Word::Says::no_gateway;
  }
}

void Door::tell_of_succession(const Knock& knock) {
  const Roster& roster = *identity_.roster;
  if (roster.signer() == roster.authority()) return;
  Succession succession{identity_.device, successions_in(roster).back()};
  succession.signature = roster.scheme().sign(identity_.key, signed_bytes(succession, knock.key));
  replies_.push_back({succession, knock.channel});
}

void Door::invite(const Knock& knock) {
  if (guests_.size() < kMaxGuests)
    guests_.push_back({knock, static_cast<std::uint32_t>(random_.next()), identity_.roster, clock_.now()});
}

std::vector<Bytes> Door::next_train(Guest& guest, std::size_t most) const {
  const Roster& roster = *guest.roster;
  const std::size_t size = file_size(roster);
  const std::size_t step = static_cast<std::size_t>(ratings().max_frame_bytes) - kPieceOverhead;
  if (guest.want.train == 0 || !guest.shared)
    return {encode(Offer{guest.ticket, tag_of(guest.knock.key), identity_.key.public_key, size, step})};
  std::vector<std::size_t> offsets;
  for (std::size_t place = 0; place < kWindow && offsets.size() < most; ++place) {
    const std::size_t offset = guest.want.held + place * step;
    if (offset < size && (guest.want.ahead & 1U << place) == 0) offsets.push_back(offset);
  }
  std::vector<Bytes> train;
  for (const std::size_t offset : offsets) {
    const Bytes bytes = roster_bytes(roster, offset, step);
    const Piece piece{guest.ticket, offset == offsets.back() ? ++guest.trains : 0, offset, bytes};
    train.push_back(encode(piece, *guest.shared, roster.scheme()));
  }
  return train;
}

// A newcomer always listens, and speaks only when spoken to. So the door alone decides what it costs.
void Door::on_timer(std::vector<OutgoingFrame>& frames) {
  const Uptime now = clock_.now();
  if (!next_timer().due(now)) return;
  if (strangers_.next_draw().due(now)) answer_strangers();
  for (const Knock& knock : admitted_.draw(now)) invite(knock);
  std::erase_if(guests_, [&](const Guest& guest) {
    return guest.due <= now && guest.silences >= (guest.want.train == 0 ? kOfferTries : kTrainTries);
  });
  const auto guest = replies_.empty() ? std::ranges::min_element(guests_, {}, &Guest::due) : guests_.end();
  const bool serves = guest != guests_.end() && guest->due <= now;
  if (now < rests_until_ || (!serves && replies_.empty())) return;

  const Pace pace(identity_.roster->rules());
  const Nanos frame_time =
      ratings().floor(static_cast<std::size_t>(ratings().max_frame_bytes)) + pace.retuning + kMillisecond;
  const bool in_full = serves && guest->want.train != 0 && guest->silences == 0;
  const Nanos count = in_full ? std::clamp<Nanos>(pace.period / kTrainsInARound / frame_time, 1, kWindow) : 1;
  const Nanos length = (count + (serves ? 1 : 0)) * frame_time;
  const std::uint8_t channel = serves ? guest->knock.channel : replies_.back().channel;
  rests_until_ = owner_.borrow_radio(length, channel);
  if (rests_until_ > now) return;
  rests_until_ = now + kShareOfTime * length;
  const auto encoded = [](const auto& says) { return encode(says); };
  for (Bytes& bytes : serves ? next_train(*guest, static_cast<std::size_t>(count))
                             : std::vector<Bytes>{std::visit(encoded, replies_.back().says)}) {
    frames.push_back({.bytes = std::move(bytes),
                      .kind = MessageKind::uplink,
                      .channel = channel,
                      .not_after = clock_.counter_at(now + count * frame_time)});
  }
  if (!serves) return replies_.pop_back();
  guest->due = now + length + std::min(kFirstWait << guest->silences++, kSecond);
}

Deadline Door::next_timer() const {
  Deadline next = std::min(strangers_.next_draw(), admitted_.next_draw());
  if (!replies_.empty()) next.no_later_than(rests_until_);
  for (const Guest& guest : guests_) next.no_later_than(std::max(guest.due, rests_until_));
  return next;
}

}  // namespace meshtime::join
