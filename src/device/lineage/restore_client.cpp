#include "device/lineage/restore_client.h"

#include <algorithm>

namespace meshtime {
namespace {

constexpr std::size_t kMaxTasks = 2048;
constexpr int kMaxFailures = 12;
/// After each supply, the air is left alone for this many times as long as the supply took.
constexpr Nanos kPause = 3;

}  // namespace

void RestoreClient::add(DeviceId holder, const Inventory& inventory) {
  // Heads go before all else, but behind a fetch that is out.
  const auto first = std::next(tasks_.begin(), asked_ ? 1 : 0);
  for (const Inventory::Held& held : inventory.logs) {
    if (held.log == context_.boot() || held.end == 0 || tasks_.size() >= kMaxTasks) continue;
    const Task whole{holder, {context_.self(), held.log}, {0, held.end}};
    if (const auto gap = first_gap(whole); gap.first >= gap.end) continue;
    tasks_.insert(first, {holder, whole.log, {held.end - 1, held.end}, true});
    tasks_.push_back(whole);
  }
}

RangeSet::Range RestoreClient::first_gap(const Task& task) const {
  const LogState* state = store_.find(task.log);
  if (state == nullptr) return task.span;
  if (task.head && state->end >= task.span.end) return {};
  const RangeSet::Range gap = state->have.gap_from(task.span.first);
  return {gap.first, std::min(gap.end, task.span.end)};
}

bool RestoreClient::lacks_a_head() const {
  return std::any_of(tasks_.begin(), tasks_.end(), [](const Task& task) { return task.head; });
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
    Fetch fetch{context_.boot(), ++serial_, task.log.boot, gap};
    for (const Blob& blob : last_blobs_) fetch.known.push_back(blob.tag);
    const Bytes body = encode(fetch);
    const Nanos supply_time = 2 * context_.ratings().air_time(6000) + 30 * context_.disk.latency();
    due_ = context_.send({context_.letter(SignedItem::Kind::fetch, task.holder, body)}) + supply_time +
           context_.random.below(50 * kMillisecond * (1 + task.failures));
    asked_ = gap;
    return;
  }
  last_blobs_.clear();
}

/// Lets the other holders go first, and in the end gives this one up.
void RestoreClient::note_failure() {
  const DeviceId holder = tasks_.front().holder;
  if (++tasks_.front().failures >= kMaxFailures) {
    std::erase_if(tasks_, [&](const Task& task) { return task.holder == holder; });
    abandoned_.push_back(holder);
  } else if (tasks_.front().failures % 2 == 0) {
    std::list<Task> later;
    for (auto task = tasks_.begin(); task != tasks_.end();) {
      const auto current = task++;
      if (current->holder == holder) later.splice(later.end(), tasks_, current);
    }
    const auto heads_end =
        std::find_if(tasks_.begin(), tasks_.end(), [](const Task& task) { return !task.head; });
    while (!later.empty()) tasks_.splice(later.front().head ? heads_end : tasks_.end(), later, later.begin());
  }
}

std::optional<Seq> RestoreClient::restore(const Task& task, const Tag& entry, std::size_t& bytes) {
  BlobCache::Gathered found = cache_.gather(context_.self(), entry);
  if (!found.packed.bytes || found.head.log != task.log || store_.is_freeing(task.log)) return std::nullopt;
  bytes += found.packed.bytes->size();
  for (std::size_t i = 0; i < found.blobs.size(); ++i) {
    const Blob* known = find_blob(last_blobs_, found.head.tags[i]);
    if (known != nullptr) found.blobs[i] = *known;
    if (known == nullptr && found.blobs[i].bytes) bytes += found.blobs[i].bytes->size();
  }
  const auto open = open_entry(std::move(found.packed), std::move(found.blobs), context_.roster());
  if (!open || !asked_ || open->parcel.seq < asked_->first || open->parcel.seq >= asked_->end)
    return std::nullopt;

  const PackedEntry& parcel = open->parcel;
  last_blobs_ = parcel.blobs;
  ++restored_;
  ++storing_;
  store_.put(parcel, false, {}, [this](DiskResult&) { --storing_; });
  return parcel.seq;
}

void RestoreClient::on_supply(const SignedItem& letter) {
  const auto supply = decode_supply(letter.body);
  if (!supply || !asked_ || supply->boot != context_.boot() || supply->serial != serial_) return;
  Task& task = tasks_.front();
  if (letter.from != task.holder || !context_.verify(letter)) return;

  const Seq first = asked_->first;
  std::size_t bytes = 200;
  bool whole = true;
  for (const Tag& entry : supply->entries) {
    const auto seq = restore(task, entry, bytes);
    whole = seq.has_value();
    if (!seq) break;
    asked_->first = *seq + 1;
  }
  // A holder that only says "nothing yet, go on" makes no progress that can be trusted.
  const bool progress = asked_->first > first || (whole && supply->next >= asked_->end);
  task.span.first = whole ? std::clamp(supply->next, asked_->first, asked_->end) : asked_->first;
  asked_.reset();
  due_ = context_.now + kPause * context_.ratings().air_time(progress ? bytes : 3000);
  if (progress) {
    task.failures = 0;
  } else {
    note_failure();
  }
}

}  // namespace meshtime
