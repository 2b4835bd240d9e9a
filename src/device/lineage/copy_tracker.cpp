#include "device/lineage/copy_tracker.h"

#include <algorithm>

namespace meshtime {
namespace {

constexpr Nanos kShortestRest = 2 * kSecond;
constexpr Nanos kLongestRest = 30 * kSecond;
/// After each late copy, the air is left alone for this many times as long as the copy took.
constexpr Nanos kPause = 3;
constexpr Nanos kLossPeriod = 3600 * kSecond;

void lend(std::vector<HeldSpan>& held_spans, const Receipt& receipt, BootId holder_boot) {
  const auto loan = std::find_if(held_spans.begin(), held_spans.end(),
                                 [&](const HeldSpan& one) { return one.holder == receipt.holder; });
  if (loan != held_spans.end()) {
    loan->span = {std::min(loan->span.first, receipt.seq), std::max(loan->span.end, receipt.seq + 1)};
    return;
  }
  if (held_spans.size() == kMaxHeldSpans) held_spans.erase(held_spans.begin());
  held_spans.push_back({receipt.holder, holder_boot, {receipt.seq, receipt.seq + 1}});
}

}  // namespace

void CopyTracker::copy(const PackedEntry& parcel, std::function<void(int copies)> done) {
  awaited_.emplace_back(parcel.log, parcel.seq);
  sender_.start(parcel, {}, [this, parcel, done = std::move(done)](std::vector<Receipt> got) {
    awaited_.erase(std::find(awaited_.begin(), awaited_.end(), std::pair(parcel.log, parcel.seq)));
    account(parcel, got);
    const int copies = 1 + static_cast<int>(got.size());
    if (got.size() < kWantedReceipts) {
      save(got);
      wake();
    } else if (unsaved_.empty() || unsaved_[0].log != parcel.log || unsaved_[0].seq < parcel.seq) {
      unsaved_ = std::move(got);
      save_at_ = std::min(save_at_, context_.now + kReceiptSpan);
    }
    done(copies);
  });
}

void CopyTracker::account(const PackedEntry& parcel, const std::vector<Receipt>& receipts) {
  some_bare_ = some_bare_ || receipts.empty();
  store_.update(parcel.log, [&](LogState& state) {
    if (receipts.size() >= kWantedReceipts) state.copied.add({parcel.seq, parcel.seq + 1});
    for (const Receipt& receipt : receipts) lend(state.held_spans, receipt, holders_.boot_of(receipt.holder));
  });
}

void CopyTracker::on_inventory(DeviceId holder, const Inventory& inventory) {
  std::optional<bool> believed;
  for (const auto& [log, state] : store_.logs_of(context_.self())) {
    const auto loan = std::find_if(state->held_spans.begin(), state->held_spans.end(),
                                   [&](const HeldSpan& one) { return one.holder == holder; });
    if (loan == state->held_spans.end() || loan->boot == inventory.holder_boot) continue;
    const auto held = std::find_if(inventory.logs.begin(), inventory.logs.end(),
                                   [boot = log.boot](const Inventory::Held& one) { return one.log == boot; });
    if (held == inventory.logs.end() && inventory.logs.size() == kMaxInventory) continue;
    const Seq kept = held == inventory.logs.end() ? 0 : held->end_at_start;
    const RangeSet::Range lost{std::max({kept, loan->span.first, state->archived}), loan->span.end};
    const bool large = lost.first + kBlockEntries < lost.end;
    if (large && !believed) {
      if (losses_.size() >= HolderTable::kMaxKnown) losses_.erase(losses_.begin());
      believed = losses_.try_emplace(holder, kLossPeriod, 2).first->second.take(context_.now);
    }
    store_.update(log,
                  [&, index = static_cast<std::size_t>(loan - state->held_spans.begin())](LogState& changed) {
                    changed.held_spans[index].boot = inventory.holder_boot;
                    if (!large || believed == true) changed.copied.remove(lost);
                  });
  }
}

void CopyTracker::save(const std::vector<Receipt>& receipts) {
  for (const Receipt& receipt : receipts) {
    context_.disk.write_lazily({receipt_key(receipt), encode_receipt(receipt)}, context_.now);
  }
}

int CopyTracker::copies_of(const StoredEntry& stored) const {
  const PackedEntry& parcel = stored.parcel;
  if (parcel.log.device != context_.self()) return 1;
  const LogState* state = store_.find(parcel.log);
  const bool copied = state != nullptr && state->copied.contains(parcel.seq);
  // An entry that is owed copies may have receipts from a holder that has since lost it.
  return 1 +
         static_cast<int>(copied ? kWantedReceipts : std::min(stored.receipts.size(), kWantedReceipts - 1));
}

void CopyTracker::wake() {
  if (!catching_up_ && catch_up_at_ == Counter::never() && next_owed())
    catch_up_at_ = context_.now + kShortestRest;
}

void CopyTracker::on_timer() {
  if (context_.now >= save_at_) {
    save_at_ = Counter::never();
    save(std::exchange(unsaved_, {}));
  }
  if (context_.now >= catch_up_at_) {
    catch_up_at_ = Counter::never();
    catch_up();
  }
}

std::optional<std::pair<LogId, Seq>> CopyTracker::next_owed() const {
  std::optional<std::pair<LogId, Seq>> next;
  for (const auto& [log, state] : store_.logs_of(context_.self())) {
    if (log < cursor_.first) continue;
    auto seq = state->have.first_without(state->copied, log == cursor_.first ? cursor_.second : 0);
    while (seq && std::count(awaited_.begin(), awaited_.end(), std::pair(log, *seq)) > 0) {
      seq = state->have.first_without(state->copied, *seq + 1);
    }
    if (seq && (!next || log < next->first)) next = {log, *seq};
  }
  return next;
}

void CopyTracker::rest() {
  rest_ = std::clamp(2 * rest_, kShortestRest, kLongestRest);
  catch_up_at_ = context_.now + rest_;
}

void CopyTracker::catch_up() {
  const auto owed = next_owed();
  if (!owed) {
    cursor_ = {};
    passing_ = false;
    if (next_owed()) rest();
    return;
  }
  const std::size_t reach = holders_.in_reach().size();
  if (reach == 0 || (reach < kWantedReceipts && !passing_ && !some_bare_)) {
    catch_up_at_ = context_.now + kShortestRest;
    return;
  }
  if (!std::exchange(passing_, true)) some_bare_ = false;
  catching_up_ = true;
  cursor_ = {owed->first, owed->second + 1};
  store_.load(owed->first, {owed->second, owed->second + 1}, [this](Seq, std::optional<StoredEntry> stored) {
    if (stored) return catch_up_with(std::move(*stored));
    catching_up_ = false;
    catch_up_at_ = context_.now + 10 * kMillisecond;
  });
}

void CopyTracker::catch_up_with(StoredEntry stored) {
  const auto done = [this, parcel = stored.parcel, started = context_.now](const std::vector<Receipt>& got) {
    catching_up_ = false;
    account(parcel, got);
    save(got);
    if (got.size() < std::min(kWantedReceipts, holders_.in_reach().size())) return rest();
    if (got.size() >= kWantedReceipts) rest_ = 0;
    catch_up_at_ = context_.now + std::clamp(kPause * (context_.now - started), kMillisecond, kSecond);
  };
  // Old receipts may be stale, and a holder that still has the entry soon says so again.
  if (stored.receipts.size() >= kWantedReceipts || holders_.in_reach().size() >= kWantedReceipts)
    stored.receipts.clear();
  sender_.start(std::move(stored.parcel), std::move(stored.receipts), done);
}

}  // namespace meshtime
