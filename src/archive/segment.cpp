#include "archive/segment.h"

#include <fmt/format.h>

#include <atomic>

#include "common/base/text.h"

namespace meshtime::archive {
namespace {

namespace fs = std::filesystem;

constexpr std::uint8_t kArrivalsTable = 0xFE;
constexpr Table kOrderTable{'O'};
constexpr Table kShelfTable{'F'};
constexpr std::size_t kDigits = 12;
constexpr std::size_t kHashDigits = 32;
constexpr std::size_t kPageRows = 16;

std::atomic<std::uint64_t> lists_corrected = 0;  // NOLINT(cppcoreguidelines-avoid-non-const-global-variables)

void add_entries_in(const Row& arrivals, Places& places) {
  for (const Arrival& each : decode_arrivals(decompress(arrivals.value))) {
    if (const auto seq = each.place(); seq && each.is_entry()) places[each.log()].add({*seq, *seq + 1});
  }
}

/// Absent if the row is missing or damaged.
template <class Open>
std::optional<Bytes> value_in(const Open& open, const Bytes& key) try {
  std::vector<Bytes> damaged;
  std::vector<Row> rows = open().read({key, key_after(key)}, damaged);
  return rows.empty() ? std::nullopt : std::optional(std::move(rows[0].value));
} catch (const DatabaseError& error) {
  if (!error.damage) throw;
  return std::nullopt;
}

}  // namespace

std::optional<SegmentName> SegmentName::parse(const std::string& stem) {
  if (stem.size() != 2 * (kDigits + 1) + kHashDigits) return std::nullopt;
  const SegmentName name{parse_number<std::uint64_t>(stem.substr(0, kDigits), 16).value_or(0),
                         parse_number<std::uint64_t>(stem.substr(kDigits + 1, kDigits), 16).value_or(0),
                         stem.substr(2 * (kDigits + 1))};
  return name.text() == stem && name.first <= name.end ? std::optional(name) : std::nullopt;
}

std::string SegmentName::text() const { return fmt::format("{:012x}-{:012x}-{}", first, end, hash); }

void SegmentHash::take(const Row& row) {
  Writer chain;
  chain.reserve(sizeof(Digest) + row.key.size() + row.value.size() + 2);
  chain.raw(digest_);
  chain.sized(row.key);
  chain.raw(row.value);
  digest_ = sha256(chain.view());
}

std::string SegmentHash::text() const { return to_hex(digest_).substr(0, kHashDigits); }

Bytes arrivals_key(std::uint64_t count) {
  Writer key;
  key.byte(kArrivalsTable);
  key.word(count);
  return key.take();
}

Bytes listing_key(std::optional<DeviceId> device) {
  Writer key;
  key.byte('L');
  if (device) key.word(*device);
  return key.take();
}

bool includes(const Places& all, const Places& some) {
  return std::ranges::all_of(some, [&](const auto& each) {
    const auto held = all.find(each.first);
    return (held == all.end() ? each.second : each.second - held->second).empty();
  });
}

fs::path Segment::file(std::string_view ending) const {
  return fs::path(ending == kDataEnding ? data_stem_ : stem_) += ending;
}

Segment::Marks Segment::marks_of(const fs::path& folder, const std::string& stem) {
  return {FileMark::of(folder / (stem + kDataEnding)), FileMark::of(folder / (stem + kListEnding)),
          FileMark::of(folder / (stem + kRetiredEnding))};
}

Segment::Segment(const fs::path& folder, SegmentName name, OnDamage on_damage, const fs::path& shelf)
    : stem_(folder / name.text()),
      data_stem_(shelf.empty() ? stem_ : shelf / name.text()),
      name_(std::move(name)),
      on_damage_(on_damage),
      marks_(marks_of(folder, name_.text())) {
  if (!shelf.empty()) marks_[0] = FileMark::of(file(kDataEnding));
  const auto open = [&](std::optional<Database>& database, const char* ending) {
    try {
      if (fs::is_regular_file(file(ending))) database.emplace(file(ending), Database::Access::read);
    } catch (const DatabaseError& error) {
      if (!error.damage) throw;
    }
  };
  open(data_, kDataEnding);
  open(list_, kListEnding);
  const auto cover = decode_cover(read_list(std::nullopt).value_or(Bytes()));
  cover_ = cover.value_or(Cover{std::max<std::int64_t>(0, marks_[0].changed_ns / kSecond)});
  health_ = {.damaged = !data_ && !is_retired(), .bad_list = !cover};
  if (health_.bad_list || health_.damaged) check();
}

std::optional<Bytes> Segment::read_list(std::optional<DeviceId> device) const {
  const Bytes key = listing_key(device);
  if (auto value = list_ ? value_in([&]() -> Database& { return *list_; }, key) : std::nullopt) return value;
  // Nothing could make a retired one's list again, so it has two.
  for (const char* ending : {kListEnding, kRetiredEnding}) {
    if (!is_retired() || !fs::is_regular_file(file(ending))) continue;
    if (auto value = value_in([&] { return Database(file(ending), Database::Access::read); }, key))
      return value;
  }
  return std::nullopt;
}

void Segment::close_list() const {
  const std::lock_guard lock(mutex_);
  if (is_retired()) list_.reset();
}

void Segment::meet_damage() const {
  const std::lock_guard lock(mutex_);
  health_.damaged = true;
  if (on_damage_ == OnDamage::refuse) throw Damaged(file(kDataEnding).string() + " is damaged");
  check();
}

std::vector<Row> Segment::read(const KeyRange& range) const {
  const std::lock_guard lock(mutex_);
  std::vector<Bytes> damaged;
  std::vector<Row> rows;
  bool sound = !health_.damaged;
  try {
    if (data_) rows = data_->read(range, damaged);
  } catch (const DatabaseError& error) {
    if (!error.damage) throw;
    data_.reset();
    sound = false;
  }
  if (!data_ && on_damage_ == OnDamage::salvage && fs::is_regular_file(file(kDataEnding)) && !salvaged_)
    salvaged_.emplace(file(kDataEnding), StoreReader::Check::whole);
  if (salvaged_) rows = salvaged_->read(range, damaged);
  if (sound && damaged.empty()) return rows;
  meet_damage();
  return rows;
}

bool Segment::each_row(const std::function<void(const Row&)>& visit) const {
  SegmentHash hash;
  KeyRange rest{.to = {0xFF}, .limit = kPageRows};
  for (std::vector<Row> rows = read(rest); !rows.empty(); rows = read(rest)) {
    rest.from = key_after(rows.back().key);
    for (const Row& row : rows) {
      hash.take(row);
      visit(row);
    }
  }
  return hash.text() == name_.hash;
}

void Segment::reread() const {
  const std::lock_guard lock(mutex_);
  drop_from_cache(file(kDataEnding));
  if (!each_row([](const Row&) {})) check();
  reread_ = true;
}

bool Segment::was_read() const {
  const std::lock_guard lock(mutex_);
  return checked_ || reread_;
}

bool Segment::make_durable() const {
  if (synced_) return false;
  for (const char* ending : {kDataEnding, kListEnding, kRetiredEnding}) sync_if_there(file(ending));
  return synced_ = true;
}

void Segment::forget_pages() const {
  const std::lock_guard lock(mutex_);
  drop_from_cache(file(kDataEnding));
  // SQLite has pages of its own. If the file has just been merged away, they are all that it can have.
  try {
    if (data_ && FileMark::of(file(kDataEnding)) == marks_[0])
      data_.emplace(Database(file(kDataEnding), Database::Access::read));
  } catch (const DatabaseError& error) {
    if (!error.damage) throw;
    data_.reset();
    meet_damage();
  }
}

void Segment::check(const std::function<void()>& step) const {
  const std::lock_guard lock(mutex_);
  if (is_retired() || std::exchange(checked_, true)) return;
  Lister lister;
  Places arrived;
  try {
    const bool is_as_named = each_row([&](const Row& row) {
      step();
      if (row.key >= arrivals_key(0)) return cover_.mendings > 0 ? add_entries_in(row, arrived) : void();
      const auto items = decode_pack(decompress(row.value));
      items && items->back().key == row.key ? lister.take(*items, row.value.size()) : meet_damage();
    });
    health_.damaged = health_.damaged || !is_as_named;
  } catch (const Damaged&) {
    return;
  } catch (...) {
    checked_ = false;
    throw;
  }
  Listings found = lister.finish();
  for (const auto& [first, end] : cover_.devices.ranges()) {
    for (Seq device = first; device < end; ++device) found[static_cast<DeviceId>(device)];
  }
  for (const auto& [device, listing] : found) {
    for (const Run& run : listing) {
      if (cover_.mendings > 0 && !(run.held - arrived[log_in(run.first_key)]).empty())
        health_.unordered = true;
    }
    if (listing == *as_listed(device)) continue;
    health_.damaged ? void(health_.harmed.insert(device)) : void(health_.bad_list = true);
  }
  if (health_.bad_list) health_.harmed.clear();
  if (!health_.bad_list && !health_.damaged) return;
  found_ = std::move(found);
  ++lists_corrected;
}

void Segment::condemn() const {
  const std::lock_guard lock(mutex_);
  health_.damaged = true;
  checked_ = false;
}

std::uint64_t Segment::corrections() { return lists_corrected; }

Segment::Health Segment::health() const {
  const std::lock_guard lock(mutex_);
  return health_;
}

RangeSet Segment::devices() const {
  const std::lock_guard lock(mutex_);
  RangeSet devices = cover_.devices;
  if (!found_) return devices;
  for (const auto& [device, listing] : *found_) devices.add({device, Seq{device} + 1});
  return devices;
}

void Segment::remember_at_most(std::size_t listings) const {
  const std::lock_guard lock(mutex_);
  most_listed_ = listings;
}

std::shared_ptr<const Listing> Segment::as_listed(DeviceId device) const {
  static const auto none = std::make_shared<const Listing>();
  if (!cover_.devices.contains(device)) return none;
  const std::lock_guard lock(mutex_);
  if (const auto known = listed_.find(device); known != listed_.end()) return known->second;
  const auto bytes = read_list(device);
  auto listing = bytes ? decode_listing(*bytes) : std::nullopt;
  if (!listing) {
    health_.bad_list = true;
    return none;
  }
  if (listed_.size() >= most_listed_) listed_.clear();
  return listed_[device] = std::make_shared<const Listing>(std::move(*listing));
}

void Segment::each_run(const std::function<void(const Run&)>& visit) const {
  for (const auto& [first, end] : cover_.devices.ranges()) {
    for (auto device = static_cast<DeviceId>(first); device < end; ++device)
      std::ranges::for_each(*as_listed(device), visit);
  }
}

void Segment::add_entries_to(Places& places) const {
  each_run([&](const Run& run) {
    for (const RangeSet::Range range : run.held.ranges()) places[log_in(run.first_key)].add(range);
  });
}

bool Segment::bears_on(const Places& places) const {
  for (const auto& [log, seqs] : places) {
    for (const auto listed = as_listed(log.device); const Run& run : *listed) {
      if (may_bear_on(run.first_key, run.last_key, log, seqs)) return true;
    }
  }
  return health().bad_list;
}

std::shared_ptr<const Listing> Segment::listing(DeviceId device) const {
  const std::lock_guard lock(mutex_);
  auto listed = as_listed(device);
  if (health_.bad_list && !found_ && !health_.damaged) {
    checked_ = false;
    check();
  }
  if (health_.damaged) meet_damage();
  if (!found_) return listed;
  return std::make_shared<const Listing>(found_->contains(device) ? found_->at(device) : Listing());
}

Segment::Pack Segment::pack(const KeyRange& range) const {
  KeyRange rest{range.from, std::min(range.to, arrivals_key(0)), 1, range.descending};
  for (std::vector<Row> rows = read(rest); !rows.empty(); rows = read(rest)) {
    auto items = decode_pack(decompress(rows[0].value));
    if (items && items->back().key == rows[0].key) return std::make_shared<const Items>(std::move(*items));
    meet_damage();
    (rest.descending ? rest.to : rest.from) = rest.descending ? rows[0].key : key_after(rows[0].key);
  }
  return nullptr;
}

std::vector<Arrival> Segment::arrivals_after(std::uint64_t count) const {
  const std::vector<Row> rows = read({arrivals_key(count + 1), {0xFF}});
  std::vector<Arrival> arrivals =
      rows.empty() ? std::vector<Arrival>() : decode_arrivals(decompress(rows[0].value));
  std::erase_if(arrivals, [&](const Arrival& each) {
    return each.cursor.count <= count || each.cursor.count > name_.end;
  });
  return arrivals;
}

std::optional<std::uint64_t> Segment::salt_at(std::uint64_t count) const {
  if (count <= name_.first || count > name_.end) return std::nullopt;
  if (!is_retired()) {
    const std::vector<Arrival> next = arrivals_after(count - 1);
    return !next.empty() && next[0].cursor.count == count ? std::optional(next[0].cursor.salt) : std::nullopt;
  }
  const Bytes row = remains(table_key(kOrderTable));
  Reader in(row);
  for (in.varint(); !in.rest().empty() && in.ok();) {
    const Cursor last{in.varint(), in.word<std::uint64_t>()};
    if (in.ok() && count <= last.count) return last.salt;
  }
  return std::nullopt;
}

Bytes Segment::remains(const Bytes& key) const try {
  std::vector<Bytes> damaged;
  std::vector<Row> rows =
      Database(file(kRetiredEnding), Database::Access::read).read({key, key_after(key)}, damaged);
  return rows.empty() ? Bytes() : std::move(rows[0].value);
} catch (const DatabaseError& error) {
  if (!error.damage && fs::exists(file(kRetiredEnding))) throw;
  return {};
}

bool Segment::each_remaining(Table table, const std::function<void(const Row&)>& visit) const {
  KeyRange rest = keys_under(table_key(table), kPageRows);
  std::optional<Database> left;
  std::vector<Bytes> damaged;
  const auto next_rows = [&] {
    try {
      return (left ? *left : left.emplace(file(kRetiredEnding), Database::Access::read)).read(rest, damaged);
    } catch (const DatabaseError& error) {
      if (!error.damage) throw;
      damaged.push_back(rest.from);
      return std::vector<Row>();
    }
  };
  for (std::vector<Row> rows = next_rows(); !rows.empty(); rows = next_rows()) {
    rest.from = key_after(rows.back().key);
    std::ranges::for_each(rows, visit);
  }
  return damaged.empty();
}

fs::path Segment::shelf() const { return as_text(remains(table_key(kShelfTable))); }

std::shared_ptr<const Segment> Segment::shelved() const {
  return std::make_shared<const Segment>(stem_.parent_path(), name_, OnDamage::salvage, shelf());
}

std::uint64_t Segment::end_of_stamps() const {
  const Bytes row = remains(table_key(kOrderTable));
  return row.empty() ? name_.end : Reader(row).varint();
}

std::vector<Row> Segment::rows_to_leave(const fs::path& shelf) const {
  std::vector<Cursor> runs;
  // What a mended one has lost may have been stamps.
  std::uint64_t stamps_end = cover_.mendings > 0 ? name_.end : name_.first;
  for (auto some = arrivals_after(name_.first); !some.empty(); some = arrivals_after(runs.back().count)) {
    for (const Arrival& each : some) {
      (runs.empty() || runs.back().salt != each.cursor.salt ? runs.emplace_back() : runs.back()) =
          each.cursor;
      if (each.is_entry() && each.log().stream == Stream::stamps)
        stamps_end = std::max(stamps_end, each.cursor.count);
    }
  }
  Writer order;
  order.varint(stamps_end);
  for (const Cursor& last : runs) {
    order.varint(last.count);
    order.word(last.salt);
  }
  std::vector<Row> rows{{table_key(kOrderTable), order.take()},
                        {table_key(kShelfTable), {shelf.native().begin(), shelf.native().end()}},
                        {listing_key(std::nullopt), encode_cover(cover_)}};
  for (const auto& [first, end] : cover_.devices.ranges()) {
    for (auto device = static_cast<DeviceId>(first); device < end; ++device)
      rows.push_back({listing_key(device), encode_listing(*as_listed(device))});
  }
  return rows;
}

}  // namespace meshtime::archive
