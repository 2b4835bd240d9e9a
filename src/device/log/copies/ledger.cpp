#include "device/log/copies/ledger.h"

#include <algorithm>

#include "common/base/invariant.h"
#include "device/net/gateway/cable_peers.h"
#include "device/net/routes.h"

namespace meshtime {
namespace {

/// A word of this age is too old for a client, or to erase on. So is one gateway's for another, as it may
/// lie.
constexpr Nanos kSecondHand = Ledger::kArchiveWordIsFresh + 2 * kSecond;
static_assert(kSecondHand > net::CablePeers::kFreshFor + net::CablePeers::kPeriod,
              "a lost peer shows by then");
/// A silent archive is struck out this long after its last word. Until then the entries that no archive has
/// ever had, which the same loss holds up, have the air.
constexpr Nanos kStruckOutAfter = 5 * kClearWithin / 2;
constexpr Nanos kLookEvery = 3 * kSecond;
/// About how long the radio still lists a neighbour that has fallen silent.
constexpr Nanos kListedFor = 12 * kSecond;
/// While links are first being made, they come and go before any list names them.
constexpr Nanos kLeastSilence = 40 * kSecond;
/// The lead has this long to get a vehicle's entry out, which leaves the other holder time to.
constexpr Nanos kLeadsChance = kClearWithin / 2;
/// Both holders have this long before their vehicle sends it itself. On crowded air, so has the lead.
constexpr Nanos kHoldersChance = 5 * kClearWithin / 2;
/// In a jam, a second journey for each entry would leave no air for the first.
constexpr Nanos kChanceInAJam = kGoneAfter;
/// A lead that is heard may have lost an alarm, which must still be in time, on any air.
constexpr Nanos kChanceWithAnAlarm = 10 * kSecond;

bool is_archive(const Copy& copy) { return copy.kind >= Copy::Kind::archive; }

/// A collector speaks through the gateway that has its key.
DeviceId gateway_of(const Copy& copy) { return copy.way.empty() ? copy.device : copy.way[0]; }

}  // namespace

bool Ledger::note_round(const net::Advert& advert, Nanos date) {
  const Nanos made =
      static_cast<Nanos>(std::min<std::uint64_t>(advert.round, INT64_MAX / 2 / net::kRoundUnit)) *
      net::kRoundUnit;
  const Uptime began = context_.now - std::clamp<Nanos>(std::max<Nanos>(date, 0) - made, 0, kWordLasts);
  const bool failed = advert.archive_failed();
  const auto is_its = [&](const Copy& copy) {
    return is_archive(copy) && gateway_of(copy) == advert.gateway;
  };
  const Gateway last = std::exchange(gateways_[advert.gateway], {failed ? kLongAgo : began, advert.edition});
  const auto renewed = [&](const Copy& copy) {
    if (!is_archive(copy)) return copy.said;
    if (failed && is_its(copy)) return kLongAgo;
    if (copy.edition == advert.edition && (is_its(copy) || copy.said != kLongAgo))
      return std::max(copy.said, began - (is_its(copy) ? 0 : kSecondHand));
    // It is no longer fresh, and lapses unless the archive says it again.
    const bool is_overtaken = last.edition && last.edition != advert.edition && copy.said < began &&
                              (is_its(copy) || copy.edition == last.edition);
    return is_overtaken ? std::min(copy.said, context_.now - kSecondHand) : copy.said;
  };
  for (const auto& [log, state] : store_.logs()) {
    store_.date_copies(log, renewed);
    if (failed) strike_out(log, is_its);
  }
  if (context_.moves() && advert.archiving) renew_assurances(advert);
  return last.is_struck_out && !failed;
}

// It names each only now and then, so no round makes up for those that were missed.
void Ledger::renew_assurances(const net::Advert& advert) {
  const auto renewed = [&](const Copy& copy) {
    if (copy.kind != Copy::Kind::near) return copy.said;
    if (std::ranges::any_of(advert.missing, [&](const net::Missing& run) { return run.has(copy.device); }))
      return kLongAgo;
    return copy.said >= context_.now - kWordLasts ? context_.now : copy.said;
  };
  for (const auto& [log, state] : store_.own_logs()) store_.date_copies(log, renewed);
}

bool Ledger::has_lapsed(const Copy& copy, const LogState& state) const {
  return is_archive(copy) && copy.said < context_.now - kWordLasts && !(copy.held & state.stored).empty();
}

bool Ledger::needs_inventory(const LogId& log) const {
  const LogState& state = store_.state(log);
  return std::ranges::any_of(state.copies, [&](const Copy& copy) {
    const auto gateway = is_archive(copy) ? gateways_.find(gateway_of(copy)) : gateways_.end();
    if (gateway != gateways_.end() && context_.now < gateway->second.spared_until) return false;
    const bool is_missed = gateway != gateways_.end() && gateway->second.heard != kLongAgo &&
                           gateway->second.heard < context_.now - kWordLasts;
    return has_lapsed(copy, state) || (is_missed && !(copy.held & state.stored).empty());
  });
}

void Ledger::note_inventory(const LogId& log, std::span<const Copy> answers) {
  if (is_dated(log)) dated_[log].asked = context_.now;
  const auto is_silent = [&](const Copy& copy) {
    return is_archive(copy) && find_copy(answers, copy) == nullptr;
  };
  for (const Copy& copy : store_.state(log).copies) {
    if (!is_silent(copy) || copy.said == kLongAgo) continue;
    Uptime& until = gateways_[gateway_of(copy)].spared_until;
    until = std::max(until, copy.said + kStruckOutAfter);
  }
  strike_out(log, [&](const Copy& copy) {
    return is_silent(copy) && has_lapsed(copy, store_.state(log)) &&
           context_.now >= gateways_[gateway_of(copy)].spared_until;
  });
  store_.date_copies(log, [&](const Copy& copy) {
    if (!is_archive(copy)) return copy.said;
    Uptime& heard = gateways_[gateway_of(copy)].heard;
    if (heard < context_.now - kWordLasts) heard = kLongAgo;  // It has been asked after.
    return is_silent(copy) && context_.now - heard > net::Routes::kOverdueAfter ? kLongAgo : copy.said;
  });
}

void Ledger::strike_out(const LogId& log, const std::function<bool(const Copy&)>& is_refuted) {
  const LogState& state = store_.state(log);
  for (std::size_t left = state.copies.size(); left > 0; --left) {
    const Copy& copy = state.copies[left - 1];
    if (!is_refuted(copy)) continue;
    gateways_[gateway_of(copy)].is_struck_out = true;
    store_.note_copy(log, copy.with(copy.held - state.stored));
  }
}

// Two words make a pair only if both were true at once.
RangeSet Ledger::note_far_word(const LogId& log, const Copy& far) {
  const auto probably = Topology::Apart::probably;
  const RangeSet before = topology_.spread(store_.state(log), probably);
  store_.note_copy(log, far);
  const LogState& state = store_.state(log);
  const RangeSet gained = (far.held & topology_.spread(state, probably)) - before;
  const auto is_not_another = [&](const Copy& one) { return one.kind != Copy::Kind::far || one.is_at(far); };
  const RangeSet paired =
      gained.empty() ? gained : gained - topology_.spread(state, probably, is_not_another);
  for (auto& [device, audit] : audits_) {
    const Copy* other = state.copy_at(device, Copy::Kind::far);
    if (device == far.device) {
      audit.unconfirmed.erase(log);
    } else if (other != nullptr && !(other->held & paired).empty()) {
      if (audit.unconfirmed.empty()) audit.unconfirmed_since = context_.now;
      audit.unconfirmed[log] = audit.unconfirmed[log] | (other->held & paired);
    }
  }
  return gained;
}

void Ledger::note_entries(const LogId& log) {
  if (is_current(log)) dated_[log].births.note(store_.state(log).end, context_.now);
}

void Ledger::note_handed_over(const Place& place, std::optional<DeviceId> lead) {
  if (!store_.state(place.log).stored.contains(place.seq)) return;
  Dated& dated = dated_[place.log];
  dated.births.note(place.seq + 1, context_.now);
  const RangeSet::Range one{place.seq, place.seq + 1};
  for (auto& [other, places] : dated.led_by) places.remove(one);
  if (lead && dated.led_by.size() < kMaxCopies) dated.led_by[*lead].add(one);
}

Uptime Ledger::birth_of(const LogId& log, Seq seq) const {
  if (is_dated(log)) return dated_.at(log).births.of(seq, context_.now);
  if (is_current(log)) return context_.now;
  return absent_.contains(log.device) ? absent_.at(log.device).since : started_ - kClearWithin;
}

Seq Ledger::first_since(const LogId& log, Uptime then) const {
  return is_dated(log) ? dated_.at(log).births.first_since(then) : 0;
}

Duty Ledger::duty_to(const LogId& log) const {
  if (log.device == context_.self()) return context_.moves() ? Duty::vehicle : Duty::issuer;
  if (context_.is_vehicle(log.device)) return store_.state(log).entrusted.empty() ? Duty::holder : Duty::heir;
  const auto found = absent_.find(log.device);
  return found != absent_.end() && found->second.lost ? Duty::heir : Duty::holder;
}

bool Ledger::is_heard_of(DeviceId device) const {
  return std::ranges::any_of(context_.peers(), [&](const RadioPeer& peer) {
    return peer.device == device || net::contains(surroundings_.heard_by(peer.device), device);
  });
}

// It takes as many calls as a stamp's entry, so it must not hold those up.
bool Ledger::passes_receipts() const {
  const bool is_slow = context_.air.delay(Priority::stamps) > context_.air.beacon_period() / 3;
  return archives_.flows() && !(archives_.is_jammed() && is_slow);
}

// On crowded air the lead is more likely slow than false, and a second copy would slow it more.
Nanos Ledger::chance_of_others(Nanos in_calm) const {
  return archives_.is_jammed() ? kChanceInAJam : archives_.is_crowded() ? kHoldersChance : in_calm;
}

RangeSet Ledger::deferred(const LogId& log, Duty duty) const {
  if (!is_dated(log) || !context_.is_vehicle(log.device) || log.stream != Stream::stamps) return {};
  const Dated& dated = dated_.at(log);
  const LogState& state = store_.state(log);
  const auto since = [&](Uptime then) { return RangeSet(dated.births.first_since(then), state.end); };
  const bool flows = archives_.flows();
  const Nanos chance = chance_of_others(duty == Duty::vehicle ? kHoldersChance : kLeadsChance);
  RangeSet young = since(context_.now - chance);
  if (flows) young = young | (since(dated.asked - kLeadsChance / 2) - state.archived());
  if (duty == Duty::vehicle) return young & (state.copied | held_once(state.copies, Copy::Kind::near));
  RangeSet places = flows ? since(context_.now - kHandedOverIn) : RangeSet();
  young = young - (state.urgent - since(context_.now - kChanceWithAnAlarm));
  for (const auto& [lead, led] : dated.led_by) {
    if (is_heard_of(lead)) places = places | (led & young);
  }
  return places;
}

bool Ledger::awaits_others(const LogId& log) const {
  if (!is_dated(log) || !context_.is_vehicle(log.device) || log.stream != Stream::stamps) return false;
  const Dated& dated = dated_.at(log);
  const LogState& state = store_.state(log);
  const bool own = log.device == context_.self();
  const RangeSet unarchived = (own ? state.stored : state.entrusted & state.stored) - state.archived();
  if (unarchived.empty()) return false;
  // Each question waits longer than the last, as the entry grows older.
  const Uptime born = dated.births.of(unarchived.first(), context_.now);
  const Nanos chance = chance_of_others(kLeadsChance + (own ? kHandedOverIn : 0));
  const bool is_its_turn = !own && dated.asked > born && !assess(log).deferred.contains(unarchived.first());
  return !is_its_turn && context_.now - born >= chance &&
         context_.now - dated.asked >= std::min((context_.now - born) / 3, kGoneAfter);
}

bool Ledger::is_in_doubt(DeviceId far_holder) const {
  const auto found = audits_.find(far_holder);
  return found == audits_.end() || found->second.silent || found->second.on_trial || found->second.failed;
}

Spread Ledger::spread(const LogId& log, Freshness needed) const {
  if (context_.moves()) return spread_by_assurances(log, needed);
  const LogState& state = store_.state(log);
  RangeSet unconfirmed;
  for (const auto& [device, audit] : audits_) {
    if (const auto places = audit.unconfirmed.find(log); places != audit.unconfirmed.end())
      unconfirmed = unconfirmed | places->second;
  }
  const auto stands = [&](const Copy& copy) {
    return copy.kind != Copy::Kind::far || !is_in_doubt(copy.device);
  };
  const auto is_stale = [&](const Copy& copy) {
    return copy.kind == Copy::Kind::far && stands(copy) && !has_proven(copy, log, needed);
  };
  const auto is_fresh = [&](const Copy& copy) { return stands(copy) && !is_stale(copy); };
  using enum Topology::Apart;
  const RangeSet unowed = log.stream == Stream::journal ? state.far : RangeSet();
  const RangeSet proven = topology_.spread(state, surely, stands) - unconfirmed;
  const RangeSet fresh =
      needed.is_strict || std::ranges::any_of(state.copies, is_stale)
          ? proven & topology_.spread(state, needed.is_strict ? surveyed : surely, is_fresh)
          : proven;
  return {fresh | unowed, proven | unowed, topology_.spread(state, probably) | unowed};
}

RangeSet Ledger::vouched_twice(const LogId& log, Freshness needed) const {
  std::vector<Word> words;
  for (const Copy& copy : store_.state(log).copies) {
    if (copy.kind == Copy::Kind::archive && copy.said >= needed.archives) {
      words.push_back({copy.device, copy.held});
    } else if (const Assurance* word = needed.is_strict ? assurance_of(copy, log, needed.holders) : nullptr) {
      words.push_back({copy.device, copy.held & word->spread});
    } else if (!needed.is_strict && !copy.assured.empty() && copy.said >= needed.holders) {
      words.push_back({copy.device, copy.assured});
    }
  }
  return on_two_words(std::move(words));
}

Spread Ledger::spread_by_assurances(const LogId& log, Freshness needed) const {
  const LogState& state = store_.state(log);
  if (log.stream == Stream::journal) return {state.far, state.far, state.far};
  if (state.far.empty() && !needed.is_strict) return {};
  const RangeSet fresh = vouched_twice(log, needed);
  // It has had more holders than it can list, and nobody is left to ask about these.
  const RangeSet forgotten = state.far - held_once(state.copies, Copy::Kind::near);
  const RangeSet enough = fresh | forgotten | vouched_twice(log, {kLongAgo, kLongAgo});
  return {fresh, enough, enough};
}

RangeSet Ledger::spread_for_its_vehicle(const LogId& log, std::optional<Uptime> asked) const {
  const Spread known = spread(log, asked ? Freshness{*asked, *asked, true} : lasting_at(context_.now));
  return store_.state(log).held() & known.fresh;
}

Assessment Ledger::assess(const LogId& log, Freshness needed) const {
  const LogState& state = store_.state(log);
  const Duty duty = duty_to(log);
  const RangeSet underground =
      duty == Duty::holder ? RangeSet() : state.stored - at_the_surface(state, needed.archives);
  Assessment need = meshtime::assess(
      {state, log.stream, duty, underground.empty() ? Spread{} : spread(log, needed), needed.archives,
       context_.has_one_outlet(), context_.has_gateways(), deferred(log, duty)});
  if (const RangeSet spread = need.clear & underground; !spread.empty() && log.stream == Stream::stamps) {
    RangeSet vouched = held_twice(state.copies, Copy::Kind::near) |
                       (state.archived() & held_once(state.copies, Copy::Kind::near));
    if (!context_.moves()) vouched = {};
    for (const Copy& copy : state.copies) {
      if (copy.kind == Copy::Kind::far && has_proven(copy, log, needed)) vouched = vouched | copy.held;
    }
    invariant((spread - vouched).empty(), "what is clear has a proof, or two independent words");
  }
  invariant((need.unspread - need.exposed).empty(), "what is owed a copy is reported as exposed");
  invariant(need.unspread.empty() || need.first_owed <= need.unspread.first(),
            "holders answer for all that is owed a copy");
  return need;
}

Ledger::Exposure Ledger::exposure(Uptime now) const {
  Exposure all;
  for (const auto& [log, state] : store_.logs()) {
    const Duty duty = duty_to(log);
    if (log.stream != Stream::stamps || duty == Duty::holder) continue;
    const RangeSet places = assess(log, lasting_at(now)).exposed;
    if (places.empty()) continue;
    all.entries += places.count();
    // An heir cannot tell how long an entry was exposed before its issuer was lost.
    const Nanos before = duty == Duty::heir && !is_dated(log) ? kClearWithin : 0;
    all.oldest = std::max(all.oldest, now - birth_of(log, places.first()) + before);
  }
  return all;
}

bool Ledger::has_proven(const Copy& far, const LogId& log, Freshness needed) const {
  const auto found = audits_.find(far.device);
  return found != audits_.end() && found->second.proven >= needed.holders &&
         (!needed.is_strict || found->second.proven_log == log);
}

void Ledger::note_assurance(DeviceId holder, const LogId& log, const RangeSet& spread) {
  store_.note_assured(log, holder, spread);
  store_.date_copies(log, [&](const Copy& copy) { return copy.is_at({holder}) ? context_.now : copy.said; });
}

void Ledger::note_silence(DeviceId holder) {
  for (const auto& [log, state] : store_.own_logs()) {
    if (log.stream == Stream::stamps) store_.note_assured(log, holder, {});
  }
}

void Ledger::note_fresh_assurance(DeviceId holder, const Place& asked, const RangeSet& spread, Uptime then) {
  std::erase_if(assurances_, [&](const auto& one) { return context_.now - one.second.said > kClearWithin; });
  assurances_[{asked.log, holder}] = {asked.seq, spread, then};
}

// It may have been relieved by archives that are lost, and its vehicle may never have heard of those.
void Ledger::note_still_owed(const LogId& log, const RangeSet& places) {
  const LogState& state = store_.state(log);
  const RangeSet out =
      context_.has_one_outlet() ? state.archived() : at_the_surface(state, context_.now - kWordLasts);
  store_.entrust(log, (places & state.held()) - out);
}

const Ledger::Assurance* Ledger::assurance_of(const Copy& near, const LogId& log, Uptime since) const {
  const auto found = assurances_.find({log, near.device});
  return near.kind == Copy::Kind::near && found != assurances_.end() && found->second.said >= since
             ? &found->second
             : nullptr;
}

std::vector<const Copy*> Ledger::awaited_proofs(const Place& place, Uptime since) const {
  const LogState& state = store_.state(place.log);
  if (duty_to(place.log) == Duty::holder) return {};
  const RangeSet afar = context_.moves() ? state.far : topology_.spread(state, Topology::Apart::surveyed);
  if (!(afar & state.held()).contains(place.seq)) return {};
  const auto is_awaited = [&](const Copy& copy) {
    if (!context_.moves())
      return copy.kind == Copy::Kind::far && !has_proven(copy, place.log, {since, since, true});
    const Assurance* word = assurance_of(copy, place.log, since);
    return copy.kind == Copy::Kind::near &&
           (word == nullptr || (word->asked != place.seq && !word->spread.contains(place.seq)));
  };
  std::vector<const Copy*> copies;
  for (const Copy& copy : state.copies) {
    if (copy.held.contains(place.seq) && is_awaited(copy)) copies.push_back(&copy);
  }
  return copies;
}

// A link can fade, and a crowd choose other partners, but then the neighbours still hear it.
bool Ledger::is_gone(DeviceId issuer, Nanos silence) const {
  return silence >= kGoneAfter ||
         (silence >= kLeastSilence && surroundings_.knows_all() && surroundings_.knows_places() &&
          !context_.peers().empty() && !is_heard_of(issuer));
}

void Ledger::count_the_short() {
  count_at_ = context_.now + kClearWithin;
  auto last = std::exchange(short_, {});
  for (const auto& [log, state] : store_.own_logs()) {
    const RangeSet owed = log.stream == Stream::stamps ? state.short_of_copies() : RangeSet();
    if (!owed.empty() && context_.has_two_others())
      short_[log] = {owed, owed & last[log][0], owed & last[log][1]};
  }
}

std::uint64_t Ledger::overdue_copies() const {
  std::uint64_t count = 0;
  for (const auto& [log, spells] : short_)
    count += (spells.back() & store_.state(log).short_of_copies()).count();
  return count;
}

void Ledger::look_after(const LogId& log) {
  const LogState& state = store_.state(log);
  const RangeSet out = out_of_the_mine(state, context_.has_one_outlet());
  if (!(state.entrusted & out).empty()) {
    const RangeSet rest = state.entrusted - out;
    store_.relieve(log, std::min(assess(log).first_owed, rest.empty() ? state.end : rest.first()), false);
  }
  if (state.entrusted.empty() || is_dated(log)) return;
  // It was signed for before this start.
  dated_[log].births.note(state.end, started_ - kClearWithin);
  events_.on_issuer_lost(log);
}

void Ledger::run() {
  if (context_.now < look_at_) return;
  // After a shorter pause, the radio still lists those that it heard.
  if (context_.now - look_at_ > kListedFor / 2) woke_at_ = context_.now;
  look_at_ = context_.now + kLookEvery;
  if (context_.now >= count_at_) count_the_short();
  const std::map<DeviceId, Absence> before = std::exchange(absent_, {});
  for (const auto& [log, state] : store_.logs()) {
    if (state.entrusted.empty()) continue;
    if (context_.is_vehicle(log.device)) {
      look_after(log);
      continue;
    }
    const bool diskless = diskless_.contains(log.device);
    if (context_.peer(log.device) != nullptr && !diskless) continue;
    const auto known = before.find(log.device);
    const Absence last =
        known == before.end() ? Absence{context_.now - kListedFor - kLookEvery} : known->second;
    Absence& absence = absent_.try_emplace(log.device, last).first->second;
    const Nanos silence = context_.now - absence.since;
    // An alarm cannot wait until that is sure.
    const bool has_alarm = context_.has_gateways() && context_.now - woke_at_ >= kListedFor &&
                           !(state.urgent & state.entrusted).empty();
    if (absence.lost) continue;
    absence.lost = diskless || has_alarm || is_gone(log.device, silence);
    if (!absence.lost) continue;
    for (const auto& [each, its] : store_.logs_of(log.device)) {
      if (!its.entrusted.empty()) events_.on_issuer_lost(each);
    }
  }
  std::erase_if(dated_, [&](const auto& one) { return duty_to(one.first) == Duty::holder; });
}

}  // namespace meshtime
