#include "device/net/net.h"

namespace meshtime::net {
namespace {

/// Anybody can make one up.
constexpr Nanos kOpeningsApart = 60 * kSecond;
/// Neighbours pass the same one on for about this long.
constexpr Nanos kOpeningEchoes = 8 * kSecond;
/// An echo with so many more hops left has come by a short cut, such as the opening itself.
constexpr int kHopsOfAShortCut = 4;
constexpr Nanos kLongPause = 15 * kSecond;

}  // namespace

void Net::follow_roster() {
  routes.follow_roster();
  if (!context_.is_gateway(context_.self())) {
    errands.reset();
    return gateway.reset();
  }
  if (!gateway) errands.emplace(context_, routes, questions, gateway.emplace(context_).peers);
  gateway->peers.refresh();
}

void Net::on_message(DeviceId from, MessageKind kind, ByteView body) {
  if (kind == MessageKind::record && !body.empty() && body[0] == kQuestionMark)
    return questions.on_question(from, body.subspan(1));
  if (kind == MessageKind::record && !body.empty() && body[0] == kAnswersMark)
    return questions.on_answers(from, body.subspan(1));
  if (kind == MessageKind::record) return forwarder.on_message(from, body);
  if (body.empty() || from == context_.self()) return;
  // A later version may have other kinds.
  const auto notice = static_cast<Notice>(body[0]);
  if (notice == Notice::advert || notice == Notice::answer)
    on_advert(from, body.subspan(1), notice == Notice::answer);
  if (notice == Notice::call && body.size() > 1) lifeline.on_call(from, static_cast<Lifeline::Wish>(body[1]));
  if (notice == Notice::knocks) joining.on_notice(from, body);
  if (notice == Notice::neighbours) surroundings.on_list(from, body.subspan(1));
  if (notice == Notice::strays) surroundings.on_strays(from, body.subspan(1));
  if (notice == Notice::opening && body.size() > 1)
    on_opening(
        {std::min(body[1], kHopsOfAnOpening), context_.now - (body.size() > 2 ? body[2] : 0) * kSecond});
}

void Net::on_delivery(const Delivery& delivery) {
  forwarder.on_delivery(delivery);
  questions.on_delivery(delivery);
}

// News that was put off is dated, so it is no news to those that had it at once.
void Net::on_opening(Opening opening) {
  if (context_.now >= settled_until_ && !surroundings.knows_all()) return;
  if (last_opening_ && opening.at < last_opening_->at + kOpeningEchoes) {
    if (opening.hops_left < last_opening_->hops_left + kHopsOfAShortCut) return;
    last_opening_->hops_left = opening.hops_left;
  } else {
    const Opening waiting = waiting_opening_.value_or(opening);
    waiting_opening_ =
        opening = {std::max(opening.hops_left, waiting.hops_left), std::max(opening.at, waiting.at)};
    if (context_.now < next_opening_) return;
    last_opening_ = std::exchange(waiting_opening_, std::nullopt);
    next_opening_ = context_.now + kOpeningsApart;
    surroundings.note_opening(opening.hops_left, opening.at);
    owner_.on_opening();
  }
  if (opening.hops_left == 0 || context_.is_vehicle(context_.self())) return;
  Bytes body{static_cast<std::uint8_t>(Notice::opening), static_cast<std::uint8_t>(opening.hops_left - 1)};
  if (const Nanos seconds = (context_.now - opening.at) / kSecond; seconds > 0)
    body.push_back(static_cast<std::uint8_t>(std::min<Nanos>(seconds, UINT8_MAX)));
  (void)context_.air.send(
      {.kind = MessageKind::uplink, .priority = Priority::health, .body = std::move(body)});
}

void Net::on_advert(DeviceId from, ByteView body, bool is_answer) {
  const std::optional<Advert> advert = decode_advert(body);
  if (!advert) return;
  if (gateway && advert->gateway == context_.self()) gateway->on_own_advert(*advert);
  // A clock may be wrong, so a round that seems old is not refused. It goes behind all that are fresh.
  const bool is_stale = age_of(*advert) > kHealthPeriod + Routes::kOverdueAfter;
  const bool is_sought = is_answer && lifeline.awaits(*advert) && advert->gateway != context_.self() &&
                         !(is_stale && has_heard_a_fresh_round_);
  if (Route* begun = routes.hear(from, *advert, is_sought, is_stale)) on_round(*begun);
  const Route* route = is_sought ? routes.find(advert->gateway) : nullptr;
  if (route == nullptr || !route->advert.archiving) return;
  lifeline.on_answer(from, *route);
  owner_.on_lifeline();
}

Nanos Net::age_of(const Advert& advert) const {
  return owner_.date() -
         static_cast<Nanos>(std::min<std::uint64_t>(advert.round, INT64_MAX / 2 / kRoundUnit)) * kRoundUnit;
}

void Net::on_round(Route& begun) {
  has_heard_a_fresh_round_ = has_heard_a_fresh_round_ || !begun.stale;
  // The advert's own speed varies too much to time the wave by, unless the device has no better clock.
  const Nanos age = age_of(begun.advert);
  const Nanos usual = std::min(begun.advert.hops * context_.air.beacon_period(), kHealthPeriod / 2);
  begun.began = context_.now - (age > -2 * kSecond && age < kHealthPeriod / 2 + usual ? age : usual);
  wave.on_round(begun);
  owner_.on_round(begun.advert);
}

void Net::deliver(Packet packet) {
  if (packet.topic != Packet::Topic::health) return owner_.on_packet(std::move(packet));
  if (packet.heading.gateway != context_.self()) return wave.take(packet);
  if (gateway) gateway->on_health(packet);
}

Health Net::completed(Health health) const {
  health.roster_head = head_tag(context_.roster());
  health.made = static_cast<std::uint8_t>(divide_down(owner_.date(), kReportUnit));
  return health;
}

Checkup Net::checkup(bool in_detail) const {
  Checkup own = owner_.checkup(in_detail);
  own.health = completed(std::move(own.health));
  return own;
}

void Net::run() {
  const std::function<Health()> own = [this] { return completed(owner_.health()); };
  if (const auto advert = gateway ? gateway->run(own, owner_.date) : std::nullopt) {
    routes.originate(*advert);
    owner_.on_round(*advert);
  }
  if (context_.now < settled_until_ || surroundings.knows_all()) settled_until_ = context_.now + kLongPause;
  const Surroundings::Meeting met = surroundings.take_meeting();
  if (met != Surroundings::Meeting::none) routes.tell_again();
  if (met == Surroundings::Meeting::stranger) on_opening({kHopsOfAnOpening, context_.now});
  if (waiting_opening_) on_opening(*waiting_opening_);
  surroundings.run();
  routes.run();
  lifeline.run();
  wave.run(own);
  questions.run();
  forwarder.run();
}

Deadline Net::next_timer() const {
  return std::min({surroundings.next_timer(), routes.next_timer(), lifeline.next_timer(), wave.next_timer(),
                   questions.next_timer(), forwarder.next_timer(),
                   gateway ? gateway->next_timer() : Deadline()});
}

}  // namespace meshtime::net
