#include "device/log/keys/erased_keys.h"

#include <algorithm>

#include "device/log/store/row_scan.h"

namespace meshtime {
namespace {

/// A row ends with the entry that brings it to so many, so that it suits one message.
constexpr std::size_t kKeysInARow = 48;
constexpr std::size_t kPageRows = 64;
constexpr Nanos kBetweenLooks = 10 * kSecond;
/// For a store that has been full for as long as is known.
constexpr std::uint64_t kAssumedCapacity = 1 << 20;

Row row_of(const KeyRun& run) {
  Writer out;
  out.word(static_cast<std::uint64_t>(run.date));
  for (const auto& [key, id] : run.keys) {
    out.byte(static_cast<std::uint8_t>(id.seq - run.places.first));
    out.byte(static_cast<std::uint8_t>(id.index));
    out.raw(key);
  }
  return {key_run_key(run.log, run.places.end - 1, run.places.end - run.places.first), out.take()};
}

std::uint64_t cost_of(const Row& row) {
  return std::max<std::uint64_t>(stored_size(row.key.size(), row.value.size()), ErasedKeys::kLeastRowBytes);
}

std::optional<Entry> entry_of(const Row& packed, const std::vector<Row>& blobs) {
  const std::optional<PackedHead> head = peek_packed(packed.value);
  if (!head) return std::nullopt;
  std::vector<std::vector<Row>> found;
  for (const KeyRange& read : blob_reads(*head)) {
    const auto blob = std::ranges::lower_bound(blobs, read.from, {}, &Row::key);
    found.push_back(blob != blobs.end() && blob->key < read.to ? std::vector{*blob} : std::vector<Row>());
  }
  return unpack_entry(packed.value, blobs_from(*head, found));
}

struct Kept {
  Bytes key;
  DeviceId issuer = 0;
  Nanos date = 0;
  std::uint64_t bytes = 0;
  std::uint64_t depth = 0;  ///< Its bytes, and those of its issuer's later rows.
};

/// The keys of those that must go, whose size it takes from `bytes`.
std::vector<Bytes> beyond(std::vector<Kept>& rows, std::uint64_t& bytes, std::uint64_t most_bytes) {
  std::ranges::reverse(rows);
  std::ranges::stable_sort(rows, std::greater(), &Kept::date);
  std::map<DeviceId, std::uint64_t> depths;
  for (Kept& row : rows) row.depth = depths[row.issuer] += row.bytes;
  std::ranges::stable_sort(rows, std::greater(), &Kept::depth);
  std::vector<Bytes> keys;
  for (Kept& row : rows) {
    if (bytes <= most_bytes && row.depth <= ErasedKeys::kMostBytesOfOne) break;
    bytes -= row.bytes;
    keys.push_back(std::move(row.key));
  }
  return keys;
}

}  // namespace

Bytes key_run_key(const LogId& log, Seq last, Seq length) {
  Writer out;
  out.raw(log_key(Table::erased_keys, log));
  out.word(last);
  out.word(static_cast<std::uint16_t>(length));
  return out.take();
}

std::optional<KeyRun> decode_key_run(const Row& row) {
  Reader key(row.key);
  const auto table = static_cast<Table>(key.byte());
  const LogId log = read_log_id(key);
  const auto last = key.word<Seq>();
  const Seq length = key.word<std::uint16_t>();
  if (!key.done() || table != Table::erased_keys || last > kMaxSeq || length == 0 ||
      length > std::min(last + 1, kBlockEntries))
    return std::nullopt;
  Reader in(row.value);
  KeyRun run{log, {last + 1 - length, last + 1}, static_cast<Nanos>(in.word<std::uint64_t>())};
  while (!in.rest().empty() && run.keys.size() < kKeysInARow + kMaxStamps) {
    const StampId id{log, run.places.first + in.byte(), in.varint(kMaxStamps - 1)};
    if (id.seq > last) in.fail();
    run.keys.push_back({in.array<sizeof(RetryKey)>(), id});
  }
  return in.done() ? std::optional(std::move(run)) : std::nullopt;
}

std::vector<Row> ErasedKeys::rows_for(const LogId& log, const RangeSet& places,
                                      const std::vector<Row>& entries, const std::vector<Row>& blobs) const {
  if (log.device == context_.self() || log.stream != Stream::stamps) return {};
  std::vector<KeyRun> runs;
  for (const Row& row : entries) {
    const std::optional<RowPlace> place = parse_place(row.key);
    if (!place || place->kind != RowPlace::Kind::entry || !places.contains(place->seq)) continue;
    // With no gaps in a run, rows that have the same key have the same contents.
    if (runs.empty() || runs.back().places.end != place->seq || runs.back().keys.size() >= kKeysInARow)
      runs.push_back({log, {place->seq}, date_()});
    runs.back().places.end = place->seq + 1;
    const std::optional<Entry> entry = entry_of(row, blobs);
    if (!entry) continue;
    std::ranges::copy(keyed_stamps(*entry), std::back_inserter(runs.back().keys));
    for (const Stamp& stamp : entry->stamps)
      runs.back().date = stamp.answer.time.value_or(MeshTime{runs.back().date}).ns;
  }
  std::vector<Row> rows;
  for (const KeyRun& run : runs) {
    if (!run.keys.empty()) rows.push_back(row_of(run));
  }
  return rows;
}

std::uint64_t ErasedKeys::most_bytes() const {
  const std::uint64_t free =
      context_.disk.free_bytes().value_or(context_.disk.is_full(context_.now) ? 0 : 4 * kMostBytes);
  const std::uint64_t room_now = store_.own_bytes() + store_.copy_bytes() + kept_ + free;
  // The disk may be full only for a moment, so they go a quarter at a time.
  return std::min(
      {kMostBytes, store_.capacity().value_or(kAssumedCapacity) / 16, std::max(room_now / 4, kept_ / 4 * 3)});
}

void ErasedKeys::keep(std::vector<Row> rows, bool written) {
  if (rows.empty()) return;
  for (const Row& row : rows) {
    added_ += cost_of(row);
    kept_ += cost_of(row);
  }
  if (written) return sweep();
  context_.disk.write_alone({}, std::move(rows), [this](DiskResult&) { sweep(); });
}

void ErasedKeys::give_way_if_full(bool declining_copies) {
  if (!(declining_copies || context_.disk.is_full(context_.now)) || context_.now < look_at_) return;
  look_at_ = context_.now + kBetweenLooks;
  if (kept_ > most_bytes()) added_ = kMostBytes;
  sweep();
}

void ErasedKeys::sweep() {
  if (sweeping_ || added_ <= std::min(most_bytes(), kMostBytesOfOne) / 8) return;
  sweeping_ = true;
  added_ = 0;
  const auto kept = std::make_shared<std::vector<Kept>>();
  const auto visit = [kept](const std::vector<Row>& rows) {
    for (const Row& row : rows) {
      const KeyRun run = decode_key_run(row).value_or(KeyRun{});
      kept->push_back({row.key, run.log.device, run.date, cost_of(row)});
    }
    return true;
  };
  scan_rows(context_.disk, keys_under(table_key(Table::erased_keys), kPageRows), visit, [this, kept](bool) {
    kept_ = 0;
    for (const Kept& row : *kept) kept_ += row.bytes;
    if (std::vector<Bytes> going = beyond(*kept, kept_, most_bytes()); !going.empty())
      context_.disk.write_alone(std::move(going), {}, [](DiskResult&) {});
    sweeping_ = false;
    sweep();
  });
}

}  // namespace meshtime
