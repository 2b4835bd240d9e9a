#include "device/log/log_store.h"

#include <algorithm>

#include "device/log/retry_keys.h"

namespace meshtime {
namespace {

constexpr std::size_t kMaxRecentLogs = 32;
constexpr std::size_t kMaxRecentTags = 24;
constexpr std::size_t kRowsPerPlace = 8;
constexpr std::size_t kMaxHeadsPerEntry = 4;

bool is_near(std::uint64_t used, std::uint64_t limit) { return used >= limit - limit / 8; }

std::vector<Row> receipt_rows(const std::vector<Receipt>& receipts) {
  std::vector<Row> rows;
  rows.reserve(receipts.size());
  for (const Receipt& receipt : receipts) rows.push_back({receipt_key(receipt), encode_receipt(receipt)});
  return rows;
}

std::uint64_t size_of(const std::vector<Row>& rows) {
  std::uint64_t bytes = 0;
  for (const Row& row : rows) bytes += stored_size(row.key.size(), row.value.size());
  return bytes;
}

/// Makes room for another copy, at the cost of the first of its kind, or else of the first of all.
Copy& add_copy(LogState& state, DeviceId device, Copy::Kind kind) {
  if (const Copy* known = state.copy_at(device, kind))
    return state.copies[static_cast<std::size_t>(known - state.copies.data())];
  if (state.copies.size() == kMaxCopies) {
    const auto near = std::ranges::find(state.copies, Copy::Kind::near, &Copy::kind);
    state.copies.erase(near != state.copies.end() ? near : state.copies.begin());
  }
  return state.copies.emplace_back(Copy{device, kind});
}

}  // namespace

void LogStore::open(std::function<void()> done) {
  read_index(context_, 4 * kMaxLogs, [this, done = std::move(done)](LogIndex index) {
    logs_ = std::move(index);
    for (const auto& [log, state] : logs_) last_order_ = std::max(last_order_, state.order);
    for (const auto& [log, state] : logs_) {
      // Its row has been made afresh.
      if (state.order == 0) update(log, [this](LogState& changed) { changed.order = ++last_order_; });
    }
    loaded_ = true;
    done();
  });
}

void LogStore::put(const OpenedEntry& open, const std::vector<Receipt>& receipts, bool fork,
                   DiskQueue::Done done) {
  const PackedEntry& entry = open.parcel;
  const LogId& log = entry.log;
  const bool own = log.device == context_.self();
  const RangeSet::Range place{entry.seq, entry.seq + 1};
  LogState& state = logs_[log];
  const bool had = state.stored.contains(entry.seq);
  const bool repair = !fork && state.lost.contains(entry.seq);
  std::vector<Row> rows = own && !fork ? retry_rows(open.entry) : std::vector<Row>();
  state.keys += had ? 0 : rows.size();
  for (Row& row : receipt_rows(receipts)) rows.push_back(std::move(row));
  rows.push_back(
      {fork ? fork_key(log, entry.seq, entry.hash) : entry_key(log, entry.seq), *entry.packed.bytes});
  const auto recent = repair ? recent_.end() : recent_.find(log);
  for (const Blob& blob : entry.blobs) {
    const bool there = recent != recent_.end() && recent->second.block == entry.seq / kBlockEntries &&
                       std::count(recent->second.tags.begin(), recent->second.tags.end(), blob.tag) > 0;
    if (!there) rows.push_back({blob_key(log, entry.seq, blob.tag), *blob.bytes});
  }

  const std::uint64_t bytes = repair ? 0 : size_of(rows);
  state.order = ++last_order_;
  state.bytes += bytes;
  if (place.end >= state.end && !fork) state.head = entry.hash;
  state.end = std::max(state.end, place.end);
  state.stored.add(place);
  state.lost.remove(place);
  state.erased.remove(place);
  repaired_ += repair ? 1 : 0;
  rows.push_back(index_row(log, state));
  if (!owner_saved_) {
    Writer owner;
    owner.word(context_.self());
    rows.push_back({table_key(Table::owner), owner.take()});
  }
  const auto finish = [this, entry, own, bytes, had, repair, place,
                       done = std::move(done)](DiskResult& result) {
    const auto now = logs_.find(entry.log);
    if (result.error.empty()) note_stored(entry);
    if (now != logs_.end() && !own && !result.error.empty()) {
      now->second.bytes -= std::min(bytes, now->second.bytes);
      if (!had) now->second.stored.remove(place);
      if (repair) now->second.lost.add(place);
    }
    if (own) events_.on_entry(entry.log);
    if (done) done(result);
  };
  context_.disk.write(std::move(rows), own ? DiskQueue::OnFailure::keep : DiskQueue::OnFailure::drop, finish);
}

void LogStore::note_stored(const PackedEntry& entry) {
  owner_saved_ = true;
  if (recent_.size() >= kMaxRecentLogs && !recent_.contains(entry.log)) recent_.clear();
  Recent& recent = recent_[entry.log];
  if (recent.block != entry.seq / kBlockEntries) recent = {entry.seq / kBlockEntries};
  for (const Blob& blob : entry.blobs) {
    std::erase(recent.tags, blob.tag);
    if (recent.tags.size() == kMaxRecentTags) recent.tags.erase(recent.tags.begin());
    recent.tags.push_back(blob.tag);
  }
}

void LogStore::load(const LogId& log, RangeSet::Range span, Check check, Loaded then) {
  const RangeSet expected = state(log).stored & RangeSet(span.first, span.end);
  const Loaded done = [this, log, check, expected, then = std::move(then)](
                          Seq seq, std::optional<StoredEntry> stored) {
    note_read(log, expected & RangeSet(0, stored ? seq : seq + 1),
              stored && check == Check::signature ? &stored->parcel : nullptr);
    then(seq, std::move(stored));
  };
  const auto take = [this, span, check, done](DiskResult& result) {
    if (!result.error.empty() || result.rows.empty()) return done(span.first, std::nullopt);
    std::vector<Row>& rows = result.rows[0];
    if (rows.empty()) return done(span.end, std::nullopt);
    const RowPlace first =
        parse_place(rows[0].key).value_or(RowPlace{.seq = span.first, .kind = RowPlace::Kind::receipt});
    if (first.kind == RowPlace::Kind::receipt) return done(first.seq, std::nullopt);
    std::vector<Receipt> receipts;
    for (const Row& row : rows) {
      const bool is_receipt = parse_place(row.key).value_or(RowPlace{}).kind == RowPlace::Kind::receipt;
      const auto receipt = is_receipt ? decode_receipt(row.value) : std::nullopt;
      if (receipt && receipt->seq == first.seq) receipts.push_back(*receipt);
    }
    load_blobs(std::move(rows[0]), std::move(receipts), first, check, done);
  };
  context_.disk.read({place_range(log, span.first, span.end, kRowsPerPlace)}, take);
}

void LogStore::load_blobs(Row row, std::vector<Receipt> receipts, const RowPlace& place, Check check,
                          Loaded done) {
  const auto head = peek_packed(row.value);
  if (!head || head->seq != place.seq || head->log != place.log) return done(place.seq, std::nullopt);
  auto take = [this, check, head = *head, packed = make_blob(std::move(row.value), context_.scheme()),
               receipts = std::move(receipts), done = std::move(done)](DiskResult& result) mutable {
    auto open = open_entry(packed, blobs_from(head, result.rows), context_.roster(), check);
    if (!open) return done(head.seq, std::nullopt);
    std::erase_if(receipts, [&](const Receipt& receipt) { return receipt.hash != open->parcel.hash; });
    done(head.seq, StoredEntry{std::move(*open), std::move(receipts)});
  };
  context_.disk.read(blob_reads(*head), std::move(take));
}

void LogStore::note_read(const LogId& log, const RangeSet& absent, const PackedEntry* sound) {
  const LogState& known = state(log);
  const bool is_head = sound != nullptr && sound->seq + 1 == known.end;
  if (sound != nullptr && !known.erased.contains(sound->seq) &&
      (!known.stored.contains(sound->seq) || (is_head && known.head != sound->hash))) {
    update(log, [&](LogState& changed) {
      changed.stored.add({sound->seq, sound->seq + 1});
      changed.lost.remove({sound->seq, sound->seq + 1});
      if (is_head) changed.head = sound->hash;
    });
  }
  // Rows that a full disk has yet to take are not lost.
  const RangeSet lost = absent & known.stored;
  if (lost.empty() || !context_.disk.blockage().empty()) return;
  update(log, [&](LogState& changed) {
    changed.stored = changed.stored - lost;
    changed.lost = changed.lost | lost;
  });
  forget_blobs(log);
  events_.on_damage(log);
}

void LogStore::keep(const Checkpoint& checkpoint) {
  if (!logs_.contains(checkpoint.log) || checkpoint.size <= state(checkpoint.log).checkpoint) return;
  context_.disk.write_lazily({log_key(Table::checkpoints, checkpoint.log), encode_checkpoint(checkpoint)},
                             context_.now);
  update(checkpoint.log, [&](LogState& changed) { changed.checkpoint = checkpoint.size; });
}

std::vector<Head> LogStore::take_unlinked_heads() {
  std::vector<Head> heads;
  for (const auto& [log, state] : own_logs()) {
    const bool earlier = log.stream == Stream::stamps && log.boot != context_.boot();
    if (!earlier || state.linked == state.end || state.head == Digest{} || heads.size() == kMaxHeadsPerEntry)
      continue;
    heads.push_back({log.boot, state.end, state.head});
    update(log, [](LogState& changed) { changed.linked = changed.end; });
  }
  return heads;
}

void LogStore::await_receipts(const LogId& log, Seq seq) {
  if (logs_.contains(log)) logs_[log].awaited.add({seq, seq + 1});
}

void LogStore::note_receipts(const LogId& log, Seq seq, const std::vector<Receipt>& receipts) {
  const RangeSet::Range place{seq, seq + 1};
  // A failing disk would drop the receipts. The entry stays owed, and its holders will give them again.
  const bool saved = context_.disk.failure(context_.now).empty() && state(log).stored.contains(seq);
  std::vector<Row> rows = saved ? receipt_rows(receipts) : std::vector<Row>();
  update(log, [&](LogState& changed) {
    changed.awaited.remove(place);
    changed.bytes += size_of(rows);
    if (rows.size() >= kWantedReceipts) changed.copied.add(place);
    for (const Receipt& receipt : receipts)
      add_copy(changed, receipt.holder, Copy::Kind::near).held.add(place);
  });
  for (Row& row : rows) context_.disk.write_lazily(std::move(row), context_.now);
  events_.on_entry(log);
}

void LogStore::note_copy(const LogId& log, Copy copy) {
  const Copy* known = state(log).copy_at(copy.device, copy.kind);
  copy.held = copy.held & RangeSet(0, state(log).end);
  if (known == nullptr ? copy.held.empty() : known->held == copy.held && known->way == copy.way) return;
  const RangeSet gone = known == nullptr ? RangeSet() : known->held - copy.held;
  const bool vehicle = context_.is_vehicle(context_.self());
  update(log, [&](LogState& changed) {
    add_copy(changed, copy.device, copy.kind) = copy;
    std::erase_if(changed.copies, [](const Copy& one) { return one.held.empty(); });
    // A vehicle has more holders than it can list.
    const RangeSet twice = held_twice(changed.copies, Copy::Kind::near);
    if (copy.kind == Copy::Kind::near)
      changed.copied = vehicle ? changed.copied - (gone - twice) : changed.copied & twice;
    if (copy.kind == Copy::Kind::far) changed.far = changed.far - gone;
  });
  if (!gone.empty()) events_.on_copy_lost();
}

void LogStore::note_far(const LogId& log, const RangeSet& places) {
  update(log, [&](LogState& changed) { changed.far = changed.far | places; });
}

void LogStore::note_oversize(const LogId& log, Seq seq) {
  if (logs_.contains(log)) logs_[log].oversize.add({seq, seq + 1});
}

void LogStore::note_collected(const Acknowledgement& acknowledgement) {
  const RangeSet places(acknowledgement.first, acknowledgement.end);
  update(acknowledgement.log, [&](LogState& changed) {
    changed.collected = changed.collected | (places & RangeSet(0, changed.end));
    changed.erased = changed.erased | (changed.collected - changed.stored);
    changed.lost = changed.lost - places;
    if (acknowledgement.log.device != context_.self()) return;
    std::erase_if(changed.notices, [&](const Acknowledgement& old) {
      return (RangeSet(old.first, old.end) - places).empty();
    });
    if (changed.notices.size() == kMaxNotices) changed.notices.erase(changed.notices.begin());
    changed.notices.push_back(acknowledgement);
  });
}

void LogStore::note_erased(const LogId& log, const RangeSet& places, std::uint64_t bytes,
                           std::uint64_t keys) {
  update(log, [&](LogState& changed) {
    changed.stored = changed.stored - places;
    changed.lost = changed.lost - places;
    changed.erased = changed.erased | places;
    changed.bytes -= std::min(bytes, changed.bytes);
    changed.keys -= std::min(keys, changed.keys);
  });
  if (!places.empty()) events_.on_erased(log);
}

void LogStore::note_keys_whole(const LogId& log, std::uint64_t keys) {
  update(log, [&](LogState& changed) {
    changed.keys = keys;
    changed.keys_in_doubt = false;
  });
}

LogStore::Usage LogStore::usage_of(DeviceId device) const {
  Usage usage;
  for (const auto& [log, state] : logs_of(device)) {
    usage.bytes += state.bytes;
    ++usage.logs;
  }
  return usage;
}

bool LogStore::has_room(const PackedEntry& entry) const {
  std::uint64_t bytes = entry.packed.bytes->size();
  for (const Blob& blob : entry.blobs) bytes += blob.bytes->size();
  const Usage usage = usage_of(entry.log.device);
  const bool fits_index =
      logs_.contains(entry.log) || (usage.logs < kMaxLogsPerIssuer && logs_.size() < kMaxLogs);
  return fits_index && usage.bytes + bytes <= limits_.bytes_per_issuer &&
         copy_bytes() + bytes <= limits_.bytes;
}

bool LogStore::is_nearly_full(const LogId& log) const {
  const Usage usage = usage_of(log.device);
  if (is_near(logs_.size(), kMaxLogs)) return true;
  if (log.device == context_.self()) return is_near(usage.bytes, limits_.own_bytes);
  return is_near(usage.bytes, limits_.bytes_per_issuer) || is_near(usage.logs, kMaxLogsPerIssuer) ||
         is_near(copy_bytes(), limits_.bytes);
}

std::uint64_t LogStore::copy_bytes() const {
  std::uint64_t bytes = 0;
  for (const auto& [log, state] : logs_) bytes += log.device == context_.self() ? 0 : state.bytes;
  return bytes;
}

const LogState& LogStore::state(const LogId& log) const {
  static const LogState none;
  const auto found = logs_.find(log);
  return found == logs_.end() ? none : found->second;
}

void LogStore::update(const LogId& log, const std::function<void(LogState&)>& change) {
  const auto found = logs_.find(log);
  if (found == logs_.end()) return;
  change(found->second);
  context_.disk.write_lazily(index_row(log, found->second), context_.now);
}

std::vector<Bytes> LogStore::forget(const LogId& log) {
  logs_.erase(log);
  forget_blobs(log);
  return {log_key(Table::index, log), log_key(Table::checkpoints, log)};
}

}  // namespace meshtime
