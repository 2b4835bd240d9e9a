#include "device/lineage/copy_tracker.h"

#include <algorithm>

namespace meshtime {
namespace {

constexpr Nanos kShortestRest = 2 * kSecond;
constexpr Nanos kLongestRest = 30 * kSecond;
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

void CopyTracker::copy(const OpenedEntry& open, CopySender::Settled done) {
  const PackedEntry& parcel = open.parcel;
  const auto awaited = awaited_.emplace(parcel.log, parcel.seq);
  sender_.start(open, {}, true, [this, parcel, awaited, done = std::move(done)](Copied copied) {
    awaited_.erase(awaited);
    account(parcel, copied.receipts);
    if (copied.receipts.size() < kWantedReceipts) wake();
    done(std::move(copied));
  });
}

void CopyTracker::account(const PackedEntry& parcel, const std::vector<Receipt>& receipts) {
  some_bare_ = some_bare_ || receipts.empty();
  std::vector<Row> rows = receipt_rows(receipts);
  // A failing disk would drop the receipts. The entry stays owed, and its holders will give them again.
  if (!context_.disk.failure(context_.now).empty()) return wake();
  store_.update(parcel.log, [&](LogState& state) {
    for (const Row& row : rows) state.bytes += stored_size(row.key.size(), row.value.size());
    if (receipts.size() >= kWantedReceipts) state.copied.add({parcel.seq, parcel.seq + 1});
    for (const Receipt& receipt : receipts) {
      const HolderTable::Holder* holder = holders_.find(receipt.holder);
      lend(state.held_spans, receipt, holder == nullptr ? 0 : holder->boot);
    }
  });
  for (Row& row : rows) context_.disk.write_lazily(std::move(row), context_.now);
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
    const RangeSet::Range lost{std::max({kept, loan->span.first, state->archived.gap_from(0).first}),
                               loan->span.end};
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

/// A vehicle leaves its holders behind as a matter of course.
void CopyTracker::give_up_silent_holders() {
  if (context_.is_vehicle(context_.self()) || sender_.willing().size() < kWantedReceipts) return;
  const auto gone = [&](const HeldSpan& held) { return holders_.silence(held.holder) >= kGoneAfter; };
  for (const auto& [log, state] : store_.logs_of(context_.self())) {
    if (std::none_of(state->held_spans.begin(), state->held_spans.end(), gone)) continue;
    store_.update(log, [&](LogState& changed) {
      const Seq archived = changed.archived.gap_from(0).first;
      for (const HeldSpan& held : changed.held_spans) {
        if (gone(held)) changed.copied.remove({std::max(held.span.first, archived), held.span.end});
      }
      std::erase_if(changed.held_spans, gone);
    });
    wake();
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
  if (context_.now >= review_at_) {
    review_at_ = context_.now + kGoneAfter / 10;
    give_up_silent_holders();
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
    while (seq && is_awaited({log, *seq})) {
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
  const std::size_t reach = sender_.willing().size();
  if (reach == 0 || (reach < kWantedReceipts && !passing_ && !some_bare_)) {
    catch_up_at_ = context_.now + kShortestRest;
    return;
  }
  if (!std::exchange(passing_, true)) some_bare_ = false;
  catching_up_ = true;
  cursor_ = {owed->first, owed->second + 1};
  store_.load(owed->first, {owed->second, owed->second + 1}, Check::signature,
              [this](Seq, std::optional<StoredEntry> stored) {
                if (stored) return catch_up_with(std::move(*stored));
                catching_up_ = false;
                catch_up_at_ = context_.now + 10 * kMillisecond;
              });
}

void CopyTracker::catch_up_with(StoredEntry stored) {
  const auto done = [this, parcel = stored.parcel](const Copied& copied) {
    const std::vector<Receipt>& got = copied.receipts;
    catching_up_ = false;
    account(parcel, got);
    const bool unsaved = !context_.disk.failure(context_.now).empty();
    if (unsaved || got.size() < std::min(kWantedReceipts, sender_.willing().size())) return rest();
    if (got.size() >= kWantedReceipts) rest_ = 0;
    catch_up_at_ = context_.now + kMillisecond;
  };
  // Old receipts may be stale, and a holder that still has the entry soon says so again.
  if (stored.receipts.size() >= kWantedReceipts || sender_.willing().size() >= kWantedReceipts)
    stored.receipts.clear();
  sender_.start({std::move(stored.parcel), std::move(stored.entry), std::move(stored.payload)},
                std::move(stored.receipts), false, done);
}

}  // namespace meshtime
