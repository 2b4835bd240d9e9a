#include "device/links/neighbourhood.h"

#include <bit>
#include <cstdlib>

#include "common/base/extremes.h"

namespace meshtime {
namespace {

// Claims that are combined must come from one neighbourhood, which has one faulty device at a time.
constexpr Nanos kFixedWindow = 20 * kSecond;
constexpr Nanos kHeadroomLife = 3 * kSecond;
constexpr Nanos kVehicleWindow = 2 * kSecond;

DeviceId device_of(const std::unique_ptr<Neighbour>& neighbour) { return neighbour->claim().device; }

std::uint32_t shifted(std::uint32_t bits, std::uint64_t by) { return by < 32 ? bits << by : 0; }

}  // namespace

bool Neighbour::hears(const Neighbour& other) const {
  return std::any_of(beacon.echoes.begin(), beacon.echoes.end(), [&](const Echo& echo) {
    for (std::uint64_t back = 0; back < 4; ++back) {
      if (echo.tag == beacon_tag(other.claim().boot, other.beacon.sequence + 1 - back)) return true;
    }
    return false;
  });
}

Neighbourhood::Neighbourhood(Member self, bool vehicle, const MineRules& rules)
    : self_(self), vehicle_(vehicle), rules_(rules), pace_(rules) {}

Neighbour* Neighbourhood::find(DeviceId device) const {
  const auto found = std::find_if(neighbours_.begin(), neighbours_.end(),
                                  [&](const auto& each) { return device_of(each) == device; });
  return found == neighbours_.end() ? nullptr : found->get();
}

// The entry for the sender of `scratch_`, or null if that beacon is old or there is no room.
Neighbour* Neighbourhood::admit(const Roster& roster, Counter now, bool echoes_self) {
  const Claim& claim = scratch_.statement.claim;
  if (Neighbour* known = find(claim.device)) {
    if (known->claim().boot == claim.boot)
      return scratch_.sequence > known->beacon.sequence ? known : nullptr;
    // Another start of the same device, or a replay of one. Only an echo tells which.
    if (!echoes_self && known->confirmed && now - known->heard.counter < 2 * pace_.period) return nullptr;
    Neighbour restarted(rules_.ratings, vehicle_, known->vehicle);
    restarted.flag = known->flag;
    restarted.flagged_until = known->flagged_until;
    restarted.suspicion = std::move(known->suspicion);
    *known = std::move(restarted);
    return known;
  }
  const auto entry = roster.entry(claim.device);
  if (!entry || (entry->vehicle && vehicle_)) return nullptr;
  if (neighbours_.size() == kMaxNeighbours) {
    const auto spare = std::find_if(neighbours_.begin(), neighbours_.end(), [&](const auto& each) {
      return !each->flag && (!each->confirmed || now - each->heard.counter > pace_.silence);
    });
    if (spare == neighbours_.end()) return nullptr;
    neighbours_.erase(spare);
  }
  const auto place = std::find_if(neighbours_.begin(), neighbours_.end(),
                                  [&](const auto& each) { return device_of(each) > claim.device; });
  return neighbours_.insert(place, std::make_unique<Neighbour>(rules_.ratings, vehicle_, entry->vehicle))
      ->get();
}

Neighbour* Neighbourhood::receive(ByteView body, Arrival arrival, const Roster& roster, bool& unverified) {
  const Opened opened = open_beacon(body, roster, scratch_);
  unverified = unverified || opened == Opened::forged;
  const DeviceId sender = scratch_.statement.claim.device;
  if (opened == Opened::forged || sender == self_.device) return nullptr;
  if (opened == Opened::absurd) {
    // It may be a replay from a liar that has since mended, unless it claims the present.
    Neighbour* known = find(sender);
    const Claim& claim = scratch_.statement.claim;
    if (known != nullptr && known->confirmed && claim.boot == known->claim().boot &&
        claim.at >= known->claim().at) {
      suspect(*known, {.verdict = Verdict::bad_frame, .at = arrival.counter}, body);
    }
    return nullptr;
  }

  const Echo* echo = nullptr;
  const Sent* echoed = nullptr;
  for (const Echo& each : scratch_.echoes) {
    for (const Sent& sent : sent_) {
      if (sent.tag != each.tag || sent.sequence == 0) continue;
      echo = &each;
      echoed = &sent;
    }
  }
  Neighbour* neighbour = admit(roster, arrival.counter, echo != nullptr);
  if (neighbour == nullptr) return nullptr;

  neighbour->heard_bits = shifted(neighbour->heard_bits, scratch_.sequence - neighbour->beacon.sequence) | 1U;
  std::swap(neighbour->beacon, scratch_);  // `echo` points into the vector, which moves with it.
  neighbour->body.assign(body.begin(), body.end());
  // A contradiction across so long a silence could be one that its author has long since mended.
  if (arrival.counter - neighbour->heard.counter > 2 * kLinkMemory) {
    neighbour->link.clear();
    neighbour->awaiting = {};
  }
  neighbour->heard = arrival;
  exchange(*neighbour, arrival, echo, echoed);
  return neighbour;
}

void Neighbourhood::exchange(Neighbour& neighbour, Arrival arrival, const Echo* echo,
                             const Sent* echoed) const {
  const Beacon& beacon = neighbour.beacon;
  if (echoed != nullptr) {
    neighbour.confirmed = true;
    neighbour.echoed_bits |= shifted(1, sequence_ - echoed->sequence);
  }
  const auto slot_of = [&](std::uint64_t sequence) -> auto& {
    return neighbour.awaiting[sequence % neighbour.awaiting.size()];
  };
  slot_of(beacon.sequence) = {beacon.sequence, arrival};

  Nanos excess = 0;
  for (std::uint64_t back = beacon.sent.size(); back > 0; --back) {
    auto& waiting = slot_of(beacon.sequence - back);
    const auto& sent = beacon.sent[back - 1];
    if (!sent || !waiting || waiting->first != beacon.sequence - back) continue;
    excess += neighbour.link.add_inbound({*sent, waiting->second.counter.ns, waiting->second.frame_bytes,
                                          headroom_at(waiting->second.counter)});
    waiting.reset();
  }
  if (echo != nullptr && echoed != nullptr && echoed->at) {
    excess += neighbour.link.add_outbound(
        {echoed->at->ns, echo->received, echoed->frame_bytes, headroom_at(*echoed->at)});
    neighbour.delayed_run = neighbour.link.outbound_slack() > pace_.slot / 8 ? neighbour.delayed_run + 1 : 0;
  }
  if (excess == 0) return;
  neighbour.estimator.clear();
  neighbour.contradicted = arrival.counter;
  suspect(neighbour, {.verdict = Verdict::bad_clock, .at = arrival.counter, .excess = excess},
          neighbour.body);
}

void Neighbourhood::fill_exchange(Beacon& beacon, Counter now) {
  for (std::size_t back = 0; back < beacon.sent.size(); ++back) {
    const auto at = sent(back);
    beacon.sent[back] = at ? std::optional(at->ns) : std::nullopt;
  }
  beacon.sequence = ++sequence_;
  beacon.composed = now.ns;
  sent_[sequence_ % sent_.size()] = {sequence_, beacon_tag(self_.boot, sequence_)};

  beacon.echoes.clear();
  for (std::size_t n = 0; n < neighbours_.size(); ++n) {
    // Starts somewhere else each time, so that in a crowd everybody gets a turn.
    Neighbour& neighbour = *neighbours_[(n + sequence_ * kMaxEchoes) % neighbours_.size()];
    neighbour.echoed_bits <<= 1U;
    const Nanos age = now - neighbour.heard.counter;
    if (age < 0 || age > 2 * pace_.period || beacon.echoes.size() == kMaxEchoes) continue;
    beacon.echoes.push_back({beacon_tag(neighbour.claim().boot, neighbour.beacon.sequence),
                             neighbour.heard.counter.ns,
                             neighbour.vehicle ? kNoSlot : neighbour.beacon.slot});
  }
}

void Neighbourhood::on_sent(std::uint32_t token, Counter sent, std::size_t frame_bytes) {
  for (Sent& beacon : sent_) {
    if (beacon.sequence == 0 || token_of(beacon.sequence) != token) continue;
    beacon.at = sent;
    beacon.frame_bytes = frame_bytes;
  }
}

std::optional<Counter> Neighbourhood::sent(std::size_t back) const {
  return sequence_ > back ? sent_[(sequence_ - back) % sent_.size()].at : std::nullopt;
}

bool Neighbourhood::is_own_tag(std::uint64_t tag) const {
  return std::any_of(sent_.begin(), sent_.end(), [&](const Sent& sent) { return sent.tag == tag; });
}

std::vector<Source> Neighbourhood::sources(Counter now) {
  const Nanos window = vehicle_ ? kVehicleWindow : kFixedWindow;
  Counter newest = now - kMemory / 2;
  for (const auto& neighbour : neighbours_) {
    if (!neighbour->vehicle) newest = std::max(newest, neighbour->heard.counter);
  }
  Highest<std::int64_t> gains(0);
  std::vector<Source> sources;
  sources.reserve(neighbours_.size());
  for (const auto& each : neighbours_) {
    Neighbour& neighbour = *each;
    neighbour.link_width.reset();
    if (!neighbour.confirmed || newest - neighbour.heard.counter > window) continue;
    const Nanos theirs = neighbour.claim().at;
    const auto crossing = neighbour.link.crossing(theirs);
    if (!crossing) continue;
    const Interval<Nanos> when = crossing->at(theirs, neighbour.link.freedom());
    // A claim about any other time is of no use, and would not fit the evidence.
    if (when.earliest < now.ns - kMemory || when.latest > now.ns + kMemory) continue;
    neighbour.link.settle({theirs, when});
    if (neighbour.vehicle || neighbour.heard.counter < trust_from_) continue;
    if (!neighbour.flag && now.ns - when.earliest < kHeadroomLife && when.latest < now.ns + kSecond) {
      gains.add(neighbour.link.least_gain_ppb(3 * kHeadroomLife));
    }
    neighbour.link_width = when.width();
    neighbour.estimator.observe(when.middle(), {theirs - when.half_width(), theirs + when.half_width()});
    sources.push_back({.statement = &neighbour.beacon.statement,
                       .leans = neighbour.leans(),
                       .crossing = *crossing,
                       .when = when,
                       .trusted = !neighbour.flag,
                       .fresh = now - neighbour.heard.counter < 2 * pace_.period});
  }
  // No sound neighbour is slower than its rating, so a counter that gains on one is that much above its own.
  const std::int64_t gain = std::min(gains.without(static_cast<std::size_t>(rules_.tolerated_faults)),
                                     2 * rules_.ratings.offset_ppb);
  headroom_ppb_ = gain - divide_up(gain, 1000);
  headroom_found_ = now;
  return sources;
}

std::int64_t Neighbourhood::headroom_at(Counter when) const {
  return std::abs(when - headroom_found_) < kHeadroomLife ? headroom_ppb_ : 0;
}

void Neighbourhood::forget_silent(Counter now) {
  std::erase_if(neighbours_, [&](const auto& each) { return !each->flag && !live(*each, now); });
}

void Neighbourhood::drop_revoked(const Roster& roster) {
  std::erase_if(neighbours_, [&](const auto& each) {
    return roster.entry(device_of(each)).value_or(RosterEntry{}).revoked;
  });
}

void Neighbourhood::forget_links(Counter trust_from) {
  trust_from_ = trust_from;
  std::erase_if(neighbours_, [](const auto& each) { return !each->flag; });
  for (const auto& neighbour : neighbours_) {
    neighbour->link.clear();
    neighbour->awaiting = {};
    neighbour->contradicted.reset();
    neighbour->suspicion.reset();
  }
  for (Sent& beacon : sent_) beacon.at.reset();
  headroom_ppb_ = 0;
}

bool Neighbourhood::live(const Neighbour& neighbour, Counter now) const {
  return !neighbour.vehicle && neighbour.confirmed && now - neighbour.heard.counter < pace_.silence;
}

bool Neighbourhood::sound(const Neighbour& neighbour, Counter now) const {
  return live(neighbour, now) && !neighbour.flag && std::popcount(neighbour.heard_bits & 0xFFFFU) >= 2 &&
         (neighbour.echoed_bits & 0xFFFFU) != 0;
}

std::size_t Neighbourhood::count_sound(Counter now) const {
  return static_cast<std::size_t>(std::count_if(neighbours_.begin(), neighbours_.end(),
                                                [&](const auto& each) { return sound(*each, now); }));
}

}  // namespace meshtime
