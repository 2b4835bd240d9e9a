#include "archive/rows.h"

#include <fmt/format.h>

#include <set>

#include "device/record/layout.h"

namespace meshtime {
namespace {

constexpr std::size_t kPageRows = 256;

}  // namespace

RangeSet whole_blocks(const RangeSet& places) {
  RangeSet blocks;
  for (const auto& [first, end] : places.ranges())
    blocks.add({first - first % kBlockPlaces, (end + kBlockPlaces - 1) / kBlockPlaces * kBlockPlaces});
  return blocks;
}

std::optional<DiskOwner> Rows::owner() {
  const std::vector<Row> rows = view()(keys_under(table_key(Table::owner), 1));
  return rows.empty() ? std::nullopt : decode_owner(rows[0].value);
}

std::vector<LogId> Rows::refilled() {
  std::vector<LogId> logs;
  scan(table_key(Table::refilled), [&](const Row& row) {
    Reader in(ByteView(row.key).subspan(1));
    logs.push_back(read_log_id(in));
  });
  return logs;
}

DiskView Rows::view() {
  return [this](const KeyRange& range) {
    std::vector<Bytes> damaged;
    return read(range, damaged);
  };
}

void Rows::scan(const Bytes& prefix, const std::function<void(const Row&)>& visit) {
  scan(keys_under(prefix, kPageRows), visit);
}

void Rows::scan(KeyRange rest, const std::function<void(const Row&)>& visit) {
  const DiskView disk = view();
  rest.limit = kPageRows;
  for (std::vector<Row> page = disk(rest); !page.empty(); page = disk(rest)) {
    rest.from = key_after(page.back().key);
    for (const Row& row : page) visit(row);
  }
}

std::vector<LogSpan> Rows::logs(std::optional<DeviceId> device) {
  const DiskView disk = view();
  if (!device) return list_logs(disk);
  const Bytes first = log_key(Table::entries, {*device});
  const Bytes end = log_key(Table::entries, {*device + 1});
  return list_logs([&](KeyRange range) {
    range.from = std::max(range.from, first);
    range.to = std::min(range.to, end);
    return disk(range);
  });
}

void Rows::name(Entry& entry) const {
  if (roster_) name_timescales(entry, *roster_);
}

void Rows::blocks(const LogId& log, const std::function<void(const LogSpan&)>& visit) {
  blocks(LogSpan{log, 0, kMaxSeq + 1}, visit);
}

void Rows::blocks(const LogSpan& span, const std::function<void(const LogSpan&)>& visit) {
  const LogId& log = span.log;
  for (Seq from = span.first; from < std::min(span.end, kMaxSeq + 1);) {
    std::vector<Bytes> keys;
    for (Row& row : read(place_range(log, from, span.end, 1), keys)) keys.push_back(std::move(row.key));
    if (keys.empty()) return;
    const Seq seq = parse_place(keys.front()).value_or(RowPlace{}).seq;
    const Seq first = std::max(from, seq - seq % kBlockPlaces);
    from = std::min(span.end, first - first % kBlockPlaces + kBlockPlaces);
    visit({log, first, from});
  }
}

void Rows::walk(const LogSpan& span, const LogVisitor& visitor) {
  std::vector<Bytes> damaged;
  LogVisitor naming = visitor;
  if (roster_ && visitor.on_entry) {
    naming.on_entry = [&](Entry entry) {
      name(entry);
      visitor.on_entry(entry);
    };
  }
  walk_log([&](const KeyRange& range) { return read(range, damaged); }, span, naming);
  if (!visitor.on_damage) return;
  std::set<std::pair<Seq, bool>> places;
  for (const Bytes& key : damaged) {
    const auto place = parse_place(key);
    if (place && place->log == span.log) places.emplace(place->seq, place->kind == RowPlace::Kind::receipt);
  }
  for (const auto& [seq, receipt] : places) {
    visitor.on_damage(span.log, seq,
                      std::string(receipt ? kReceiptProblem : "its row") + " fails its checksum");
  }
}

void Rows::walk(const LogId& log, const LogVisitor& visitor) {
  blocks(log, [&](const LogSpan& block) { walk(block, visitor); });
}

void Rows::walk(const LogId& log, const RangeSet& places, const LogVisitor& visitor) {
  for (const auto& [first, end] : places.ranges())
    blocks(LogSpan{log, first, end}, [&](const LogSpan& block) { walk(block, visitor); });
}

std::optional<Entry> Rows::entry(const LogId& log, Seq seq) {
  std::optional<Entry> found;
  walk({log, seq, seq + 1}, {.on_entry = [&](const Entry& each) {
         if (!found) found = each;
       }});
  return found;
}

std::vector<Row> StoredRows::read(const KeyRange& range, std::vector<Bytes>& damaged) {
  try {
    return reader_.read(range, damaged);
  } catch (const std::runtime_error& error) {
    failed_ = true;
    throw SourceLost(error.what());
  }
}

std::array<Bytes, 2> checkpoint_keys(const Checkpoint& checkpoint) {
  Writer key;
  key.raw(log_key(Table::checkpoints, checkpoint.log));
  key.word(std::uint64_t{checkpoint.size});
  key.raw(checkpoint.root);
  Bytes first(key.view().begin(), key.view().end());
  key.raw(ByteView(checkpoint.signature).first(sizeof(Tag)));
  return {std::move(first), key.take()};
}

std::string StoredRows::breakage() const { return fmt::format("{}", fmt::join(reader_.damage(), "; ")); }

}  // namespace meshtime
