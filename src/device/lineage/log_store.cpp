#include "device/lineage/log_store.h"

#include <algorithm>

namespace meshtime {
namespace {

constexpr std::uint8_t kIndexVersion = 1;
constexpr std::size_t kMaxRecentLogs = 32;
constexpr std::size_t kMaxRecentTags = 24;
constexpr std::size_t kRowsPerPlace = 8;

Row index_row(const LogId& log, const LogState& state, bool own) {
  Writer out;
  out.reserve(64);
  out.byte(kIndexVersion);
  for (const std::uint64_t field : {state.order, state.end, state.bytes, state.checkpoint}) out.varint(field);
  if (own) {
    out.raw(state.head);
    out.varint(state.linked);
    out.varint(state.archived);
    state.have.write(out);
    state.copied.write(out);
    out.varint(state.held_spans.size());
    for (const HeldSpan& loan : state.held_spans) {
      out.word(loan.holder);
      out.word(loan.boot);
      out.varint(loan.span.first);
      out.varint(loan.span.end);
    }
  }
  return {log_key(Table::index, log), out.take()};
}

std::optional<LogState> decode_state(ByteView value, bool own) {
  Reader in(value);
  if (in.byte() != kIndexVersion) return std::nullopt;
  LogState state{in.varint(), in.varint(kMaxSeq + 1), in.varint(), in.varint()};
  if (own) {
    state.head = in.array<32>();
    state.linked = in.varint();
    state.archived = in.varint();
    state.have = RangeSet::read(in);
    state.copied = RangeSet::read(in);
    state.held_spans.resize(in.varint(kMaxHeldSpans));
    for (HeldSpan& loan : state.held_spans)
      loan = {in.word<DeviceId>(), in.word<BootId>(), {in.varint(), in.varint()}};
  }
  state.end_at_start = state.end;
  return in.done() ? std::optional(std::move(state)) : std::nullopt;
}

}  // namespace

void LogStore::open(std::function<void()> done) {
  // An index that cannot be read is started afresh. That costs some repeated copying, and loses no record.
  context_.disk.read({keys_under(table_key(Table::index), 2 * kMaxLogs)},
                     [this, done = std::move(done)](DiskResult& result) {
                       result.rows.resize(1);
                       for (const Row& row : result.rows[0]) {
                         Reader key(ByteView(row.key).subspan(1));
                         const LogId log = read_log_id(key);
                         auto state = decode_state(row.value, log.device == context_.self());
                         if (!state || !key.done()) continue;
                         last_order_ = std::max(last_order_, state->order);
                         logs_[log] = std::move(*state);
                       }
                       loaded_ = true;
                       done();
                     });
}

void LogStore::put(const PackedEntry& parcel, bool fork, std::vector<Row> more, DiskQueue::Done done) {
  const LogId& log = parcel.log;
  const bool own = log.device == context_.self();
  std::vector<Row> rows = std::move(more);
  rows.push_back(
      {fork ? fork_key(log, parcel.seq, parcel.hash) : entry_key(log, parcel.seq), *parcel.packed.bytes});
  const auto recent = recent_.find(log);
  for (const Blob& blob : parcel.blobs) {
    const bool there = recent != recent_.end() && recent->second.block == parcel.seq / kBlockEntries &&
                       std::count(recent->second.tags.begin(), recent->second.tags.end(), blob.tag) > 0;
    if (!there) rows.push_back({blob_key(log, parcel.seq, blob.tag), *blob.bytes});
  }

  std::uint64_t bytes = 0;
  for (const Row& row : rows) bytes += row.key.size() + row.value.size();
  if (log.stream == Stream::stamps) {
    LogState& state = logs_[log];
    state.order = ++last_order_;
    state.bytes += bytes;
    if (parcel.seq >= state.end) state.head = parcel.hash;
    state.end = std::max(state.end, parcel.seq + 1);
    if (own) state.have.add({parcel.seq, parcel.seq + 1});
    rows.push_back(index_row(log, state, own));
  }
  const auto finish = [this, parcel, own, bytes, done = std::move(done)](DiskResult& result) {
    if (result.error.empty()) {
      note_stored(parcel);
    } else if (const auto state = logs_.find(parcel.log); !own && state != logs_.end()) {
      state->second.bytes -= std::min(bytes, state->second.bytes);
    }
    if (done) done(result);
  };
  context_.disk.write(std::move(rows), own ? DiskQueue::OnFailure::keep : DiskQueue::OnFailure::drop, finish);
}

void LogStore::note_stored(const PackedEntry& parcel) {
  if (recent_.size() >= kMaxRecentLogs && !recent_.contains(parcel.log)) recent_.clear();
  Recent& recent = recent_[parcel.log];
  if (recent.block != parcel.seq / kBlockEntries) recent = {parcel.seq / kBlockEntries};
  for (const Blob& blob : parcel.blobs) {
    std::erase(recent.tags, blob.tag);
    if (recent.tags.size() == kMaxRecentTags) recent.tags.erase(recent.tags.begin());
    recent.tags.push_back(blob.tag);
  }
}

void LogStore::load(const LogId& log, RangeSet::Range span, Loaded done) {
  const auto take = [this, span, done = std::move(done)](DiskResult& result) {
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
    load_blobs(std::move(rows[0]), std::move(receipts), first.seq, done);
  };
  context_.disk.read({place_range(log, span.first, span.end, kRowsPerPlace)}, take);
}

void LogStore::load_blobs(Row row, std::vector<Receipt> receipts, Seq seq, Loaded done) {
  const auto head = peek_packed(row.value);
  if (!head || head->seq != seq) return done(seq, std::nullopt);
  auto take = [this, head = *head, packed = make_blob(std::move(row.value), context_.scheme()),
               receipts = std::move(receipts), done = std::move(done)](DiskResult& result) mutable {
    auto open = open_entry(packed, blobs_from(head, result.rows), context_.roster());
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

bool LogStore::has_room(const LogId& log, std::size_t bytes) const {
  std::uint64_t issuer_bytes = bytes;
  std::size_t issuer_logs = 0;
  for (auto at = logs_.lower_bound({log.device}); at != logs_.end() && at->first.device == log.device; ++at) {
    issuer_bytes += at->second.bytes;
    ++issuer_logs;
  }
  const bool fits_index = logs_.contains(log) || (issuer_logs < kMaxLogsPerIssuer && logs_.size() < kMaxLogs);
  return fits_index && issuer_bytes <= limits_.bytes_per_issuer && copy_bytes() + bytes <= limits_.bytes;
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

std::vector<std::pair<LogId, const LogState*>> LogStore::logs_of(DeviceId device) const {
  std::vector<std::pair<LogId, const LogState*>> logs;
  for (auto at = logs_.lower_bound({device}); at != logs_.end() && at->first.device == device; ++at) {
    logs.emplace_back(at->first, &at->second);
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
  return {log_key(Table::index, log), log_key(Table::checkpoints, log)};
}

void LogStore::set_freeing(std::optional<LogId> log) {
  if (freeing_) recent_.erase(*freeing_);
  freeing_ = log;
}

}  // namespace meshtime
