#include "device/log/exchange/restorer.h"

#include <algorithm>
#include <tuple>

namespace meshtime {
namespace {

constexpr std::size_t kMaxSources = 256;
constexpr Seq kFetchedInOrder = 64;
/// Clients retry the newest, and a long log must not keep others' exposed entries waiting.
constexpr std::uint64_t kMostInAHurry = 256;
constexpr Nanos kHeldUpAfter = 2 * kSecond;

}  // namespace

Restorer::Source Restorer::source_of(DeviceId holder) const {
  const auto found = sources_.find(holder);
  return found == sources_.end() ? Source{} : found->second;
}

void Restorer::note(const Statement& page) {
  const DeviceId holder = page.signer;
  const auto is_its = [&](const Task& task) { return task.holder == holder && !task.repair; };
  for (Task& task : tasks_) {
    // A disk that seems dead may only have stalled, so that takes nothing back.
    if (is_its(task) && !page.no_room) task.held = task.held - page.covers(task.log);
  }
  for (const LogHolding& holding : page.logs) {
    if (holding.log.device != context_.self()) continue;
    const Task task{holder, holding.log, holding.held};
    const auto old =
        std::ranges::find_if(tasks_, [&](const Task& one) { return is_its(one) && one.log == task.log; });
    if (old != tasks_.end()) {
      old->held = old->held | task.held;
    } else if (!wanted(task).empty() &&
               std::ranges::count_if(tasks_, is_its) < 3 * std::ptrdiff_t{kMaxInventory}) {
      tasks_.push_back(task);
    }
  }
  for (std::size_t i = 0; i < page.erased_ends.size() && erased_ends_.size() < kMaxErasedEnds; ++i) {
    const LogId& log = page.logs[i].log;
    if (log.device == context_.self() && log.boot != context_.boot() &&
        page.erased_ends[i] > store_.state(log).end)
      erased_ends_.insert({log, page.erased_ends[i]});
  }
  if (const auto source = sources_.find(holder); source != sources_.end()) source->second.resting = false;
}

bool Restorer::is_behind(DeviceId holder) const {
  return !source_of(holder).resting && std::ranges::count_if(tasks_, [&](const Task& task) {
                                         return task.holder == holder && !task.repair;
                                       }) > std::ptrdiff_t{kMaxInventory};
}

void Restorer::repair(const LogId& log) {
  const LogState& state = store_.state(log);
  // Everybody may have erased a copy that is archived. If its issuer has not, that one sends it again.
  const RangeSet lost = log.device == context_.self() ? state.lost : state.damaged();
  if (log.stream != Stream::stamps || lost.empty()) return;
  for (const RadioPeer& peer : context_.peers()) {
    const auto same = [&](const Task& task) {
      return task.repair && task.holder == peer.device && task.log == log;
    };
    if (const auto old = std::ranges::find_if(tasks_, same); old != tasks_.end()) {
      old->held = old->held | lost;
    } else if (tasks_.size() < kMaxRepairs) {
      const bool likely =
          peer.device == log.device || state.copy_at(peer.device, Copy::Kind::near) != nullptr;
      tasks_.insert(likely ? tasks_.begin() : tasks_.end(), {peer.device, log, lost, true});
    }
  }
}

RangeSet Restorer::wanted(const Task& task) const {
  const LogState& state = store_.state(task.log);
  const bool growing = task.log == LogId{context_.self(), context_.boot()};
  return (growing || task.repair ? task.held & state.lost : task.held - state.stored) - state.erased;
}

bool Restorer::wants_head(const Task& task) const { return wanted(task).end() > store_.state(task.log).end; }

bool Restorer::lacks_a_head() const {
  return std::ranges::any_of(
      tasks_, [&](const Task& task) { return source_of(task.holder).strikes == 0 && wants_head(task); });
}

/// A signed entry beyond them proves that entries existed, and so do two holders.
bool Restorer::is_borne_out(const Task& task) const {
  const RangeSet places = wanted(task);
  return !places.empty() &&
         (places.first() < store_.state(task.log).end || std::ranges::any_of(tasks_, [&](const Task& other) {
            return other.log == task.log && other.holder != task.holder && !other.repair;
          }));
}

bool Restorer::brings_stamps(const Task& task) const {
  return task.log.device == context_.self() && task.log.stream == Stream::stamps && !wanted(task).empty();
}

bool Restorer::lacks_stamps() const {
  return std::ranges::any_of(tasks_, [&](const Task& task) {
    const Source source = source_of(task.holder);
    return !task.repair && brings_stamps(task) &&
           (source.strikes == 0 || (!source.gone_at.due(context_.now) && is_borne_out(task)));
  });
}

bool Restorer::is_fetching_stamps() const {
  return std::ranges::any_of(tasks_, [&](const Task& task) {
    return source_of(task.holder).strikes == 0 && context_.peer(task.holder) != nullptr &&
           brings_stamps(task);
  });
}

bool Restorer::will_end_by(Uptime then) const {
  if (restored_ == 0 || !is_fetching_stamps()) return false;
  Seq left = 0;
  for (const Task& task : tasks_) {
    if (brings_stamps(task) && &task == &*std::ranges::find(tasks_, task.log, &Task::log))
      left += wanted(task).count();
  }
  const Nanos each = (took_ - longest_pause_) / static_cast<Nanos>(restored_) + 1;
  return static_cast<Nanos>(left) < (then - context_.now) / each;
}

bool Restorer::is_held_up() const {
  return (restored_ == 0 || context_.now - last_restored_at_ >= kHeldUpAfter) && has_some_in_reach();
}

bool Restorer::has_some_in_reach() const {
  return std::ranges::any_of(tasks_, [&](const Task& task) {
    return !task.repair && brings_stamps(task) && context_.peer(task.holder) != nullptr &&
           !source_of(task.holder).gone_at.due(context_.now) && is_borne_out(task);
  });
}

bool Restorer::needs(DeviceId holder) const {
  return source_of(holder).strikes == 0 && std::ranges::count(tasks_, holder, &Task::holder) > 0;
}

void Restorer::drop_ended() {
  std::set<DeviceId> ended;
  tasks_.remove_if([&](const Task& task) {
    const Source source = source_of(task.holder);
    if (!task.repair && source.resting && source.gone_at.due(context_.now)) return true;
    if (!wanted(task).empty()) return false;
    if (!task.repair) ended.insert(task.holder);
    return true;
  });
  for (const Task& task : tasks_) {
    if (!task.repair) ended.erase(task.holder);
  }
  // Only now is there a log here to note its copy against.
  for (const DeviceId holder : ended) on_ended_(holder);
}

void Restorer::run() {
  if (!next_timer().due(context_.now)) return;
  drop_ended();
  const auto turn = [&](const Task& one) {
    const Source source = source_of(one.holder);
    return std::tuple((source.resting && !one.repair) || context_.now < source.not_before, source.strikes,
                      source.failures, !wants_head(one));
  };
  const auto task = std::ranges::min_element(tasks_, {}, turn);
  if (task == tasks_.end()) return;
  if (std::get<0>(turn(*task)) || !context_.disk.failure(context_.now).empty()) {
    due_ = context_.now + DiskQueue::kRetryAfter;
    return;
  }
  const RangeSet places = wanted(*task);
  // The newest come first, as those are the ones that clients retry.
  RangeSet::Range span = task->repair ? places.run_from(0) : places.ranges().back();
  if (wants_head(*task))
    span = {places.end() - 1, places.end()};
  else if (!task->repair)
    span.first = std::max(span.first, (span.end - 1) / kFetchedInOrder * kFetchedInOrder);
  span.end = std::min(span.end, span.first + kMaxSpan);
  fetching_ = 1;
  const bool is_awaited = context_.now < awaited_until_ && restored_ < kMostInAHurry;
  replicator_.start({.heading = net::Heading::to(task->holder),
                     .priority = context_.head_confirmed && !is_awaited ? Priority::bulk : Priority::stamps,
                     .log = task->log,
                     .request = {.span = span},
                     .patience = (2 * kSecond + 10 * context_.air.hop_time(context_.usual_bytes()))
                                 << source_of(task->holder).failures},
                    [this, task](const Replicator::Outcome& outcome) { on_outcome(task, outcome); });
}

void Restorer::on_outcome(Tasks::iterator task, const Replicator::Outcome& outcome) {
  --fetching_;
  const RangeSet before = wanted(*task);
  for (const StoredEntry& entry : outcome.supplied) {
    if (!wanted(*task).contains(entry.parcel.seq)) continue;
    if (!store_.state(entry.parcel.log).lost.contains(entry.parcel.seq)) {
      const Nanos pause = restored_++ == 0 ? 0 : context_.now - last_restored_at_;
      last_restored_at_ = context_.now;
      took_ += pause;
      longest_pause_ = std::max(longest_pause_, pause);
    }
    ++fetching_;
    store_.put(entry, entry.receipts, false, [this](DiskResult&) { --fetching_; });
  }
  const DeviceId holder = task->holder;
  const Statement* said = outcome.by(holder);
  if (said != nullptr && !said->no_room && said->logs.size() == 1)
    task->held = task->held - (said->covers(task->log) - said->logs[0].held);
  if (fetching_ > 0) sources_.erase(holder);
  // A holder that takes back what it has said has failed, but one that was only tried has not.
  if (fetching_ > 0 || (task->repair && (before.empty() || wanted(*task) != before))) return;
  due_ = context_.now + (outcome.end == Replicator::Outcome::End::refused ? kSecond / 2 : 0);
  if (sources_.size() >= kMaxSources)
    std::erase_if(sources_, [&](const auto& one) { return context_.peer(one.first) == nullptr; });
  if (++sources_[holder].failures == kMaxFailures) give_up(holder);
}

void Restorer::give_up(DeviceId holder) {
  Source& source = sources_[holder];
  source.failures = 0;
  source.resting = true;
  source.not_before = context_.now + (kSecond << std::min(source.strikes++, 6));
  source.gone_at.no_later_than(context_.now + kGoneAfter);
  for (auto next = tasks_.begin(); next != tasks_.end();) {
    const auto task = next++;
    if (task->holder == holder && (task->repair || !is_borne_out(*task))) tasks_.erase(task);
  }
  on_ended_(holder);
}

}  // namespace meshtime
