#include "device/log/log_store.h"

#include <algorithm>

namespace meshtime {
namespace {

constexpr std::size_t kMaxRecentLogs = 32;
constexpr std::size_t kMaxRecentTags = 24;
constexpr std::size_t kRowsPerPlace = 8;

bool is_near(std::uint64_t used, std::uint64_t limit) { return used >= limit - limit / 8; }

}  // namespace

std::vector<Row> receipt_rows(const std::vector<Receipt>& receipts) {
  std::vector<Row> rows;
  rows.reserve(receipts.size());
  for (const Receipt& receipt : receipts) rows.push_back({receipt_key(receipt), encode_receipt(receipt)});
  return rows;
}

void LogStore::open(std::function<void()> done) {
  // An index that cannot be read is started afresh. That costs some repeated copying, and loses no record.
  context_.disk.read({keys_under(table_key(Table::index), 4 * kMaxLogs)},
                     [this, done = std::move(done)](DiskResult& result) {
                       result.rows.resize(1);
                       for (const Row& row : result.rows[0]) {
                         Reader key(ByteView(row.key).subspan(1));
                         const LogId log = read_log_id(key);
                         auto state = decode_log_state(row.value, log.device == context_.self());
                         if (!state || !key.done()) continue;
                         last_order_ = std::max(last_order_, state->order);
                         logs_[log] = std::move(*state);
                       }
                       loaded_ = true;
                       done();
                     });
}

void LogStore::put(const PackedEntry& entry, bool fork, std::vector<Row> more, DiskQueue::Done done) {
  const LogId& log = entry.log;
  const bool own = log.device == context_.self();
  const RangeSet::Range place{entry.seq, entry.seq + 1};
  LogState& state = logs_[log];
  const bool repair = !fork && state.damaged.contains(entry.seq);
  std::vector<Row> rows = std::move(more);
  rows.push_back(
      {fork ? fork_key(log, entry.seq, entry.hash) : entry_key(log, entry.seq), *entry.packed.bytes});
  const auto recent = repair ? recent_.end() : recent_.find(log);
  for (const Blob& blob : entry.blobs) {
    const bool there = recent != recent_.end() && recent->second.block == entry.seq / kBlockEntries &&
                       std::count(recent->second.tags.begin(), recent->second.tags.end(), blob.tag) > 0;
    if (!there) rows.push_back({blob_key(log, entry.seq, blob.tag), *blob.bytes});
  }

  std::uint64_t bytes = 0;
  for (const Row& row : rows) bytes += repair ? 0 : stored_size(row.key.size(), row.value.size());
  const bool had = state.have.contains(entry.seq);
  state.order = ++last_order_;
  state.bytes += bytes;
  if (entry.seq >= state.end) state.head = entry.hash;
  state.end = std::max(state.end, place.end);
  state.have.add(place);
  rows.push_back(index_row(log, state, own));
  if (!owner_saved_) {
    Writer owner;
    owner.word(context_.self());
    rows.push_back({table_key(Table::owner), owner.take()});
  }
  const auto finish = [this, entry, own, bytes, had, repair, place,
                       done = std::move(done)](DiskResult& result) {
    const auto now = logs_.find(entry.log);
    if (result.error.empty()) note_stored(entry);
    if (now != logs_.end() && repair && result.error.empty()) {
      now->second.damaged.remove(place);
      ++repaired_;
    } else if (now != logs_.end() && !own && !result.error.empty()) {
      now->second.bytes -= std::min(bytes, now->second.bytes);
      if (!had) now->second.have.remove(place);
    }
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

void LogStore::load(const LogId& log, RangeSet::Range span, Check check, Loaded done) {
  const auto take = [this, span, check, done = std::move(done)](DiskResult& result) {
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

void LogStore::keep(const Checkpoint& checkpoint) {
  const LogState* state = find(checkpoint.log);
  if (state == nullptr || checkpoint.size <= state->checkpoint) return;
  context_.disk.write_lazily({log_key(Table::checkpoints, checkpoint.log), encode_checkpoint(checkpoint)},
                             context_.now);
  update(checkpoint.log, [&](LogState& changed) { changed.checkpoint = checkpoint.size; });
}

bool LogStore::mark_damaged(const LogId& log, RangeSet::Range places) {
  const auto found = logs_.find(log);
  if (found == logs_.end()) return false;
  LogState& state = found->second;
  RangeSet lost;
  for (const RangeSet::Range had : state.have.ranges()) {
    lost.add({std::max(had.first, places.first), std::min(had.end, places.end)});
  }
  for (const RangeSet::Range archived : state.archived.ranges()) lost.remove(archived);
  for (const RangeSet::Range range : lost.ranges()) state.damaged.add(range);
  if (!lost.ranges().empty()) forget_blobs(log);
  return !lost.ranges().empty();
}

void LogStore::mark_archived(const LogId& log, RangeSet::Range places) {
  update(log, [&](LogState& state) {
    const bool own = log.device == context_.self();
    if (own && log.boot == context_.boot()) places.end = std::min(places.end, state.end);
    for (RangeSet* set : {&state.archived, &state.have, &state.copied, &state.far}) set->add(places);
    state.damaged.remove(places);
    state.nothing_to_free = false;
  });
}

LogStore::Usage LogStore::usage_of(DeviceId device) const {
  Usage usage;
  for (auto at = logs_.lower_bound({device}); at != logs_.end() && at->first.device == device; ++at) {
    usage.bytes += at->second.bytes;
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

const LogState* LogStore::find(const LogId& log) const {
  const auto found = logs_.find(log);
  return found == logs_.end() ? nullptr : &found->second;
}

std::vector<std::pair<LogId, const LogState*>> LogStore::logs_of(DeviceId device, Stream stream) const {
  std::vector<std::pair<LogId, const LogState*>> logs;
  for (auto at = logs_.lower_bound({device}); at != logs_.end() && at->first.device == device; ++at) {
    if (at->first.stream == stream) logs.emplace_back(at->first, &at->second);
  }
  std::stable_sort(logs.begin(), logs.end(),
                   [](const auto& a, const auto& b) { return a.second->order > b.second->order; });
  return logs;
}

void LogStore::update(const LogId& log, const std::function<void(LogState&)>& change) {
  const auto found = logs_.find(log);
  if (found == logs_.end()) return;
  change(found->second);
  context_.disk.write_lazily(index_row(log, found->second, log.device == context_.self()), context_.now);
}

std::vector<Bytes> LogStore::forget(const LogId& log) {
  logs_.erase(log);
  forget_blobs(log);
  return {log_key(Table::index, log), log_key(Table::checkpoints, log)};
}

}  // namespace meshtime
