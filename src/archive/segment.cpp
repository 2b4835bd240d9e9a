#include "archive/segment.h"

#include <fmt/format.h>

#include <atomic>

#include "common/base/text.h"

namespace meshtime::archive {
namespace {

namespace fs = std::filesystem;

constexpr std::uint8_t kArrivalsTable = 0xFE;
constexpr std::size_t kDigits = 12;
constexpr std::size_t kHashDigits = 32;
constexpr std::size_t kPageRows = 16;

std::atomic<std::uint64_t> lists_corrected = 0;  // NOLINT(cppcoreguidelines-avoid-non-const-global-variables)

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

Segment::Marks Segment::marks_of(const fs::path& folder, const std::string& stem) {
  return {FileMark::of(folder / (stem + kDataEnding)), FileMark::of(folder / (stem + kListEnding)),
          FileMark::of(folder / (stem + kRetiredEnding))};
}

Segment::Segment(const fs::path& folder, SegmentName name, OnDamage on_damage)
    : stem_(folder / name.text()),
      name_(std::move(name)),
      on_damage_(on_damage),
      marks_(marks_of(folder, name_.text())) {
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
  health_ = {.damaged = !data_ && (!is_retired() || !cover), .bad_list = !cover};
  if (health_.bad_list || health_.damaged) check();
}

std::optional<Bytes> Segment::read_list(std::optional<DeviceId> device) const try {
  std::vector<Bytes> damaged;
  const Bytes key = listing_key(device);
  std::vector<Row> rows = list_ ? list_->read({key, key_after(key)}, damaged) : std::vector<Row>();
  return rows.empty() ? std::nullopt : std::optional(std::move(rows[0].value));
} catch (const DatabaseError& error) {
  if (!error.damage) throw;
  return std::nullopt;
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

void Segment::check(const std::function<void()>& step) const {
  const std::lock_guard lock(mutex_);
  if (is_retired() || std::exchange(checked_, true)) return;
  Lister lister;
  try {
    const bool is_as_named = each_row([&](const Row& row) {
      step();
      if (row.key >= arrivals_key(0)) return;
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
    if (listing == *as_listed(device)) continue;
    health_.damaged ? void(health_.harmed.insert(device)) : void(health_.bad_list = true);
  }
  if (health_.bad_list) health_.harmed.clear();
  if (!health_.bad_list && !health_.damaged) return;
  found_ = std::move(found);
  ++lists_corrected;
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

}  // namespace meshtime::archive
