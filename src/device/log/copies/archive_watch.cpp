#include "device/log/copies/archive_watch.h"

#include <algorithm>

namespace meshtime {
namespace {

/// Devices begin a review over this long, and so do the holders of a missing device's copies.
constexpr Nanos kStartSpread = 10 * kSecond;
constexpr Nanos kReviewEvery = 6 * 3600 * kSecond;
constexpr std::size_t kMaxEditions = 64;
/// A gateway can start so many reviews at once, and one more each `kNoHurry`.
constexpr Nanos kReviewsAtOnce = 4;
constexpr Nanos kNoHurry = 300 * kSecond;
constexpr Nanos kLookEvery = 3 * kSecond;
/// By then a far copy has usually made the question needless.
constexpr Nanos kCablesChance = kClearWithin / 2;
/// Behind so many entries, each checkpoint goes at once.
constexpr Seq kWorthACheckpoint = 64;

RangeSet unarchived(const LogState& state) { return state.sendable() - state.archived(); }

}  // namespace

void ArchiveWatch::review(const LogId& log) {
  using enum Watched::Survey;
  Watched& watched = watched_[log];
  watched.survey = watched.survey == done || watched.survey == wanted ? wanted : overtaken;
  // An archive that has changed may take what it refused.
  watched.refused_until = {};
}

void ArchiveWatch::review_all() {
  review_at_ = context_.now + kReviewEvery;
  rounds_since_review_ = 0;
  lone_.clear();
  store_.forget_thin_copies();
  std::erase_if(watched_, [&](const auto& one) {
    return one.second.survey == Watched::Survey::done && !store_.logs().contains(one.first);
  });
  for (const auto& [log, state] : store_.own_logs()) {
    if (log.boot != context_.boot() || watched_.contains(log)) review(log);
  }
}

bool ArchiveWatch::note_edition(const net::Advert& advert) {
  if (editions_.size() == kMaxEditions && !editions_.contains(advert.gateway))
    editions_.erase(editions_.begin());
  // Gateways on one cable share an edition, so another of them is no news.
  const bool is_familiar =
      std::ranges::any_of(editions_, [&](const auto& one) { return one.second.edition == advert.edition; });
  const auto [found, first] = editions_.try_emplace(advert.gateway, Heard{advert.edition});
  Heard& heard = found->second;
  // An archive that has failed is as good as silent.
  if (first || advert.archive_failed()) return first && !is_familiar;
  if (heard.edition == advert.edition) return false;
  if (heard.paid_at - context_.now > (kReviewsAtOnce - 1) * kNoHurry) {
    rationed_until_ = heard.paid_at - (kReviewsAtOnce - 1) * kNoHurry + kHealthPeriod;
    return false;
  }
  heard.edition = advert.edition;
  heard.paid_at = std::max(heard.paid_at, context_.now) + kNoHurry;
  return true;
}

// Gateways make up each other's losses, and tell no device. Each question waits twice as long as the last.
bool ArchiveWatch::may_have_been_passed_on(const LogId& log) {
  const bool can_be = log.stream == Stream::stamps && context_.has_two_gateways();
  const LogState& state = store_.state(log);
  RangeSet lone = can_be ? (state.archived() & state.stored) - at_the_surface(state, kLongAgo) : RangeSet();
  if (!lone.empty()) lone = lone & ledger_.assess(log).unproven;
  if (lone.empty()) {
    lone_.erase(log);
    return false;
  }
  const Lone fresh{lone.first(), context_.now, context_.now + kCablesChance};
  Lone& oldest = lone_.try_emplace(log, fresh).first->second;
  if (oldest.seq != fresh.seq) oldest = fresh;
  if (context_.now < oldest.ask_at) return false;
  oldest.ask_at = context_.now + (context_.now - oldest.since);
  return true;
}

void ArchiveWatch::review_lapsed() {
  if (context_.now < lapsed_at_) return;
  lapsed_at_ = context_.now + kLookEvery;
  // Crowded air loses rounds, and a question from every device would lose more.
  if (archives_.first() == nullptr) return;
  for (const auto& [log, state] : store_.logs()) {
    if (context_.now < rationed_until_ && log.boot != context_.boot()) continue;
    const Duty duty = ledger_.duty_to(log);
    if (duty == Duty::holder || (duty == Duty::heir && state.entrusted.empty())) continue;
    if (archives_.flows() && ledger_.awaits_others(log)) {
      if (Watched& watched = watched_[log]; watched.survey == Watched::Survey::done) review(log);
      look_at_ = context_.now;
    }
    if (archives_.is_crowded() || !(ledger_.needs_inventory(log) || may_have_been_passed_on(log))) continue;
    if (Watched& watched = watched_[log]; watched.survey == Watched::Survey::done) review(log);
    look_at_.no_later_than(context_.now + context_.random.below(kStartSpread));
  }
}

Uptime ArchiveWatch::ask_now(const LogId& log, Nanos unless_within) {
  if (archives_.first() == nullptr) return kLongAgo;
  Watched& watched = watched_[log];
  if (context_.now - watched.asked < unless_within)
    return watched.survey == Watched::Survey::done ? kLongAgo : watched.asked;
  if (watched.survey == Watched::Survey::done) watched.survey = Watched::Survey::wanted;
  look_at_ = quiet_until_ = context_.now;
  return watched.asked = context_.now;
}

void ArchiveWatch::on_roster() {
  // An entry may only have been ahead of the roster.
  for (auto& [log, watched] : watched_) watched.refused_until = {};
  // The unit that signed with a key that has ended may be gone, though its number lives on.
  for (auto next = store_.logs().begin(); next != store_.logs().end();) {
    const DeviceId issuer = next->first.device;
    const LogStore::Logs logs = store_.logs_of(issuer);
    next = logs.end();
    if (issuer == context_.self() || issuer >= context_.roster().size()) continue;
    const std::size_t ended = context_.roster().keys(issuer).size() - context_.live_keys(issuer).size();
    if (ended == 0 || std::exchange(ended_keys_[issuer], ended) == ended) continue;
    for (const auto& [log, state] : logs) {
      if (!(state.stored - safely_archived(state.copies)).empty()) adopt(log);
    }
  }
}

void ArchiveWatch::on_round(const net::Advert& advert, Nanos date) {
  if (!store_.loaded()) return;
  const bool is_back = ledger_.note_round(advert, date);
  const bool changed = note_edition(advert) || is_back;
  if (changed || context_.now >= review_at_) {
    review_all();
    const auto holds_up_stamps = [&](const auto& log) {
      return log.first.stream == Stream::stamps && log.first.boot != context_.boot() &&
             !unarchived(log.second).empty();
    };
    if (std::ranges::none_of(store_.own_logs(), holds_up_stamps))
      quiet_until_ = context_.now + context_.random.below(kStartSpread);
  }
  // Holders may have sent up what this device no longer has.
  if (const unsigned rounds = ++rounds_since_review_; rounds < 16 || rounds % 16 == 0) {
    for (const auto& [log, state] : store_.own_logs()) {
      if (log.stream == Stream::stamps && !state.unrefillable().empty() && takes_at(log, false).is_set())
        watched_[log].survey = Watched::Survey::wanted;
    }
  }
  adopt_damaged();
  // After an outage all around are missed until their reports are in, and the gateway asks again for the
  // rest.
  if (!context_.on_battery() || archives_.steady_for() > 5 * kHealthPeriod / 2) {
    for (const net::Missing& missing : advert.missing) adopt_missing(missing);
  }
  look_at_ = context_.now;
}

void ArchiveWatch::adopt_damaged() {
  if (context_.now < damaged_at_) return;
  damaged_at_ = context_.now + 3 * kHealthPeriod;
  const std::set<LogId> before = std::exchange(damaged_, {});
  for (const auto& [log, state] : store_.logs()) {
    if (log.device == context_.self() || state.lost.empty() || state.damaged().empty()) continue;
    damaged_.insert(log);
    if (before.contains(log)) adopt(log);
  }
}

void ArchiveWatch::adopt_missing(const net::Missing& missing) {
  std::erase_if(spared_, [&](DeviceId device) { return context_.peer(device) == nullptr; });
  for (auto next = store_.logs_of(missing.first).begin();
       next != store_.logs().end() && next->first.device < missing.end;) {
    const DeviceId issuer = next->first.device;
    const LogStore::Logs logs = store_.logs_of(issuer);
    next = logs.end();
    // A neighbour that is heard here has one chance to send its own, with all their receipts. It may be deaf.
    // On crowded air, its reports are more likely only late.
    if (issuer == context_.self() || (!missing.alive && context_.peer(issuer) != nullptr &&
                                      (archives_.is_crowded() || spared_.insert(issuer).second)))
      continue;
    for (const auto& [log, state] : logs) adopt(log);
  }
}

void ArchiveWatch::adopt(const LogId& log) {
  if (const auto found = watched_.find(log); found == watched_.end())
    to_adopt_.insert(log);
  else if (found->second.survey == Watched::Survey::done && unarchived(store_.state(log)).empty())
    found->second.survey = Watched::Survey::wanted;
  if (!editions_.empty()) look_at_.no_later_than(context_.now + context_.random.below(kStartSpread));
}

void ArchiveWatch::release(const LogId& log) {
  const auto found = watched_.find(log);
  if (log.device == context_.self() || found == watched_.end() ||
      found->second.survey != Watched::Survey::done)
    return;
  watched_.erase(found);
  if (!to_adopt_.empty()) look_at_ = context_.now;
}

void ArchiveWatch::on_restored(const LogId& log) {
  if (has_heard_a_gateway() && watched_.try_emplace(log).second) look_at_ = context_.now;
}

void ArchiveWatch::on_checkpoint(const Checkpoint& checkpoint) {
  checkpoint_ = checkpoint;
  if (!editions_.empty()) look_at_ = context_.now;
}

Deadline ArchiveWatch::takes_at(const LogId& log, bool unsurveyed) const {
  const auto found = watched_.find(log);
  // A log of this start that has never been sent is in no archive.
  if (found == watched_.end())
    return log.boot == context_.boot() || (unsurveyed && ledger_.is_dated(log)) ? Uptime{} : Deadline();
  return unsurveyed || found->second.survey == Watched::Survey::done ? found->second.refused_until
                                                                     : Deadline();
}

// A log that archives will not take must not keep the others waiting.
void ArchiveWatch::on_upload(const LogId& log, const Archives::Result& result) {
  if (result.sent.empty() || (log.device != context_.self() && !watched_.contains(log))) return;
  Watched& watched = watched_.try_emplace(log, Watched{Watched::Survey::done}).first->second;
  if (result.answered) watched.refusals = 0;
  if (result.refused && !result.is_spare && ++watched.refusals > 1)
    watched.refused_until = context_.now + kNoHurry / 16 * std::min(watched.refusals, 16);
}

void ArchiveWatch::send_checkpoint(const net::Route& route) {
  checkpoint_at_ = context_.now + kNoHurry;
  const Checkpoint sent = *std::exchange(checkpoint_, std::nullopt);
  archives_.send(
      {.priority = Priority::health, .log = sent.log, .request = {.checkpoint = encode_checkpoint(sent)}},
      route, [this, sent](const Archives::Result& result) {
        if (!result.answered && !checkpoint_) checkpoint_ = sent;
      });
}

void ArchiveWatch::survey_next() {
  const std::size_t most = kMaxAdopted + (to_adopt_.empty() ? 0 : store_.own_logs().size());
  for (; !to_adopt_.empty() && watched_.size() < most; to_adopt_.erase(to_adopt_.begin()))
    watched_.try_emplace(*to_adopt_.begin());
  // First those that hold up entries, and of them the device's own stamps.
  std::optional<LogId> next;
  std::array<bool, 3> greatest{};
  for (const auto& [log, watched] : watched_) {
    if (watched.survey == Watched::Survey::done) continue;
    const bool is_awaited = context_.now - watched.asked < Ledger::kArchiveWordIsFresh;
    const bool holds_none_up = ledger_.is_dated(log) || unarchived(store_.state(log)).empty();
    if (holds_none_up && !is_awaited && archives_.should_wait()) {
      look_at_.no_later_than(context_.now + kLookEvery);
      continue;
    }
    const std::array need{!unarchived(store_.state(log)).empty(), log.stream == Stream::stamps,
                          log.device == context_.self()};
    if (next && need <= greatest) continue;
    next = log;
    greatest = need;
  }
  if (!next) return;
  Watched& watched = watched_[*next];
  if (watched.survey == Watched::Survey::wanted) watched.survey = Watched::Survey::under_way;
  surveying_ =
      archives_.survey(*next, {watched.page, watched.page}, {},
                       [this, log = *next](const Archives::Result& result) { on_survey(log, result); });
}

void ArchiveWatch::on_survey(const LogId& log, const Archives::Result& result) {
  using enum Watched::Survey;
  surveying_ = false;
  look_at_ = context_.now;
  if (!result.answered) return;
  ledger_.note_inventory(log, result.fresh);
  Watched& watched = watched_[log];
  const bool more = result.until < store_.state(log).end;
  watched.page = more ? std::max(result.until, watched.page + 1) : 0;
  if (!more) watched.survey = watched.survey == overtaken ? wanted : done;
  if (watched.survey == done) on_surveyed_(log);
}

void ArchiveWatch::run() {
  review_lapsed();
  if (!next_timer().due(context_.now)) return;
  look_at_.clear();
  const net::Route* route = archives_.first();
  if (route == nullptr) return;
  if (checkpoint_ && (context_.now >= checkpoint_at_ ||
                      unarchived(store_.state(checkpoint_->log)).count() > kWorthACheckpoint))
    send_checkpoint(*route);
  if (!surveying_) survey_next();
}

Deadline ArchiveWatch::next_timer() const {
  return std::max<Deadline>({look_at_, quiet_until_, archives_.progress().opens_at()});
}

}  // namespace meshtime
