#include "device/lineage/restore_client.h"

#include <algorithm>

namespace meshtime {
namespace {

constexpr std::size_t kMaxTasks = 2048;
constexpr int kMaxFailures = 6;

}  // namespace

void RestoreClient::add(DeviceId holder, const Inventory& inventory) {
  // Heads go before all else, but behind a fetch that is out.
  const auto first = std::next(tasks_.begin(), asked_ ? 1 : 0);
  for (const Inventory::Held& held : inventory.logs) {
    if (held.log == context_.boot() || held.end == 0 || tasks_.size() >= kMaxTasks) continue;
    const Task whole{holder, {context_.self(), held.log}, {0, held.end}};
    if (const auto gap = first_gap(whole); gap.first >= gap.end) continue;
    tasks_.insert(first, {holder, whole.log, {held.end - 1, held.end}, Task::head});
    tasks_.push_back(whole);
  }
}

void RestoreClient::repair(const LogId& log) {
  const LogState* state = store_.find(log);
  if (state == nullptr || log.stream != Stream::stamps) return;
  std::vector<const HolderTable::Holder*> reach = holders_.in_reach();
  std::stable_partition(reach.begin(), reach.end(), [&](const HolderTable::Holder* holder) {
    return holder->device == log.device ||
           std::any_of(state->held_spans.begin(), state->held_spans.end(),
                       [&](const HeldSpan& held) { return held.holder == holder->device; });
  });
  for (const HolderTable::Holder* holder : reach) {
    const auto queued = std::any_of(tasks_.begin(), tasks_.end(), [&](const Task& task) {
      return task.kind == Task::damaged && task.log == log && task.holder == holder->device;
    });
    if (!queued && tasks_.size() < kMaxTasks)
      tasks_.push_back({holder->device, log, {0, kMaxSeq + 1}, Task::damaged});
  }
}

RangeSet::Range RestoreClient::first_gap(const Task& task) const {
  const LogState* state = store_.find(task.log);
  if (task.kind == Task::damaged) {
    const auto first = state == nullptr ? std::nullopt : state->damaged.first_without({}, task.span.first);
    return first ? RangeSet::Range{*first, state->damaged.gap_from(*first).first} : RangeSet::Range{};
  }
  if (state == nullptr) return task.span;
  if (task.kind == Task::head && state->end >= task.span.end) return {};
  const RangeSet::Range gap = state->have.gap_from(task.span.first);
  return {gap.first, std::min(gap.end, task.span.end)};
}

bool RestoreClient::lacks_a_head() const {
  return std::any_of(tasks_.begin(), tasks_.end(), [](const Task& task) { return task.kind == Task::head; });
}

void RestoreClient::on_timer() {
  if (context_.now < next_timer()) return;
  if (std::exchange(asked_, std::nullopt)) note_failure();
  if (!context_.disk.failure(context_.now).empty()) {
    due_ = context_.now + DiskQueue::kRetryAfter;
    return;
  }
  for (; !tasks_.empty(); tasks_.pop_front()) {
    const Task& task = tasks_.front();
    const RangeSet::Range gap = first_gap(task);
    if (gap.first >= gap.end) continue;
    const Fetch fetch{context_.boot(), ++serial_, task.log, gap};
    const Bytes body = encode(fetch);
    transfers_.send(task.holder, letter_message(context_.letter(SignedItem::Kind::fetch, task.holder, body)),
                    [](std::optional<ByteView> /*reply*/) {});
    due_ = context_.now + 2 * kSecond + 30 * (train_time(4000, context_.ratings()) + context_.disk.latency());
    asked_ = gap;
    return;
  }
}

/// Lets the other holders go first, and in the end gives this one up.
void RestoreClient::note_failure() {
  const DeviceId holder = tasks_.front().holder;
  if (++tasks_.front().failures >= kMaxFailures) {
    std::erase_if(tasks_, [&](const Task& task) { return task.holder == holder; });
    abandoned_.push_back(holder);
  } else {
    std::list<Task> later;
    for (auto task = tasks_.begin(); task != tasks_.end();) {
      const auto current = task++;
      if (current->holder == holder) later.splice(later.end(), tasks_, current);
    }
    const auto heads_end =
        std::find_if(tasks_.begin(), tasks_.end(), [](const Task& task) { return task.kind != Task::head; });
    while (!later.empty())
      tasks_.splice(later.front().kind == Task::head ? heads_end : tasks_.end(), later, later.begin());
  }
}

bool RestoreClient::restore(const Task& task, ReceivedEntry received, RangeSet::Range& asked) {
  auto& entry = received.entry;
  if (!entry || entry->parcel.log != task.log || entry->parcel.seq < asked.first ||
      entry->parcel.seq >= asked.end)
    return false;
  std::erase_if(entry->receipts,
                [&](const Receipt& receipt) { return !verify_receipt(receipt, context_.roster()); });
  asked.first = entry->parcel.seq + 1;
  restored_ += task.kind == Task::damaged ? 0 : 1;
  ++storing_;
  store_.put(entry->parcel, false, receipt_rows(entry->receipts), [this](DiskResult&) { --storing_; });
  return true;
}

void RestoreClient::on_supply(const SignedItem& letter) {
  const auto supply = decode_supply(letter.body);
  if (!supply || !asked_ || supply->boot != context_.boot() || supply->serial != serial_) return;
  Task& task = tasks_.front();
  if (letter.from != task.holder || !context_.verify(letter)) return;

  const Seq first = asked_->first;
  const auto nothing = [](const Tag& /*tag*/) { return std::nullopt; };
  bool whole = true;
  for (ReceivedEntry& entry :
       read_batch(supply->batch, task.log.device, std::nullopt, nothing, context_.roster())) {
    whole = whole && restore(task, std::move(entry), *asked_);
  }
  // A holder that only says "nothing yet, go on" makes no progress that can be trusted.
  const bool progress = asked_->first > first || (whole && supply->next >= asked_->end);
  task.span.first = whole ? std::clamp(supply->next, asked_->first, asked_->end) : asked_->first;
  asked_.reset();
  due_ = context_.now;
  if (progress) {
    task.failures = 0;
  } else {
    note_failure();
  }
}

}  // namespace meshtime
