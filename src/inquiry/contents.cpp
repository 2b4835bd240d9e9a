#include "inquiry/contents.h"

#include <fmt/format.h>

#include "common/base/text.h"
#include "device/record/record.h"
#include "host/store/newest_row.h"
#include "host/store/old_formats.h"
#include "host/store/recovery.h"
#include "inquiry/sources.h"
#include "inquiry/volume.h"

namespace meshtime::inquiry {
namespace {

namespace fs = std::filesystem;

constexpr const char* kEntries = "e";
constexpr const char* kLength = "n";
constexpr const char* kOwnDisk = "w";
constexpr char kHash = 'h';
constexpr std::size_t kMostRuns = 64;

std::string kind_of(const Digest& entry) { return kHash + to_hex(ByteView(entry).first(sizeof(Tag))); }
std::string kind_of(const Receipt& receipt) { return fmt::format("r{}", receipt.holder); }
Digest hash_of(const Entry& entry, const Scheme& scheme) { return entry_hash(encode_payload(entry), scheme); }

/// A lookup that meets the damage shows no more than a store with no such file does.
bool has_lost_its_end(const fs::path& store, Database& database) try {
  return !missing_newest_row(store, &database).empty();
} catch (const DatabaseError&) {
  return false;
}

void add_key(Contents& contents, const Bytes& key) {
  const auto place = parse_place(key);
  if (!place) return;
  if (place->kind != RowPlace::Kind::receipt) return contents.add(place->log, place->seq, std::nullopt);
  Reader holder(ByteView(key).subspan(entry_key(place->log, place->seq).size()));
  contents.add(Receipt{.log = place->log, .seq = place->seq, .holder = holder.word<DeviceId>()});
}

}  // namespace

void Contents::add(const LogId& log, Seq seq, const std::optional<Digest>& hash) {
  add_entries({log, seq, seq + 1});
  if (hash) places_[{log, kind_of(*hash)}].add({seq, seq + 1});
}

void Contents::add(const Receipt& receipt) {
  places_[{receipt.log, kind_of(receipt)}].add({receipt.seq, receipt.seq + 1});
}

void Contents::add_entries(const LogSpan& span) {
  if (span.first < span.end) places_[{span.log, kEntries}].add({span.first, span.end});
}

void Contents::add_length(const LogId& log, Seq size) {
  if (size > 0) places_[{log, kLength}].add({0, size});
}

void Contents::add_own_disk(const LogId& log, Seq end) {
  if (end > 0) places_[{log, kOwnDisk}].add({0, end});
}

void Contents::add(const Contents& other) {
  for (const auto& [track, places] : other.places_) places_[track] = places_[track] | places;
}

void Contents::shorten() {
  std::map<LogId, Seq> ends;
  for (auto& [track, places] : places_) {
    if (track.second[0] == kHash) ends[track.first] = std::max(ends[track.first], places.end());
    if (const auto& runs = places.ranges(); runs.size() > kMostRuns)
      places.remove({0, runs[runs.size() - kMostRuns].first});
  }
  std::erase_if(places_, [&](const auto& each) {
    return each.first.second[0] == kHash && each.second.end() < ends[each.first.first];
  });
}

void Contents::strike(const Track& track, RangeSet::Range range) {
  const auto found = places_.find(track);
  if (found == places_.end() || range.first >= range.end) return;
  found->second.remove(range);
  if (found->second.empty()) places_.erase(found);
}

void Contents::strike_out(Rows& volume, const LogId& log, const Scheme& scheme) {
  RangeSet wanted;
  RangeSet hashed;
  for (auto each = places_.lower_bound({log, ""}); each != places_.end() && each->first.first == log;
       ++each) {
    const std::string& kind = each->first.second;
    if (kind != kLength && kind != kOwnDisk) wanted = wanted | each->second;
    if (kind[0] == kHash) hashed = hashed | each->second;
  }
  const auto on_entry = [&](const Entry& entry) {
    strike({log, kEntries}, {entry.seq, entry.seq + 1});
    if (hashed.contains(entry.seq))
      strike({log, kind_of(hash_of(entry, scheme))}, {entry.seq, entry.seq + 1});
  };
  const auto on_receipt = [&](const Receipt& each) {
    strike({log, kind_of(each)}, {each.seq, each.seq + 1});
  };
  for (const RangeSet::Range& run : wanted.ranges())
    volume.walk({log, run.first, run.end}, {.on_entry = on_entry, .on_receipt = on_receipt});
  for (const Checkpoint& each : checkpoints_of(volume, log)) strike({log, kLength}, {0, each.size});
}

void Contents::strike_out(Rows& volume, DeviceId device, const Scheme& scheme) {
  for (const LogId& log : logs_named(volume, device)) strike_out(volume, log, scheme);
  for (const LogSpan& span : volume.logs(device)) strike({span.log, kLength}, {0, span.end});
  volume.scan(device_key(kOwnDiskTable, device), [&](const Row& row) {
    const LogSpan span = own_disk_span(row);
    strike({span.log, kOwnDisk}, {0, span.end});
  });
}

std::vector<DeviceId> Contents::devices() const {
  std::vector<DeviceId> devices;
  for (const auto& [track, places] : places_) {
    if (devices.empty() || devices.back() != track.first.device) devices.push_back(track.first.device);
  }
  return devices;
}

std::vector<LogSpan> Contents::last_stamps() const {
  std::vector<LogSpan> spans;
  for (const auto& [track, places] : places_) {
    if (track.first.stream == Stream::stamps && track.second == kEntries)
      spans.push_back({track.first, places.end() - 1, places.end()});
  }
  return spans;
}

std::string Contents::description() const {
  constexpr std::size_t kMostNamed = 8;
  std::map<std::string, std::set<DeviceId>> sorts;
  for (const auto& [track, places] : places_) {
    const char* sort = track.second[0] == 'r'                 ? "receipts for entries"
                       : track.first.stream == Stream::stamps ? "stamps"
                       : track.second == kOwnDisk             ? "the own disk's journal"
                                                              : "journal entries";
    sorts[sort].insert(track.first.device);
  }
  std::vector<std::string> parts;
  for (const auto& [sort, devices] : sorts) {
    const auto end = std::ranges::next(devices.begin(), kMostNamed, devices.end());
    parts.push_back(fmt::format("{} of device {}{}", sort, fmt::join(devices.begin(), end, ", "),
                                end == devices.end() ? "" : " and more"));
  }
  return fmt::format("{}", fmt::join(parts.rbegin(), parts.rend(), "; "));
}

std::string Contents::text() const {
  std::string text;
  for (const auto& [track, places] : places_) {
    const auto& [log, kind] = track;
    text += fmt::format(" {}:{}:{}:{}", log.device, to_hex(log.boot), static_cast<int>(log.stream), kind);
    for (const RangeSet::Range& run : places.ranges()) text += fmt::format(":{}:{}", run.first, run.end);
  }
  return text;
}

std::optional<Contents> Contents::parse(std::string_view text) {
  Contents contents;
  for (const std::string& word : split_text(text, ' ')) {
    const std::vector<std::string> fields = split_text(word, ':');
    if (fields.size() < 6 || fields[3].empty()) continue;
    const LogId log{parse_number<DeviceId>(fields[0]).value_or(0),
                    parse_number<BootId>(fields[1], 16).value_or(0),
                    fields[2] == "0" ? Stream::stamps : Stream::journal};
    for (std::size_t at = 4; at + 1 < fields.size(); at += 2) {
      const RangeSet::Range run{parse_number<Seq>(fields[at]).value_or(0),
                                parse_number<Seq>(fields[at + 1]).value_or(0)};
      if (run.first < run.end && run.end <= kMaxSeq + 1) contents.places_[{log, fields[3]}].add(run);
    }
  }
  return contents.text() == text ? std::optional(std::move(contents)) : std::nullopt;
}

Contents contents_of_volume(Rows& volume, DeviceId device, const Scheme& scheme) {
  Contents contents;
  for (const LogSpan& span : volume.logs(device)) {
    const auto on_entry = [&](const Entry& entry) {
      const bool last = entry.seq + 1 == span.end;
      contents.add(entry.log, entry.seq, last ? std::optional(hash_of(entry, scheme)) : std::nullopt);
    };
    volume.walk(span.log,
                {.on_entry = on_entry, .on_receipt = [&](const Receipt& each) { contents.add(each); }});
  }
  for (const LogId& log : logs_named(volume, device)) {
    for (const Checkpoint& each : checkpoints_of(volume, log)) contents.add_length(log, each.size);
  }
  return contents;
}

std::optional<Contents> contents_by_keys(const fs::path& store) try {
  if (!is_whole_by_itself(store)) return std::nullopt;
  Database database(store, Database::Access::read);
  if (database.version() == kLoggedVersion || has_lost_its_end(store, database)) return std::nullopt;
  std::optional<Contents> contents;
  for (const bool from_index : {true, false}) {
    try {
      const std::vector<Bytes> keys = database.keys(from_index);
      if (!contents) contents.emplace();
      for (const Bytes& key : keys) add_key(*contents, key);
    } catch (const DatabaseError&) {  // NOLINT(bugprone-empty-catch): the other may be whole.
    }
  }
  return contents;
} catch (const std::runtime_error&) {
  return std::nullopt;
}

}  // namespace meshtime::inquiry
