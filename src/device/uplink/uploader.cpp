#include "device/uplink/uploader.h"

#include <algorithm>

#include "device/uplink/batch_packet.h"

namespace meshtime::uplink {
namespace {

/// After an outage, devices begin over this long.
constexpr Nanos kStartSpread = 10 * kSecond;
/// The checkpoint of a log with this many entries waiting goes ahead of them.
constexpr Seq kLongWait = 64;
/// Beyond this, relays have long queues, and fewer batches are kept on their way.
constexpr Nanos kSlowRoundTrip = 8 * kSecond;
constexpr std::size_t kMaxNewestInFlight = 8;
constexpr Nanos kFarCopiesWait = 15 * kSecond;

}  // namespace

Uploader::Outlet Uploader::find_outlet() const {
  const Route* usable = usable_route(0);
  if (usable == nullptr) return Outlet::none;
  const bool nearest = std::ranges::none_of(
      routes_.ranked(), [&](const Route* other) { return other->advert.hops < usable->advert.hops; });
  return nearest ? Outlet::nearest : Outlet::further;
}

void Uploader::on_round() {
  if (const Outlet outlet = find_outlet(); std::exchange(outlet_, outlet) != outlet) {
    // Cables often fail and return together. The last to fail, or the first back, must not draw the whole
    // mine.
    start_at_ = context_.now + context_.random.below(kStartSpread) +
                (outlet == Outlet::further ? Routes::kOverdueAfter : 0);
    first_try_ = Counter::never();
    hold_journals();
  }
  stirred_ = true;
  if (stage_ == Stage::dormant) list_logs();
}

void Uploader::hold_journals() { journals_at_ = context_.now + kNoHurry + context_.random.below(kNoHurry); }

void Uploader::list_logs() {
  stage_ = Stage::listing;
  source_.list_logs(
      [this](BatchSource::FoundLog found) {
        if (logs_.size() >= kMaxLogs) return;
        Log& log = logs_[found.log];
        log.end = std::max(log.end, found.end);
        log.progress = LogProgress::decode(found.progress, context_.roster());
        if (log.checkpoint.empty()) log.checkpoint = std::move(found.checkpoint);
        if (!log.checkpoint.empty() && log.progress.delivered() < log.end)
          log.checkpoint_at = context_.now + kNoHurry;
        log.second_opinion_at = context_.now + kNoHurry;
        release(found.log, log);
        if (log.released >= log.end && found.log.boot != context_.boot()) logs_.erase(found.log);
      },
      [this](bool read) {
        stage_ = read ? Stage::running : Stage::dormant;
        gather_at_ = context_.now;
      });
}

void Uploader::on_written(const Row& row) {
  if (stage_ == Stage::dormant || issuer_of(row.key) != context_.self()) return;
  if (row.key[0] == static_cast<std::uint8_t>(Table::checkpoints)) {
    const auto checkpoint = decode_checkpoint(row.value);
    const auto log = checkpoint ? logs_.find(checkpoint->log) : logs_.end();
    if (log == logs_.end()) return;
    log->second.checkpoint = row.value;
    const bool behind = log->second.progress.delivered() + kLongWait < checkpoint->size;
    log->second.checkpoint_at = std::min(log->second.checkpoint_at, context_.now + (behind ? 0 : kNoHurry));
    stirred_ = true;
  }
  const auto place = parse_place(row.key);
  if (!place || place->kind != RowPlace::Kind::entry) return;
  if (logs_.size() >= kMaxLogs && !logs_.contains(place->log) && place->log.boot != context_.boot()) return;
  Log& log = logs_[place->log];
  if (const bool passed_over = log.progress.reopen(place->seq); passed_over || place->seq < log.hopeless) {
    log.hopeless = 0;
    job_.reset();
    restart_flow();
  }
  if (doubly_signed_ && outlet_ != Outlet::none && context_.now >= start_at_ &&
      place->log.stream == Stream::stamps && log.progress.delivered() >= log.end)
    context_.output.far_copies_at = context_.now + kFarCopiesWait;
  log.end = std::max(log.end, place->seq + 1);
  gather_at_ = std::min(gather_at_, context_.now + kGather);
}

void Uploader::hurry_journal() { journal_hurried_until_ = context_.now + kHealthPeriod; }

void Uploader::gather() {
  gather_at_ = Counter::never();
  for (auto& [id, log] : logs_) {
    log.ripe = std::exchange(log.ripening, log.end);
    if (log.ripe < log.end) gather_at_ = context_.now + kGather;
  }
}

const Route* Uploader::usable_route(std::size_t rank) const {
  std::vector<const Route*> ranked = routes_.ranked();
  std::erase_if(ranked, [&](const Route* route) {
    return !route->advert.archiving ||
           (outlet_ != Outlet::nearest && context_.now - route->heard >= Routes::kOverdueAfter);
  });
  // A missed round is no reason to go the long way: timeouts show whether a gateway is gone.
  std::stable_sort(ranked.begin(), ranked.end(),
                   [](const Route* a, const Route* b) { return a->advert.hops < b->advert.hops; });
  return ranked.empty() ? nullptr : ranked[rank % std::min(ranked.size(), Routes::kPassedOn)];
}

std::optional<Uploader::Job> Uploader::choose_job() const {
  // Four lanes are tried to the nearest gateway, then two to the next, and so on in turn.
  const std::size_t rank = attempt_ > 0 && (attempt_ - 1) % 6 >= 4 ? 1 : 0;
  const Route* first = usable_route(rank);
  if (first == nullptr) return std::nullopt;
  std::optional<Job> best;
  int best_urgency = 0;
  const auto consider = [&](const Job& job, int urgency) {
    if (urgency > best_urgency) best = job;
    best_urgency = std::max(best_urgency, urgency);
  };
  for (const auto& [id, log] : logs_) {
    const bool pressing = id.stream == Stream::stamps || context_.now < journal_hurried_until_;
    if (context_.now < log.not_before || (!pressing && context_.now < journals_at_)) continue;
    if (std::max(log.progress.delivered(), log.hopeless) < log.ripe) {
      consider({id, first->advert.gateway}, !pressing ? 2 : id.boot == context_.boot() ? 4 : 3);
    } else if (context_.now >= log.second_opinion_at) {
      for (const Route* route : {first, usable_route(rank + 1)}) {
        if (log.progress.resume(route->advert.gateway) < log.progress.delivered())
          consider({id, route->advert.gateway}, 1);
      }
    }
  }
  return best;
}

void Uploader::run() {
  if (stage_ != Stage::running) return;
  if (!std::exchange(stirred_, false) && context_.now < next_timer()) return;
  if (context_.now >= gather_at_) gather();
  // While packets queue even here, the way is slow rather than broken.
  if (context_.now >= deadline_) relay_.waiting() > 1 ? set_deadline() : time_out();
  if (context_.now >= calm_at_ && in_flight_.empty() && timeouts_ == 0) attempt_ = 0;
  review_at_ = context_.now < start_at_ ? start_at_ : Counter::never();
  const Route* route = usable_route(0);
  if (route == nullptr || context_.now < start_at_) return;
  for (auto& [id, log] : logs_) {
    if (context_.now >= log.checkpoint_at) {
      log.checkpoint_at = Counter::never();
      send(Packet::Kind::checkpoint, *route,
           BatchWriter({.log = id, .checkpoint = log.checkpoint}, context_.roster()).take());
    }
    if (log.not_before > context_.now) review_at_ = std::min(review_at_, log.not_before);
  }
  pump();
  if (journals_at_ > context_.now) review_at_ = std::min(review_at_, journals_at_);
}

void Uploader::pump() {
  if (source_.busy()) return;
  if (context_.now >= journals_at_ && relay_.waiting() > 2) hold_journals();
  const std::optional<Job> job = choose_job();
  if (!job && in_flight_.empty() && context_.now >= journals_at_) hold_journals();
  if (!job || (job != job_ && !in_flight_.empty())) return;
  Log& log = logs_.at(job->log);
  if (job != job_) {
    job_ = job;
    confirmed_ = 0;
    newest_from_.reset();
    restart_flow();
  }
  confirmed_ = std::max(confirmed_, log.progress.resume(job->gateway));
  next_ = std::max(next_, confirmed_);
  if (pump_newest(*job, log) || next_ >= log.ripe || in_flight_.size() >= window_) return;
  // Past the backlog only gaps are left, and each answer says where the next is.
  if (newest_from_ && next_ >= *newest_from_ && !in_flight_.empty()) return;
  BatchHead head{job->log, next_};
  if (!std::exchange(introduced_, true)) head.acknowledgements = log.progress.credentials(job->gateway);
  if (std::exchange(log.checkpoint_at, Counter::never()) != Counter::never())
    head.checkpoint = log.checkpoint;
  source_.read_batch(std::move(head), log.ripe,
                     [this, job = *job, first = next_](std::optional<BatchSource::Batch> batch) {
                       stirred_ = true;
                       on_batch(job, first, std::move(batch));
                     });
}

bool Uploader::pump_newest(const Job& job, const Log& log) {
  if (newest_from_ && confirmed_ >= *newest_from_ && confirmed_ + kLongWait >= newest_next_) {
    next_ = std::max(next_, newest_in_flight_.empty() ? confirmed_ : newest_next_);
    newest_from_.reset();
  }
  if (!newest_from_) {
    if (job.log != LogId{context_.self(), context_.boot()} || next_ + 2 * kLongWait > log.ripe) return false;
    newest_from_ = newest_next_ = log.ripe;
    newest_in_flight_.clear();
  }
  if (context_.now >= newest_given_up_at_) newest_in_flight_.clear();
  if (newest_next_ + kLongWait < log.ripe) window_ = 1;
  if (newest_next_ >= log.ripe || newest_in_flight_.size() >= kMaxNewestInFlight || timeouts_ > 0)
    return false;
  source_.read_batch({job.log, newest_next_}, log.ripe, [this, job](std::optional<BatchSource::Batch> batch) {
    const Route* route = routes_.find(job.gateway);
    if (!batch || route == nullptr) return;
    stirred_ = true;
    newest_next_ = batch->end;
    if (batch->bytes.empty()) return;
    newest_in_flight_.push_back(batch->end);
    newest_given_up_at_ = context_.now + 2 * kGatewayPatience;
    send(Packet::Kind::records, *route, batch->bytes);
  });
  return true;
}

void Uploader::note_safe(const LogId& id, const Log& log, const std::vector<Acknowledgement>& verified) {
  const bool by_two = verified.size() >= 2 && verified[0].collector != verified[1].collector;
  if (!verified.empty()) doubly_signed_ = by_two;
  if (!by_two) return;
  const Seq end = std::min(verified[0].end, verified[1].end);
  context_.output.far_enough.push_back({id, std::max(verified[0].first, verified[1].first), end});
  if (id.stream == Stream::stamps && end + 2 * kLongWait >= log.end)
    context_.output.far_copies_at = context_.now + kFarCopiesWait;
}

void Uploader::on_batch(const Job& job, Seq first, std::optional<BatchSource::Batch> batch) {
  const Route* route = routes_.find(job.gateway);
  if (job != job_ || first != next_ || route == nullptr) return;
  Log& log = logs_.at(job.log);
  if (!batch) {
    log.not_before = context_.now + kHealthPeriod;
  } else if (!batch->bytes.empty()) {
    next_ = batch->end;
    in_flight_.emplace_back(next_, context_.now);
    if (in_flight_.size() == 1) set_deadline();
    send(Packet::Kind::records, *route, batch->bytes);
  } else if (in_flight_.empty()) {
    // The disk lacks these, so gateways sign for what follows as a run of its own.
    confirmed_ = next_ = batch->end;
    introduced_ = false;
    if (batch->end < log.ripe) return;
    log.hopeless = batch->end;
    log.second_opinion_at = context_.now + kNoHurry;
  } else {
    window_ = in_flight_.size();
  }
}

void Uploader::send(Packet::Kind kind, const Route& route, ByteView batch) {
  send_(batch_packet(context_, kind, route, attempt_, batch));
}

void Uploader::set_deadline() {
  const Route* route = routes_.find(job_->gateway);
  const Nanos usual = answer_patience(context_, route != nullptr ? route->advert.hops : 0);
  // Where receivers sleep, a way is far more often crowded than broken.
  const unsigned doublings = std::min(context_.on_battery() ? timeouts_ : timeouts_ / 2, 3U);
  const Nanos patience = std::max(usual << doublings, 2 * round_trip_);
  deadline_ =
      in_flight_.empty() ? Counter::never() : context_.now + patience + context_.random.below(patience / 2);
}

void Uploader::restart_flow() {
  next_ = confirmed_;
  in_flight_.clear();
  deadline_ = Counter::never();
  introduced_ = false;
}

void Uploader::time_out() {
  Log& log = logs_.at(job_->log);
  // Other logs get a turn. The surface learns meanwhile how long this one is.
  log.not_before = context_.now + context_.random.below(kGather);
  if (!log.checkpoint.empty()) log.checkpoint_at = context_.now + (timeouts_ % 4 == 1 ? 0 : kNoHurry);
  if (!in_flight_.empty()) first_try_ = std::min(first_try_, in_flight_.front().second);
  restart_flow();
  if (job_->log.stream == Stream::stamps) hold_journals();
  window_ = 1;
  ++timeouts_;
  ++attempt_;
  calm_at_ = context_.now + kNoHurry;
}

void Uploader::on_reply(ByteView body) {
  Reader in(body);
  std::vector<Acknowledgement> acknowledgements = read_acknowledgements(in);
  const auto found = acknowledgements.empty() ? logs_.end() : logs_.find(acknowledgements[0].log);
  if (found == logs_.end()) return;
  Log& log = found->second;
  const bool current = job_ && job_->log == found->first;
  std::erase_if(acknowledgements, [&](const Acknowledgement& each) {
    return each.end > log.end || each.end <= log.progress.settled() ||
           !is_from_the_surface(each, context_.roster());
  });
  note_safe(found->first, log, acknowledgements);
  bool overtaken = false;
  for (const Acknowledgement& each : acknowledgements) {
    const bool leaves_gap = each.first > (current ? confirmed_ : 0);
    if (!leaves_gap) log.progress.add(each, context_.roster());
    if (!current || each.collector != job_->gateway) continue;
    newest_in_flight_.remove_if([&](Seq end) { return end <= each.end; });
    if (newest_from_ && each.first >= *newest_from_) continue;
    overtaken = leaves_gap;
    if (each.first > 0) introduced_ = false;
  }
  note_progress(found->first, log);
  if (overtaken && !std::exchange(resent_, true)) {
    window_ = std::max<std::size_t>(1, window_ / 2);
    restart_flow();
  }
}

void Uploader::on_collected(const Acknowledgement& acknowledgement) {
  const auto found = logs_.find(acknowledgement.log);
  if (found == logs_.end() || acknowledgement.first != 0) return;
  found->second.progress.add(acknowledgement, context_.roster());
  note_progress(found->first, found->second);
}

void Uploader::note_progress(const LogId& id, Log& log) {
  stirred_ = true;
  context_.output.notes.push_back({log_key(Table::uplink, id), log.progress.encode()});
  const bool alone = log.progress.settled() < log.progress.delivered();
  log.second_opinion_at = alone ? std::min(log.second_opinion_at, context_.now + kNoHurry) : Counter::never();
  release(id, log);
  if (!job_ || job_->log != id || log.progress.resume(job_->gateway) <= confirmed_) return;
  confirmed_ = log.progress.resume(job_->gateway);
  const bool was_full = in_flight_.size() >= window_;
  for (; !in_flight_.empty() && in_flight_.front().first <= confirmed_; in_flight_.pop_front())
    round_trip_ = context_.now - in_flight_.front().second;
  if (timeouts_ > 0)
    round_trip_ = std::min(context_.now - std::exchange(first_try_, Counter::never()), kNoHurry / 2);
  if (round_trip_ > kSlowRoundTrip) {
    window_ = std::max<std::size_t>(window_ - 1, 1);
    if (job_->log.stream == Stream::stamps) hold_journals();
  } else if (was_full) {
    window_ = std::min(window_ + 1, kMaxInFlight);
  }
  set_deadline();
  timeouts_ = 0;
  resent_ = false;
}

void Uploader::release(const LogId& id, Log& log) {
  // Space is freed a block at a time, so holders hear of nothing less.
  const Seq settled = log.progress.settled();
  const bool finished = id.boot != context_.boot() && settled >= log.end;
  if (settled <= log.released || (!finished && settled / kBlockEntries == log.released / kBlockEntries))
    return;
  log.released = settled;
  Writer proof;
  write_acknowledgements(proof, log.progress.proof());
  context_.output.releases.push_back({{id, settled}, proof.take()});
}

Counter Uploader::next_timer() const {
  return stage_ == Stage::running ? std::min({gather_at_, deadline_, review_at_}) : Counter::never();
}

std::uint64_t Uploader::backlog() const {
  std::uint64_t entries = 0;
  for (const auto& [id, log] : logs_) {
    if (id.stream == Stream::stamps)
      entries += log.end - std::min(log.end, std::max(log.progress.delivered(), log.hopeless));
  }
  return entries;
}

std::uint64_t Uploader::delivered() const {
  std::uint64_t entries = 0;
  for (const auto& [id, log] : logs_) entries += id.stream == Stream::stamps ? log.end : 0;
  return entries - backlog();
}

}  // namespace meshtime::uplink
