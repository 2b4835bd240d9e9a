#include "device/log/copies/uploader.h"

#include <algorithm>

namespace meshtime {
namespace {

/// After an outage devices begin over this long, and so do the holders of a missing device's copies.
constexpr Nanos kStartSpread = 10 * kSecond;
/// Entries wait this long between batches, and the first half as long: for company, and for a blast to pass.
constexpr Nanos kGatherOnMains = 3 * kSecond;
constexpr Nanos kGatherOnBattery = 8 * kSecond;
constexpr Nanos kGatherOnBatteryIfSlow = 16 * kSecond;
/// Behind this many entries, new ones and checkpoints go ahead.
constexpr Seq kLongBacklog = 64;
constexpr Nanos kLongestRest = 120 * kSecond;
/// A round trip at the load that a gateway is said to take.
constexpr Nanos kUsualQueues = 30 * kSecond;
/// After a wait in queues of over the first, the air counts as slow. After one of over the second, all that
/// is safe from a fall rests for so many times as long.
constexpr Nanos kSlowQueues = 1500 * kMillisecond;
constexpr Nanos kLongQueues = 4500 * kMillisecond;
constexpr Nanos kRestPerWait = 4;
constexpr Nanos kLongestGivingWay = 90 * kSecond;
/// On slow air, receipts wait until they are those of so many entries, or for so long.
constexpr Seq kWorthABatch = 4;
constexpr Nanos kGatherReceipts = 20 * kSecond;
constexpr std::size_t kMaxEditions = 64;
/// A gateway can start so many reviews at once, and one more each `kNoHurry`.
constexpr Nanos kReviewsAtOnce = 4;

enum Urgency : std::uint8_t {
  kNone,
  kReview,
  kSecondArchive,
  kJournal,
  kReceipts,
  kAdopted,
  kEarlier,
  kSurvey,
  kCurrent,
  kLive
};

}  // namespace

Uploader::Upload& Uploader::upload_of(const LogId& log) {
  const bool current = log.device == context_.self() && log.boot == context_.boot();
  return uploads_.try_emplace(log, Upload{.surveyed = current, .ripe = store_.state(log).end}).first->second;
}

void Uploader::review(const LogId& log) {
  Upload& upload = upload_of(log);
  upload.again = upload.surveying || upload.survey_from > 0;
  upload.surveyed = false;
  upload.bare = {};
  // An archive that has changed may take what it refused.
  upload.not_before = {};
}

void Uploader::review_all() {
  survey_at_ = context_.now + kSurveyEvery;
  rounds_since_review_ = 0;
  store_.forget_thin_copies();
  for (const auto& [log, state] : store_.own_logs()) {
    if (uploads_.contains(log)) review(log);
    upload_of(log);
  }
}

bool Uploader::note_edition(const net::Advert& advert) {
  if (editions_.size() == kMaxEditions && !editions_.contains(advert.gateway))
    editions_.erase(editions_.begin());
  const auto [found, first] = editions_.try_emplace(advert.gateway, Heard{advert.edition});
  Heard& heard = found->second;
  const bool back = !first && !heard.gone_at.is_set();
  heard.gone_at = context_.now + kGoneAfter;
  if (first || back) return true;
  if (heard.edition == advert.edition || heard.paid_at - context_.now > (kReviewsAtOnce - 1) * kNoHurry)
    return false;
  heard.edition = advert.edition;
  heard.paid_at = std::max(heard.paid_at, context_.now) + kNoHurry;
  return true;
}

bool Uploader::has_lost_a_gateway() {
  bool lost = false;
  for (auto& [gateway, heard] : editions_) {
    if (!heard.gone_at.due(context_.now)) continue;
    const auto counts_on_it = [device = gateway](const auto& log) {
      return log.second.copy_at(device, Copy::Kind::archive) != nullptr;
    };
    const bool counted = std::ranges::any_of(store_.own_logs(), counts_on_it);
    heard.gone_at = counted ? Deadline() : context_.now + kGoneAfter;
    lost = lost || counted;
  }
  return lost;
}

void Uploader::on_roster() {
  // An entry may only have been ahead of the roster.
  for (auto& [log, upload] : uploads_) upload.foreign_from = kMaxSeq + 1;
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

void Uploader::on_round(const net::Advert& advert) {
  if (!store_.loaded()) return;
  const bool changed = note_edition(advert);
  if (has_lost_a_gateway() || changed || context_.now >= survey_at_) {
    review_all();
    rest(context_.random.below(kStartSpread));
  }
  for (auto& [log, unheard] : unheard_) {
    if (context_.now < unheard.ask_at) continue;
    unheard.ask_at = context_.now + kGoneAfter / 4;
    review(log);
  }
  // Holders may have sent up what this device no longer has.
  if (const unsigned rounds = ++rounds_since_review_; rounds < 16 || rounds % 16 == 0) {
    for (const auto& [log, state] : store_.own_logs()) {
      if (log.stream == Stream::stamps && !state.unrefillable().empty()) upload_of(log).surveyed = false;
    }
  }
  const std::vector<const net::Route*> usable = archives_.usable();
  const auto is_nearer = [&](const net::Route* other) {
    return std::ranges::all_of(
        usable, [&](const net::Route* able) { return other->advert.hops < able->advert.hops; });
  };
  const Outlet outlet = usable.empty()                                     ? Outlet::none
                        : std::ranges::any_of(routes_.ranked(), is_nearer) ? Outlet::further
                                                                           : Outlet::nearest;
  if (std::exchange(outlet_, outlet) != outlet) {
    // Cables often fail and return together. The last to fail, or the first back, must not draw the whole
    // mine.
    rest_until_ = context_.now + context_.random.below(kStartSpread) +
                  (outlet == Outlet::further ? net::Routes::kOverdueAfter : 0);
    journals_at_ = context_.now + kNoHurry + context_.random.below(kNoHurry);
  }
  adopt_damaged();
  for (const net::Missing& missing : advert.missing) adopt_missing(missing);
  look_at_ = context_.now;
}

void Uploader::adopt_damaged() {
  if (context_.now < damaged_at_) return;
  damaged_at_ = context_.now + 3 * kHealthPeriod;
  const std::set<LogId> before = std::exchange(damaged_, {});
  for (const auto& [log, state] : store_.logs()) {
    if (log.device == context_.self() || state.lost.empty() || state.damaged().empty()) continue;
    damaged_.insert(log);
    if (before.contains(log)) adopt(log);
  }
}

void Uploader::adopt_missing(const net::Missing& missing) {
  if (missing.device == context_.self()) return;
  // A neighbour that is heard here has one chance to send its own, with all their receipts. It may be deaf.
  std::erase_if(spared_, [&](DeviceId device) { return context_.peer(device) == nullptr; });
  if (!missing.alive && context_.peer(missing.device) != nullptr && spared_.insert(missing.device).second)
    return;
  for (const auto& [log, state] : store_.logs_of(missing.device)) adopt(log);
}

void Uploader::adopt(const LogId& log) {
  if (uploads_.contains(log)) return;
  to_adopt_.insert(log);
  if (!editions_.empty()) look_at_.no_later_than(context_.now + context_.random.below(kStartSpread));
}

void Uploader::on_entry(const LogId& log) {
  if (editions_.empty()) return;
  upload_of(log);
  if (log.stream == Stream::journal && context_.now >= journal_hurried_until_) return;
  const Nanos gather = !context_.on_battery() ? kGatherOnMains
                       : is_slow()            ? kGatherOnBatteryIfSlow
                                              : kGatherOnBattery;
  ripen_at_.no_later_than(std::max(context_.now + gather / 2, ripened_ + gather));
}

void Uploader::on_copy_lost() {
  for (auto& [log, upload] : uploads_) upload.second_at.no_later_than(context_.now + kStartSpread);
}

void Uploader::on_checkpoint(const Checkpoint& checkpoint) {
  checkpoint_ = checkpoint;
  if (!editions_.empty()) look_at_ = context_.now;
}

RangeSet Uploader::of_another_history(const LogId& log) const {
  const auto upload = uploads_.find(log);
  return upload == uploads_.end() ? RangeSet() : RangeSet(upload->second.foreign_from, kMaxSeq + 1);
}

void Uploader::check_history(const LogId& log, Seq refused) {
  if (log.device != context_.self() || log.boot == context_.boot()) return;
  store_.load(log, {refused, refused + 1}, Check::signature,
              [this, log](Seq seq, std::optional<StoredEntry> stored) {
                if (!stored || !stored->entry.terms.binding) return;
                const Terms& terms = stored->entry.terms;
                const RosterPtr named = context_.roster().at_version(terms.roster_version);
                // A device changes sides only between two starts, so the rest of the log is of that history
                // too.
                Seq& from = upload_of(log).foreign_from;
                if (!named || named->head() != terms.binding->digest) from = std::min(from, seq);
              });
}

RangeSet Uploader::unarchived(const LogId& log) const {
  return store_.state(log).sendable() - store_.state(log).archived() - of_another_history(log);
}

Uploader::Choice Uploader::choose_stamps(const LogId& log, Upload& upload, const RangeSet& lacked,
                                         const net::Route* route) {
  const bool own = log.device == context_.self();
  const bool only_urgent = own && context_.now < urgent_until_;
  RangeSet owed = lacked - upload.bare;
  if (only_urgent) owed = owed - store_.state(log).far - replicator_.in_flight(log, net::Heading::Rule::away);
  if (owed.empty()) {
    const Seq enough = context_.now < upload.receipts_at ? kWorthABatch : 1;
    if (only_urgent || context_.now < upload.retry_at || lacked.count() < enough) return {};
    return {kReceipts, log, lacked, route, Replicator::Load::receipts};
  }
  if (owed.first() >= upload.live_from && owed.count() > kLongBacklog)
    upload.live_from = owed.end() - kLongBacklog / 4;
  const RangeSet live = owed & RangeSet(upload.live_from, kMaxSeq);
  const bool current = log.boot == context_.boot();
  const auto load = own && is_slow() ? Replicator::Load::bare : Replicator::Load::whole;
  if (!live.empty()) return {current ? kLive : own ? kEarlier : kCurrent, log, live, route, load};
  return {current ? kCurrent : own ? kEarlier : kAdopted, log, owed, route, load};
}

Uploader::Choice Uploader::choose_for(const LogId& log, Upload& upload,
                                      const std::vector<const net::Route*>& routes) {
  const bool own = log.device == context_.self();
  const RangeSet in_flight = replicator_.in_flight(log, net::Heading::Rule::inward);
  const RangeSet owed = (unarchived(log) & RangeSet(0, upload.ripe)) - in_flight;
  if (context_.now < upload.not_before) return {};
  if (!upload.surveyed)
    return {upload.surveying ? kNone : owed.empty() && log.boot != context_.boot() ? kReview : kSurvey, log};
  if (log.stream == Stream::journal && !owed.empty()) {
    if (!own || context_.now < journal_hurried_until_) return {kAdopted, log, owed, routes[0]};
    if (context_.now >= journals_at_ && !is_crowded()) return {kJournal, log, owed, routes[0]};
  } else if (Choice first = choose_stamps(log, upload, owed, routes[0]); first.urgency != kNone) {
    return first;
  }
  return choose_second_archive(log, upload, in_flight, routes);
}

Uploader::Choice Uploader::choose_second_archive(const LogId& log, Upload& upload, const RangeSet& in_flight,
                                                 const std::vector<const net::Route*>& routes) {
  const LogState& state = store_.state(log);
  const RangeSet once = state.sendable() - held_twice(state.copies, Copy::Kind::archive) - unarchived(log) -
                        of_another_history(log) - in_flight;
  if (upload.second_at.due(context_.now)) upload.second_end = state.end;
  if (once.empty() || upload.second_at.due(context_.now)) upload.second_at.clear();
  if (!once.empty()) upload.second_at.no_later_than(context_.now + kNoHurry);
  for (const net::Route* route : routes) {
    const Copy* copy = state.copy_at(route->advert.gateway, Copy::Kind::archive);
    // The nearest passes on even what it has already, if it has a partner.
    const bool passes_on = copy == nullptr || (partnered_ && route == routes[0]);
    const RangeSet lacked = (passes_on ? once : once - copy->held) & RangeSet(0, upload.second_end);
    if (!lacked.empty()) return {kSecondArchive, log, lacked, route};
  }
  return {};
}

bool Uploader::start_next() {
  const std::vector<const net::Route*> routes = archives_.usable();
  if (routes.empty()) return false;
  const auto done = [this](const LogId& log) {
    ++out_;
    return [this, log](const Archives::Result& result) { on_result(log, result); };
  };
  if (checkpoint_ &&
      (context_.now >= checkpoint_at_ || unarchived(checkpoint_->log).count() > kLongBacklog)) {
    checkpoint_at_ = context_.now + kNoHurry;
    const Checkpoint sent = *std::exchange(checkpoint_, std::nullopt);
    archives_.send(
        {.priority = Priority::health, .log = sent.log, .request = {.checkpoint = encode_checkpoint(sent)}},
        *routes[0], [this, sent](const Archives::Result& result) {
          if (!result.answered && !checkpoint_) checkpoint_ = sent;
        });
  }
  const std::size_t most = kMaxAdopted + (to_adopt_.empty() ? 0 : store_.own_logs().size());
  for (; !to_adopt_.empty() && uploads_.size() < most; to_adopt_.erase(to_adopt_.begin()))
    upload_of(*to_adopt_.begin()).second_at = context_.now;
  Choice best;
  Deadline next_look = context_.now < urgent_until_ ? urgent_until_ : Deadline();
  for (auto next = uploads_.begin(); next != uploads_.end();) {
    auto& [log, upload] = *next++;
    Choice choice = choose_for(log, upload, routes);
    const bool ended = log.device == context_.self()
                           ? !store_.logs().contains(log)
                           : choice.urgency == kNone && out_ == 0 && context_.now >= upload.not_before;
    if (context_.now < upload.receipts_at) next_look.no_later_than(upload.receipts_at);
    if (choice.urgency > best.urgency) best = std::move(choice);
    if (ended && best.log != log) uploads_.erase(std::prev(next));
  }
  if (best.urgency == kNone) {
    look_at_ = next_look;
    if (!to_adopt_.empty() && uploads_.size() < most) look_at_ = context_.now;
    if (context_.now >= journals_at_)
      journals_at_ = context_.now + kNoHurry + context_.random.below(kNoHurry);
    return false;
  }
  if (best.route != nullptr) {
    archives_.send({.log = best.log, .owed = best.owed, .load = best.load}, *best.route, done(best.log));
    return true;
  }
  Upload& upload = uploads_.at(best.log);
  upload.surveying = true;
  return archives_.survey(best.log, {upload.survey_from, upload.survey_from},
                          [this, log = best.log, then = done(best.log)](const Archives::Result& result) {
                            on_survey(log, result);
                            then(result);
                          });
}

void Uploader::on_survey(const LogId& log, const Archives::Result& result) {
  Upload& upload = upload_of(log);
  upload.surveying = false;
  if (!result.answered) return;
  note_unheard(log, result.fresh);
  const bool more = result.until < store_.state(log).end;
  upload.survey_from = more ? std::max(result.until, upload.survey_from + 1) : 0;
  upload.surveyed = !more && !std::exchange(upload.again, false);
}

void Uploader::note_unheard(const LogId& log, const std::vector<Copy>& fresh) {
  const LogState& state = store_.state(log);
  std::vector<Copy> silent = state.copies;
  std::erase_if(silent, [&](const Copy& copy) {
    return copy.kind < Copy::Kind::archive || (copy.held & state.stored).empty() ||
           find_copy(fresh, copy) != nullptr;
  });
  // A holder asks only once.
  if (!silent.empty() && log.device == context_.self()) {
    const Unheard& unheard =
        unheard_.try_emplace(log, Unheard{context_.now, context_.now + kHealthPeriod}).first->second;
    if (context_.now - unheard.since < kGoneAfter) return;
  }
  unheard_.erase(log);
  for (const Copy& copy : silent) store_.note_copy(log, copy.with(copy.held - state.stored));
}

void Uploader::note_wait(const Archives::Result& result) {
  // A silence may be a cut or a liar.
  if (result.sent.empty() || !result.answered) return;
  if (result.queued > kSlowQueues) slow_until_ = context_.now + kNoHurry / 3;
  const Nanos span = std::min(kRestPerWait * result.queued, kLongestGivingWay);
  if (result.queued > kLongQueues) urgent_until_ = std::max(urgent_until_, context_.now + span);
}

// An archive that lacks an entry whose receipts it was sent is owed the whole again.
void Uploader::note_bare(const LogId& log, const Archives::Result& result) {
  const auto found = uploads_.find(log);
  // A holder sends the whole, as its entry may be a fork of the archive's.
  if (found == uploads_.end() || result.fresh.empty() || log.device != context_.self()) return;
  Upload& upload = found->second;
  const RangeSet still = upload.bare - result.sent;
  if (!((upload.bare & result.sent & result.unsent) - store_.state(log).archived()).empty())
    upload.retry_at = context_.now + kNoHurry / 3;
  upload.bare = (still | result.unsent) - store_.state(log).archived();
  if (still.empty() && !upload.bare.empty() && is_slow()) upload.receipts_at = context_.now + kGatherReceipts;
}

void Uploader::on_result(const LogId& log, const Archives::Result& result) {
  const bool was_full = out_-- >= window_;
  look_at_ = context_.now;
  note_wait(result);
  note_bare(log, result);
  // A log that archives will not take must not keep the others waiting.
  if (const auto upload = uploads_.find(log); upload != uploads_.end() && !result.sent.empty()) {
    if (result.refused) check_history(log, result.sent.first());
    int& refusals = upload->second.refusals;
    // Nor must a second copy that is refused keep the log's new entries from their first.
    if (result.refused && result.is_spare) {
      upload->second.second_end = 0;
      upload->second.second_at = context_.now + kNoHurry;
      return;
    }
    refusals = result.answered ? 0 : refusals + (result.refused ? 1 : 0);
    if (result.refused && refusals > 1)
      upload->second.not_before = context_.now + kNoHurry / 16 * std::min(refusals, 16);
  }
  if (!result.answered) {
    window_ = 1;
    if (result.crowded) slowed_at_ = context_.now;
    // One batch that is lost has held up its entries for long enough.
    if (result.crowded && archives_.failures() > 1) rest(std::min(result.round_trip, kLongestRest));
    return rest(context_.random.below(kSecond << std::min(archives_.failures() + 1, 6)));
  }
  if (result.sent.empty()) return;
  partnered_ = (result.sent - held_twice(result.fresh, Copy::Kind::archive)).empty();
  if (!result.crowded) {
    window_ = std::min(window_ + (was_full ? 1 : 0), kWidestWindow);
  } else if (context_.now - result.round_trip >= slowed_at_) {
    // Those that left before it last slowed down say nothing new.
    slowed_at_ = context_.now;
    // A rest adds to the wait of every entry behind it, and queues that are only long still drain.
    if (window_ == 1) rest(std::min(result.round_trip - kUsualQueues, kLongestRest));
    window_ = std::max<std::size_t>(1, window_ * 2 / 3);
  }
}

void Uploader::run() {
  if (!next_timer().due(context_.now)) return;
  look_at_.clear();
  if (ripen_at_.due(context_.now) || context_.now >= journals_at_) {
    if (ripen_at_.due(context_.now)) ripened_ = context_.now;
    ripen_at_.clear();
    for (auto& [log, upload] : uploads_) upload.ripe = store_.state(log).end;
  }
  // What a batch takes is known only once it has been read, so the next waits for that.
  if (out_ < window_ && start_next() && out_ < window_) look_at_ = context_.now + 50 * kMillisecond;
}

Deadline Uploader::next_timer() const {
  const std::optional<Uptime> due = std::min(look_at_, ripen_at_).when();
  return due ? std::max({*due, rest_until_, context_.background_at}) : Deadline();
}

RangeSet Uploader::at_surface(const LogId& log) const {
  const auto upload = uploads_.find(log);
  return store_.state(log).archived() | (upload == uploads_.end() ? RangeSet() : upload->second.bare);
}

bool Uploader::is_crowded() const {
  return slowed_at_ > Uptime{} && context_.now - slowed_at_ < kNoHurry / 3;
}

std::optional<DeviceId> Uploader::first_relay() const {
  const std::vector<const net::Route*> routes = archives_.usable();
  const std::optional<net::Step> step =
      routes.empty() ? std::nullopt : routes_.step(routes[0]->advert.gateway, {}, {});
  return step ? std::optional(step->to) : std::nullopt;
}

std::optional<int> Uploader::flowing() const {
  const std::vector<const net::Route*> routes = archives_.usable();
  if (routes.empty() || archives_.failures() > (is_crowded() ? 3 : 0) || outlet_ != Outlet::nearest)
    return std::nullopt;
  return routes[0]->advert.hops;
}

}  // namespace meshtime
