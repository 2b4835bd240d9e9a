#include "device/log/restorer.h"

#include <algorithm>

namespace meshtime {

void Restorer::add(DeviceId holder, const LogHolding& holding, bool vital) {
  const auto same = [&](const Task& task) {
    return task.holder == holder && task.holding.log == holding.log;
  };
  const Task task{holder, holding, vital};
  if (const auto old = std::ranges::find_if(tasks_, same); old != tasks_.end()) {
    *old = {holder, holding, vital || old->vital, false, old->failures};
  } else if (tasks_.size() < kMaxTasks && !wanted(task).empty()) {
    tasks_.push_back(task);
  }
}

void Restorer::repair(const LogId& log) {
  const LogState& state = store_.state(log);
  if (log.stream != Stream::stamps || state.lost.empty()) return;
  for (const RadioPeer& peer : context_.peers()) {
    const auto same = [&](const Task& task) { return task.holder == peer.device && task.holding.log == log; };
    if (const auto old = std::ranges::find_if(tasks_, same); old != tasks_.end()) {
      old->holding.held = old->repair ? old->holding.held | state.lost : old->holding.held;
    } else if (tasks_.size() < kMaxTasks) {
      const bool likely =
          peer.device == log.device || state.copy_at(peer.device, Copy::Kind::near) != nullptr;
      tasks_.insert(likely && fetching_ == 0 ? tasks_.begin() : tasks_.end(),
                    {peer.device, {log, state.lost}, state.keys_in_doubt, true});
    }
  }
}

RangeSet Restorer::wanted(const Task& task) const {
  const LogState& state = store_.state(task.holding.log);
  const bool growing = task.holding.log == LogId{context_.self(), context_.boot()};
  return (growing || task.repair ? task.holding.held & state.lost : task.holding.held - state.stored) -
         state.erased;
}

bool Restorer::wants_head(const Task& task) const {
  return wanted(task).end() > store_.state(task.holding.log).end;
}

bool Restorer::lacks_a_head() const {
  return std::ranges::any_of(tasks_, [&](const Task& task) { return wants_head(task); });
}

void Restorer::run() {
  if (!next_timer().due(context_.now)) return;
  if (!context_.disk.failure(context_.now).empty()) {
    due_ = context_.now + DiskQueue::kRetryAfter;
    return;
  }
  tasks_.remove_if([&](const Task& task) {
    if (!wanted(task).empty()) return false;
    // Only now is there a log here to note it against.
    if (!task.repair) store_.note_copy(task.holding.log, {task.holder, Copy::Kind::near, task.holding.held});
    return true;
  });
  if (tasks_.empty()) return;
  const auto task = std::ranges::min_element(
      tasks_, {}, [&](const Task& one) { return std::pair(one.failures, !wants_head(one)); });
  const RangeSet places = wanted(*task);
  RangeSet::Range span =
      wants_head(*task) ? RangeSet::Range{places.end() - 1, places.end()} : places.run_from(0);
  span.end = std::min(span.end, span.first + kMaxSpan);
  fetching_ = 1;
  replicator_.start(
      {.heading = net::Heading::to(task->holder),
       .priority = context_.head_confirmed ? Priority::bulk : Priority::stamps,
       .log = task->holding.log,
       .request = {.span = span},
       .patience = (2 * kSecond + 10 * context_.air.hop_time(context_.usual_bytes())) << task->failures},
      [this, task](const Replicator::Outcome& outcome) { on_outcome(task, outcome); });
}

void Restorer::on_outcome(Tasks::iterator task, const Replicator::Outcome& outcome) {
  --fetching_;
  const RangeSet before = wanted(*task);
  for (const StoredEntry& entry : outcome.supplied) {
    if (!wanted(*task).contains(entry.parcel.seq)) continue;
    restored_ += store_.state(entry.parcel.log).lost.contains(entry.parcel.seq) ? 0U : 1U;
    ++fetching_;
    store_.put(entry, entry.receipts, false, [this](DiskResult&) { --fetching_; });
  }
  const Statement* said = outcome.by(task->holder);
  if (said != nullptr && said->logs.size() == 1) task->holding.held = task->holding.held & said->logs[0].held;
  if (fetching_ > 0 || (!before.empty() && wanted(*task).empty())) {
    task->failures = 0;
    return;
  }
  const DeviceId holder = task->holder;
  const int failures = task->failures + 1;
  due_ = context_.now + (outcome.end == Replicator::Outcome::End::refused ? kSecond / 2 : 0);
  for (Task& other : tasks_) other.failures = other.holder == holder ? failures : other.failures;
  if (failures < kMaxFailures) return;
  tasks_.remove_if([&](const Task& other) { return other.holder == holder; });
  on_abandoned_(holder);
}

}  // namespace meshtime
