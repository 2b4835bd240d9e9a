#include "archive/store.h"

#include <fmt/format.h>
#include <sys/resource.h>

#include <algorithm>

#include "archive/draft.h"
#include "archive/volume.h"
#include "host/os/files.h"

namespace meshtime::archive {
namespace {

namespace fs = std::filesystem;

/// Over the recent segments, and again over the rest. Each takes about half a kilobyte.
constexpr std::size_t kMostListings = 200'000;
constexpr std::size_t kFewSegments = 100;
/// Of more than those, one that is overwritten in place may go unnoticed for this long.
constexpr std::chrono::seconds kLookEvery(1);

/// Those that are `known` need not be parsed again.
std::set<std::string> names_in(const fs::path& folder, const std::set<std::string>& known) {
  std::set<std::string> names;
  if (!fs::exists(folder)) return names;
  for (const fs::path& file : fs::directory_iterator(folder)) {
    std::string name = file.native().substr(file.native().rfind('/') + 1);
    if (known.contains(name) || SegmentName::parse(file.stem()) || OpenFile::first_in(name))
      names.insert(std::move(name));
  }
  return names;
}

/// A snapshot keeps two files of each segment open, and a program may have many.
void allow_many_files() {
  rlimit files{};
  if (getrlimit(RLIMIT_NOFILE, &files) != 0) return;
  files.rlim_cur = files.rlim_max;
  setrlimit(RLIMIT_NOFILE, &files);
}

/// The keys that `settle` may give to an item, and those of the items that decide it.
KeyRange rivals_of(const Item& item) {
  const auto place = parse_place(item.key);
  return keys_under(place ? place_key(place->log, place->seq) : item.key, ~std::size_t{0});
}

Items those_lacking(Items offered, const SnapshotPtr& snapshot) {
  std::ranges::stable_sort(offered, {}, &Item::key);
  Items fresh;
  std::optional<Volume> volume;
  std::optional<DeviceId> device;
  for (auto next = offered.begin(); next != offered.end();) {
    if (const DeviceId its = log_in(next->key).device; std::exchange(device, its) != its)
      volume.emplace(snapshot, its);
    const KeyRange rivals = rivals_of(*next);
    Items both = volume.value().items(rivals);
    std::map<Bytes, Bytes> held;
    for (const Item& item : both) held[item.key] = item.value;
    for (; next != offered.end() && next->key < rivals.to; ++next) both.push_back(std::move(*next));
    settle(both);
    std::erase_if(both,
                  [&](const Item& item) { return held.contains(item.key) && held[item.key] == item.value; });
    std::ranges::move(both, std::back_inserter(fresh));
  }
  return fresh;
}

/// Whether `now` still has the end of `before`.
bool continues(const Snapshot& now, const Snapshot& before) try {
  if (!before.opens.empty() &&
      std::ranges::count(now.opens, before.opens.back().file, &Snapshot::Open::file) > 0)
    return true;
  return now.knows(before.cursor());
} catch (const std::runtime_error&) {
  return false;
}

Parcels parcels_at(const Snapshot::Open& open, const Places& places) {
  Parcels found;
  for (const auto& [log, seqs] : places) {
    for (const auto& parcel : open.file->of(log.device, open.condition.end)) {
      if (may_bear_on(parcel->first_key, parcel->last_key, log, seqs)) found.push_back(parcel);
    }
  }
  return found;
}

}  // namespace

std::size_t most_kept_open() {
  constexpr rlim_t kShares = 64;
  rlimit files{};
  return getrlimit(RLIMIT_NOFILE, &files) == 0 ? static_cast<std::size_t>(files.rlim_cur / kShares) : 0;
}

void Store::create(const fs::path& folder) {
  if (fs::exists(folder)) return;
  const Draft draft(folder);
  make_folder(draft.path(), Owner::of_parent);
  OpenFile::create(draft.path(), 0);
  try {
    rename_durably(draft.path(), folder);
  } catch (const std::runtime_error&) {
    if (!fs::exists(folder)) throw;
  }
}

Store::Store(fs::path folder, Options options) : folder_(std::move(folder)), options_(std::move(options)) {
  allow_many_files();
}

void Store::read_segments(const std::set<std::string>& names, Snapshot& now) {
  std::map<std::string, std::shared_ptr<const Segment>> known;
  for (const auto& segment : last_->segments) known[segment->name().text()] = segment;
  std::vector<SegmentName> all;
  for (const std::string& file : names) {
    const auto name = SegmentName::parse(fs::path(file).stem());
    if (name && (all.empty() || all.back().text() != name->text())) all.push_back(*name);
  }
  // The widest come first, so that those which they replace need not be opened.
  std::ranges::stable_sort(all, std::greater(),
                           [](const SegmentName& each) { return each.end - each.first; });
  std::map<std::string, std::int64_t> replaced;
  const std::size_t most_open = most_kept_open();
  std::size_t retired = 0;
  for (const SegmentName& name : all) {
    if (replaced.contains(name.text())) continue;
    std::shared_ptr<const Segment>& segment = known[name.text()];
    if (!segment || segment->marks() != Segment::marks_of(folder_, name.text()))
      segment = std::make_shared<const Segment>(folder_, name, options_.on_damage);
    now.segments.push_back(segment);
    if (segment->is_retired() && ++retired > most_open) segment->close_list();
    if (segment->health().damaged) continue;
    for (const std::string& old : segment->cover().replaces) {
      if (old != name.text()) replaced[old] = segment->marks()[1].changed_ns / kSecond;
    }
  }
  std::erase_if(now.segments, [&](const auto& each) { return replaced.contains(each->name().text()); });
  std::ranges::sort(now.segments, {},
                    [](const auto& each) { return std::tie(each->name().first, each->name().end); });
  for (const std::string& file : names) {
    if (const auto by = replaced.find(fs::path(file).stem()); by != replaced.end())
      now.replaced[folder_ / file] = by->second;
  }
}

Snapshot Store::read(const std::set<std::string>& names, bool alone) {
  Snapshot now{.exists = fs::exists(folder_)};
  const auto time = std::chrono::steady_clock::now();
  if (last_->segments.size() > kFewSegments && time < looked_ + kLookEvery && names == names_) {
    now.segments = last_->segments;
    now.replaced = last_->replaced;
  } else {
    names_.clear();
    read_segments(names, now);
    looked_ = time;
  }
  now.outlines = Outlines::follow(last_->outlines, now.segments);
  now.outlined = now.outlines->size();
  for (std::size_t each = 0; each < now.segments.size(); ++each) {
    const std::size_t alike = each < now.outlined ? now.outlined : now.segments.size() - now.outlined;
    now.segments[each]->remember_at_most(1 + kMostListings / alike);
  }
  for (const std::string& name : names) {
    const fs::path path = folder_ / name;
    if (!OpenFile::first_in(name) || now.replaced.contains(path)) continue;
    const auto known =
        std::ranges::find(last_->opens, path, [](const auto& each) { return each.file->path(); });
    auto file = known != last_->opens.end() ? known->file : nullptr;
    while (!file || !file->catch_up(alone)) file = OpenFile::at(path);
    now.opens.push_back({file, file->condition()});
  }
  std::ranges::stable_sort(now.opens, {}, [](const Snapshot::Open& each) {
    return std::tuple(each.file->first(), each.condition.takes_more(), each.condition.end);
  });
  return now;
}

Snapshot Store::read_finished(const std::set<std::string>& names, bool alone) {
  std::set<std::string> listed = names;
  std::vector<fs::path> unlisted;
  RangeSet counts;
  for (const fs::path file : names) {
    const auto name = SegmentName::parse(file.stem());
    if (!name || names.contains(name->text() + kListEnding)) continue;
    listed.erase(file);
    unlisted.push_back(folder_ / file);
    counts.add({name->first, name->end});
  }
  Snapshot now = read(listed, alone);
  if (counts.end() > now.count() || !(counts & now.holes()).empty()) return read(names, alone);
  now.unfinished = std::move(unlisted);
  return now;
}

SnapshotPtr Store::refresh(bool alone) {
  // Another program may close or merge files meanwhile.
  for (std::set<std::string> names = names_in(folder_, names_);;) {
    std::shared_ptr<Snapshot> now;
    try {
      last_ = now = std::make_shared<Snapshot>(read_finished(names, alone));
      if (last_->unfinished.empty() && names_ != names) names_ = names;
    } catch (const std::runtime_error&) {
      if (names == names_in(folder_, names)) throw;
    }
    if (std::set<std::string> after = names_in(folder_, names); std::exchange(names, after) == after && now) {
      now->setbacks = settled_->setbacks + (continues(*now, *settled_) ? 0 : 1);
      return settled_ = now;
    }
  }
}

SnapshotPtr Store::durable() {
  SnapshotPtr now = refresh(true);
  for (const auto& segment : now->segments) has_new_names_ = segment->make_durable() || has_new_names_;
  for (const Snapshot::Open& open : now->opens) has_new_names_ = open.file->make_durable() || has_new_names_;
  if (has_new_names_) sync_if_there(folder_);
  has_new_names_ = false;
  return now;
}

SnapshotPtr Store::snapshot() {
  const std::lock_guard lock(mutex_);
  return refresh(false);
}

Store::Alone Store::lock() {
  Alone alone{std::unique_lock(mutex_),
              lock_within(folder_ / kAddingLock, options_.patience, options_.between_tries_to_lock)};
  if (!alone.programs) throw Busy(fmt::format("another program keeps {} locked", folder_.string()));
  return alone;
}

SnapshotPtr Store::begin_file(const Snapshot& now, bool is_cut, bool for_retiring) {
  options_.before_new_file();
  // If the end is lost, nothing says how much that was. One count is left out, so every follower meets a
  // loss.
  const bool has_its_end = std::ranges::any_of(now.opens, [&](const Snapshot::Open& each) {
    return each.condition.end == now.count() && !each.condition.damaged;
  });
  OpenFile::create(folder_, now.count() + (has_its_end && !is_cut ? 0 : 1), for_retiring);
  for (const auto& [file, condition] : now.opens) {
    if (condition.bytes > 0 || condition.damaged || file->first() != now.count()) continue;
    for (const fs::path& empty : {file->path(), journal_of(file->path())}) fs::remove(empty);
  }
  return durable();
}

SnapshotPtr Store::writable() {
  SnapshotPtr now = durable();
  const Snapshot::Open* open = now->newest();
  // Small commits leave most of their pages empty.
  if (open != nullptr && open->condition.takes_more() && open->condition.bytes < options_.open_bytes &&
      (open->condition.file_bytes < 2 * options_.open_bytes || open->condition.bytes == 0))
    return now;
  for (const std::string& loss : open == nullptr ? now->losses() : std::vector<std::string>())
    options_.on_loss(loss, any_journal());
  now = begin_file(*now);
  if (now->newest() == nullptr)
    throw std::runtime_error(folder_.string() + " was changed by another program");
  return now;
}

void Store::append(const Items& items, bool repeats) {
  if (items.empty()) return;
  try {
    last_->opens.back().file->append(items, repeats);
  } catch (const std::system_error& error) {
    // No reading may ever meet that sector, and so take this file out of use.
    if (error.code() == std::errc::io_error) begin_file(*durable());
    throw;
  }
  Snapshot now = *last_;
  now.opens.back().condition = now.opens.back().file->condition();
  settled_ = last_ = std::make_shared<const Snapshot>(std::move(now));
}

Items Store::add(Items items, SnapshotPtr* after) {
  const Alone alone = lock();
  const SnapshotPtr before = writable();
  items = those_lacking(std::move(items), before);
  append(items, false);
  if (after != nullptr) *after = last_;
  return items;
}

void Store::repeat(Items items) {
  if (items.empty()) return;
  settle(items);
  const Alone alone = lock();
  constexpr int kMostTries = 3;
  for (int tries = 1;; ++tries) {
    try {
      // A new file may still be had where there is no room to add to it. Its failure then frees it.
      tries == 1 ? writable() : begin_file(*durable(), false, true);
      return append(items, true);
    } catch (const std::runtime_error&) {
      if (tries == kMostTries) throw;
    }
  }
}

void Store::move_out(Items items, const Segments& from) {
  if (items.empty()) return;
  const Alone alone = lock();
  const SnapshotPtr now = writable();
  Snapshot rest{now->segments, now->opens};
  std::erase_if(rest.segments, [&](const auto& each) {
    return each->health().damaged || std::ranges::count(from, each->marks(), &Segment::marks) > 0;
  });
  items = those_lacking(std::move(items), std::make_shared<const Snapshot>(std::move(rest)));
  append(items, false);
}

void Store::turn_over() {
  const Alone alone = lock();
  if (const SnapshotPtr now = writable(); now->newest()->condition.bytes > 0) begin_file(*now);
}

void Store::give_up_end() {
  const Alone alone = lock();
  if (const SnapshotPtr now = durable(); !now->opens.empty() && now->opens.back().condition.torn)
    begin_file(*now, true);
}

bool Store::reread_open(const Places* places) {
  const Alone alone = lock();
  const SnapshotPtr now = durable();
  const auto is_sound = [&](const Snapshot::Open& open) {
    const Parcels parcels =
        places != nullptr ? parcels_at(open, *places) : open.file->between(0, open.condition.end);
    return parcels.empty() || (!open.condition.torn && open.file->has_on_disk(parcels));
  };
  if (std::ranges::all_of(now->opens, is_sound)) return true;
  if (now->opens.back().condition.bytes > 0) begin_file(*now);
  return false;
}

}  // namespace meshtime::archive
