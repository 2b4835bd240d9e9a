#include "archive/upkeep.h"

#include <fmt/format.h>

#include <algorithm>
#include <fstream>
#include <list>

#include "archive/draft.h"
#include "archive/order.h"
#include "archive/reserve.h"
#include "common/base/text.h"
#include "host/os/files.h"
#include "host/os/folder.h"
#include "host/store/salvage.h"

namespace meshtime::archive {
namespace {

namespace fs = std::filesystem;

constexpr const char* kClosingLock = "closing.lock";
constexpr const char* kMergingLock = "merging.lock";
constexpr const char* kDamagedFolder = "damaged";
constexpr const char* kRereadFile = "reread";
constexpr std::int64_t kDayS = 86'400;
constexpr std::int64_t kRereadWithinS = 30 * kDayS;
/// That takes well under a second.
constexpr std::uint64_t kLeastRereadBytes = 32 << 20;
constexpr std::size_t kMovedAtOnce = 4096;
constexpr std::size_t kMergedAtOnce = 16;
constexpr std::size_t kMergedToSpareDisk = 128;
/// A disk that gets fewer than those in this time needs no sparing.
constexpr std::int64_t kSparedForS = 7 * kDayS;
constexpr std::uint64_t kLargestSegment = std::uint64_t{4} << 30U;
/// A draft that nobody has written to for this long was left by a program that died.
constexpr std::int64_t kDraftLifeS = 600;
/// Of a file, as on FAT.
constexpr Nanos kCoarsestDate = 2 * kSecond;

std::int64_t now_s() { return std::chrono::system_clock::to_time_t(std::chrono::system_clock::now()); }

bool is_unwell(const std::shared_ptr<const Segment>& segment) {
  const Segment::Health health = segment->health();
  return health.damaged || health.unordered || (health.bad_list && !segment->is_retired());
}

/// Two segments with some of the same counts, as when files of a backup are copied among later ones.
Segments first_overlap(const Segments& segments) {
  std::shared_ptr<const Segment> furthest;
  for (const auto& next : segments) {
    if (next->is_retired()) continue;
    if (furthest && next->name().first < furthest->name().end) return {furthest, next};
    furthest = next;
  }
  return {};
}

/// The sound rows of a damaged segment, in a folder of their own.
std::shared_ptr<const Segment> salvaged(const Segment& segment, const fs::path& folder) {
  make_folder(folder, Owner::of_parent);
  {
    Database copy(folder / segment.file(kDataEnding).filename(), Database::Access::device);
    copy.begin();
    if (fs::is_regular_file(segment.file(kDataEnding))) salvage(segment.file(kDataEnding), copy);
    copy.commit();
  }
  return std::make_shared<const Segment>(folder, segment.name(), OnDamage::salvage);
}

/// Read afresh from the disk, and held against its name.
std::shared_ptr<const Segment> checked(const fs::path& folder, const SegmentName& name,
                                       const std::function<void()>& step) {
  drop_from_cache(folder / (name.text() + kDataEnding));
  auto fresh = std::make_shared<const Segment>(folder, name, OnDamage::refuse);
  fresh->check(step);
  return fresh;
}

std::optional<SegmentName> segment_in(const fs::path& file) {
  return file.extension() == kDataEnding ? SegmentName::parse(file.stem()) : std::nullopt;
}

/// What can be read of a file that a segment has replaced.
Source source_in(const fs::path& file, std::list<Draft>& copies, const std::function<void()>& step) {
  if (const auto name = segment_in(file)) {
    const auto old = checked(file.parent_path(), *name, step);
    return source_of(old->health().damaged
                         ? salvaged(*old, copies.emplace_back(file.parent_path() / "salvage").path())
                         : old);
  }
  const auto open = file.extension() == OpenFile::kEnding ? OpenFile::at(file) : nullptr;
  return open && open->catch_up(true) ? source_of(open) : source_of(Items());
}

/// How far its list says that each log of stamps went, where less is left.
Items what_it_had(const Segment& segment, const Segment& left) {
  Items had;
  for (const auto& [first, end] : segment.cover().devices.ranges()) {
    for (auto device = static_cast<DeviceId>(first); device < end; ++device) {
      const auto now = left.listing(device);
      for (const auto listed = segment.as_listed(device); const Run& run : *listed) {
        const LogId log = log_in(run.first_key);
        if (!run.held.empty() && log.stream == Stream::stamps && std::ranges::count(*now, run) == 0)
          had.push_back(had_item(log, run.held.end(), true));
      }
    }
  }
  return had;
}

/// The devices of whose journals its list may have had more than is left.
RangeSet journals_lost(const Segment& segment, const Segment& left) {
  RangeSet devices = segment.cover().devices.empty() ? any_journal() : RangeSet();
  for (const auto& [first, end] : segment.cover().devices.ranges()) {
    for (auto device = static_cast<DeviceId>(first); device < end; ++device) {
      const auto is_lost = [now = left.listing(device)](const Run& run) {
        return !run.held.empty() && log_in(run.first_key).stream == Stream::journal &&
               std::ranges::count(*now, run) == 0;
      };
      if (const auto listed = segment.as_listed(device);
          listed->empty() || std::ranges::any_of(*listed, is_lost))
        devices.add({device, Seq{device} + 1});
    }
  }
  return devices;
}

}  // namespace

void Upkeep::set_aside(const fs::path& file) const {
  const fs::path aside = store_.folder().parent_path() / kDamagedFolder / file.filename();
  if (!fs::is_regular_file(file) || fs::exists(aside)) return;
  make_folder(aside.parent_path(), Owner::of_parent);
  std::error_code no_links;
  fs::create_hard_link(file, aside, no_links);
  no_links ? copy_durably(file, aside) : sync_folder(aside.parent_path());
}

void Upkeep::close(const Snapshot::Open& open) {
  const fs::path& path = open.file->path();
  if (open.condition.damaged) {
    store_.options().on_loss(fmt::format("its file {} was damaged", path.filename().string()), any_journal());
    set_aside(path);
  }
  const Source source = source_of(open.file);
  write_segment(
      store_.folder(), {open.file->first(), open.condition.end},
      {.closed_s = now_s(), .mendings = open.condition.damaged ? 1U : 0U, .replaces = {path.stem()}},
      {{source}, source.arrivals_after}, options_.step);
}

void Upkeep::close(std::chrono::milliseconds patience) {
  if (store_.snapshot()->opens.size() < 2) return;
  const Descriptor lock = lock_within(store_.folder() / kClosingLock, patience);
  if (!lock && patience.count() > 0)
    throw Busy("another program is closing files of " + store_.folder().string());
  if (!lock) return;
  SnapshotPtr now;
  store_.add({}, &now);
  for (const Snapshot::Open& open : std::span(now->opens).first(now->opens.size() - 1)) close(open);
  remove_replaced(false);
}

std::function<void()> Upkeep::closing_step() {
  return [this, last = now_s()]() mutable {
    options_.step();
    try {
      if (const std::int64_t now = now_s(); std::exchange(last, now) != now) close();
    } catch (const Busy&) {  // NOLINT(bugprone-empty-catch): it can wait.
    }
  };
}

void Upkeep::rebuild(const Snapshot& now, const Segments& parts, bool mending,
                     const std::function<void()>& step) {
  SegmentName span{parts.front()->name().first};
  Cover cover{.mendings = mending ? 1U : 0U};
  std::vector<Source> sources;
  std::list<Draft> copies;
  for (const auto& part : parts) {
    span.end = std::max(span.end, part->name().end);
    cover.closed_s = std::max(cover.closed_s, part->cover().closed_s);
    cover.mendings += part->cover().mendings;
    cover.replaces.insert(part->name().text());
    for (const auto& [file, since] : now.replaced) {
      if (part->cover().replaces.contains(file.stem())) cover.replaces.insert(file.stem());
    }
    if (!part->health().damaged) {
      sources.push_back(source_of(part));
      continue;
    }
    const auto left = salvaged(*part, copies.emplace_back(store_.folder() / "salvage").path());
    store_.options().on_loss(
        fmt::format("its file {}{} was damaged or gone", part->name().text(), kDataEnding),
        journals_lost(*part, *left));
    set_aside(part->file(kDataEnding));
    sources.push_back(source_of(left));
    sources.push_back(source_of(what_it_had(*part, *left)));
    for (const auto& [file, since] : now.replaced) {
      if (part->cover().replaces.contains(file.stem())) sources.push_back(source_in(file, copies, step));
    }
  }
  Contents contents{sources, joint_order(sources)};
  std::optional<OrderMender> mender;
  if (mending || std::ranges::any_of(parts, is_unwell)) {
    OrderMender* order = &mender.emplace(contents.order, RangeSet::Range{span.first, span.end});
    contents.sift = [&, order](Items& items) { store_.move_out(order->place(items), parts); };
    contents.order = [order](std::uint64_t count) { return order->arrivals_after(count); };
  } else {
    contents.order = without_repeats(contents.order, parts);
  }
  write_segment(store_.folder(), span, cover, contents, step);
}

void Upkeep::move_out(const std::shared_ptr<const Segment>& segment) {
  const Source source = source_of(segment);
  const std::function<void()> step = closing_step();
  Items items;
  for (Items pack = source.next_items(); !pack.empty(); pack = source.next_items()) {
    std::ranges::move(pack, std::back_inserter(items));
    if (items.size() >= kMovedAtOnce) store_.move_out(std::exchange(items, {}), {segment});
    step();
  }
  store_.move_out(std::move(items), {segment});
}

void Upkeep::unite(const Snapshot& now, Segments both) {
  for (const auto& each : both) {
    each->check(options_.step);
    if (each->health().damaged) return rebuild(now, {each}, true, options_.step);
  }
  const std::uint64_t shared = std::min(both[0]->name().end, both[1]->name().end);
  if (shared == both[1]->name().first || both[0]->salt_at(shared) == both[1]->salt_at(shared))
    return rebuild(now, both, true, options_.step);
  // They are of two histories. Whoever has followed the one that goes on must still get the other's items.
  const SegmentName span{both[0]->name().first, std::max(both[0]->name().end, both[1]->name().end)};
  if (both[0]->name().end < span.end) std::swap(both[0], both[1]);
  move_out(both[1]);
  Cover cover{.closed_s = both[0]->cover().closed_s, .mendings = 1};
  for (const auto& each : both) {
    cover.mendings += each->cover().mendings;
    cover.replaces.insert(each->name().text());
    cover.replaces.insert(each->cover().replaces.begin(), each->cover().replaces.end());
  }
  const Source kept = source_of(both[0]);
  const Source before{.arrivals_after =
                          order_up_to(source_of(both[1]).arrivals_after, both[0]->name().first)};
  write_segment(store_.folder(), span, cover, {{kept}, joint_order({before, kept})}, options_.step);
}

void Upkeep::take_unlisted(const fs::path& file) {
  const auto name = segment_in(file);
  if (!name) return;
  const auto unlisted = checked(store_.folder(), *name, options_.step);
  if (!unlisted->health().damaged) return move_out(unlisted);
  set_aside(file);
  const Draft copy(store_.folder() / "salvage");
  move_out(salvaged(*unlisted, copy.path()));
}

void Upkeep::take_back(const Snapshot& now, const Segment& mended) {
  if (mended.cover().mendings == 0) return;
  for (const auto& [file, since] : now.replaced) {
    const auto name = segment_in(file);
    if (!name || !mended.cover().replaces.contains(name->text())) continue;
    const auto old = checked(store_.folder(), *name, options_.step);
    if (old->health().damaged) {
      set_aside(file);
      continue;
    }
    Places kept;
    Places had;
    mended.add_entries_to(kept);
    old->add_entries_to(had);
    if (old->health().bad_list || !includes(kept, had)) move_out(old);
  }
}

SnapshotPtr Upkeep::from_disk(const Places& places) {
  if (!store_.reread_open(&places)) {
    close(store_.options().patience);
    if (!store_.reread_open(&places))
      throw std::runtime_error(store_.folder().string() + " does not give back what is written to it");
  }
  SnapshotPtr now = store_.snapshot();
  for (const auto& segment : now->segments) {
    if (segment->is_retired() || !segment->bears_on(places)) continue;
    segment->make_durable();
    segment->forget_pages();
  }
  return now;
}

bool Upkeep::needs_mending(const Snapshot& now) {
  return !now.losses().empty() || std::ranges::any_of(now.segments, is_unwell) ||
         !first_overlap(now.segments).empty() || now.is_mixed();
}

Descriptor Upkeep::lock_segments() const {
  Descriptor lock = lock_within(store_.folder() / kMergingLock, store_.options().patience);
  if (!lock) throw Busy("another program is merging files of " + store_.folder().string());
  return lock;
}

void Upkeep::mend() {
  for (const SnapshotPtr found = store_.snapshot(); const fs::path& file : found->unfinished) {
    const Descriptor no_merging = lock_segments();
    if (std::ranges::count(store_.snapshot()->unfinished, file) > 0) take_unlisted(file);
  }
  if (const SnapshotPtr found = store_.snapshot(); !needs_mending(*found)) {
    for (const auto& segment : found->segments) take_back(*found, *segment);
    return;
  }
  store_.add({});
  // Files with the same counts are put together as segments.
  if (const SnapshotPtr found = store_.snapshot();
      std::ranges::any_of(found->opens, [&](const Snapshot::Open& each) {
        return &each != &found->opens.back() && each.condition.end > found->opens.back().file->first();
      }))
    store_.turn_over();
  close(store_.options().patience);
  const Descriptor lock = lock_segments();
  SnapshotPtr now = store_.snapshot();
  for (const auto& segment : now->segments) {
    if (is_unwell(segment)) rebuild(*now, {segment}, segment->health().damaged, options_.step);
  }
  for (const RangeSet holes = now->holes(); const auto& [first, end] : holes.ranges()) {
    store_.options().on_loss(fmt::format("the files with {} of its items were gone", end - first),
                             any_journal());
    write_segment(store_.folder(), {first, end}, {.closed_s = now_s(), .mendings = 1}, {}, options_.step);
  }
  // A disk that spoils what is written must not keep this going for ever.
  for (std::size_t left = 2 * now->segments.size(); left > 0; --left) {
    now = store_.snapshot();
    const Segments both = first_overlap(now->segments);
    if (both.empty()) break;
    unite(*now, both);
  }
  now = store_.snapshot();
  // A retired segment cannot be rebuilt, so one of another history gives way to it.
  for (const auto& stray : now->segments) {
    const std::uint64_t shared = (now->retired() & RangeSet(stray->name().first, stray->name().end)).end();
    if (stray->is_retired() || shared == 0 || !now->is_mixed()) continue;
    move_out(stray);
    Cover cover{
        .closed_s = now_s(), .mendings = stray->cover().mendings + 1, .replaces = stray->cover().replaces};
    cover.replaces.insert(stray->name().text());
    const std::uint64_t first = now->retired().run_from(shared - 1).end;
    write_segment(store_.folder(), {first, std::max(first, stray->name().end)}, cover,
                  {.order = source_of(stray).arrivals_after}, options_.step);
  }
  remove_replaced(true);
}

void Upkeep::scrub(const Segment& segment) {
  const auto fresh = checked(store_.folder(), segment.name(), closing_step());
  if (!is_unwell(fresh)) return;
  const Descriptor lock = lock_segments();
  const SnapshotPtr now = store_.snapshot();
  // It may have been merged away meanwhile.
  if (std::ranges::count(now->segments, fresh->marks(), &Segment::marks) == 0) return;
  rebuild(*now, {fresh}, fresh->health().damaged, closing_step());
  remove_replaced(true);
}

std::int64_t Upkeep::reread_in_turn(const Segments& segments) {
  const fs::path file = store_.folder() / kRereadFile;
  const std::int64_t now = now_s();
  std::map<std::string, std::int64_t> noted;
  std::int64_t last_s = 0;
  std::ifstream lines(file);
  std::string name;
  for (std::int64_t date_s = 0; lines >> name >> date_s;) {
    noted[name] = date_s > now ? 0 : date_s;
    last_s = std::max(last_s, noted[name]);
  }
  std::multimap<std::int64_t, const Segment*> by_date;
  std::uint64_t total = 0;
  for (const auto& each : segments) {
    if (each->is_retired()) continue;
    const auto known = noted.find(each->name().text());
    by_date.emplace(known == noted.end() ? std::min(each->cover().closed_s, now) : known->second, each.get());
    total += each->bytes();
  }
  const auto due_s = static_cast<std::uint64_t>(last_s == 0 ? kDayS : std::min(now - last_s, kRereadWithinS));
  std::uint64_t budget = kLeastRereadBytes + total / kRereadWithinS * due_s;
  std::int64_t oldest = now;
  std::string text;
  for (const auto& [date_s, segment] : by_date) {
    if (budget > 0 && !segment->was_read()) {
      segment->reread();
      budget -= std::min(budget, segment->bytes());
    }
    if (!segment->was_read()) oldest = std::min(oldest, date_s);
    if (segment->was_read() || noted.contains(segment->name().text()))
      text += fmt::format("{} {}\n", segment->name().text(), segment->was_read() ? now : date_s);
  }
  try {
    overwrite_file(file, bytes_of(text));
  } catch (const std::runtime_error&) {  // NOLINT(bugprone-empty-catch): the same are read again next time.
  }
  return oldest;
}

Segments Upkeep::next_merge(const Snapshot& now, std::size_t count, std::int64_t closed_by) const {
  // Oldest first. Otherwise some of those that piled up during a long merge would be left between large ones.
  for (std::size_t end = count; end <= now.segments.size(); ++end) {
    const auto parts = std::span(now.segments).subspan(end - count, count);
    std::uint64_t total = 0;
    std::uint64_t largest = 0;
    bool fit =
        parts.back()->cover().closed_s - parts.front()->cover().closed_s <= options_.longest_span.count();
    for (std::uint64_t next = parts.front()->name().first; const auto& part : parts) {
      fit = fit && !part->is_retired() && std::exchange(next, part->name().end) == part->name().first;
      total += part->bytes();
      largest = std::max(largest, part->bytes());
    }
    if (fit && total <= kLargestSegment && 2 * total >= count * largest &&
        parts.back()->cover().closed_s <= closed_by &&
        room_in(store_.folder()).value_or(DiskRoom{2 * total}).bytes >= 2 * total)
      return {parts.begin(), parts.end()};
  }
  return {};
}

void Upkeep::merge() {
  const Descriptor lock = lock_within(store_.folder() / kMergingLock, {});
  if (!lock) return;
  const std::vector<fs::path> unfinished = store_.snapshot()->unfinished;
  for (const fs::path& file : fs::directory_iterator(store_.folder())) {
    const bool is_draft = (file.stem() == "draft" && !file.string().ends_with("-journal")) ||
                          std::ranges::count(unfinished, file) > 0;
    if (file.stem() == "salvage" ||
        (is_draft && now_s() - FileMark::of(file).changed_ns / kSecond > kDraftLifeS)) {
      take_unlisted(file);
      fs::remove_all(file);
      fs::remove(journal_of(file));
    }
  }
  while (true) {
    remove_replaced(false);
    const SnapshotPtr now = store_.snapshot();
    Segments parts = options_.spares_disk ? next_merge(*now, kMergedToSpareDisk, INT64_MAX) : Segments();
    if (parts.empty())
      parts = next_merge(*now, kMergedAtOnce, options_.spares_disk ? now_s() - kSparedForS : INT64_MAX);
    if (parts.empty()) return keep_reserve(store_.folder(), now->segments);
    const std::function<void()> step = closing_step();
    // Each is held against its name first, as the new name would hide any change.
    for (auto& part : parts) part = checked(store_.folder(), part->name(), step);
    rebuild(*now, parts, std::ranges::any_of(parts, [](const auto& each) { return each->health().damaged; }),
            step);
  }
}

void Upkeep::leave() {
  if (options_.bulk_grace < options_.grace) options_.bulk_grace = {};
  remove_replaced(false);
}

bool Upkeep::may_replace(const Snapshot& now, const Segment& heir) {
  if (heir.make_durable()) sync_if_there(store_.folder());
  if (checked(store_.folder(), heir.name(), options_.step)->health().damaged) {
    // Unless it has itself been merged away meanwhile.
    if (Segment::marks_of(store_.folder(), heir.name().text()) == heir.marks()) heir.condemn();
    return false;
  }
  take_back(now, heir);
  return true;
}

void Upkeep::remove_replaced(bool at_once) {
  const SnapshotPtr now = store_.snapshot();
  std::uint64_t bytes = 0;
  for (const auto& [file, since] : now->replaced) bytes += FileMark::of(file).size;
  at_once = at_once || room_in(store_.folder()).value_or(DiskRoom{bytes}).bytes < bytes;
  std::uint64_t in_use = 0;
  for (const auto& segment : now->segments) in_use += segment->bytes();
  // Each segment's files go together.
  std::set<fs::path> bulk;
  for (const auto& [file, since] : now->replaced) {
    if (10 * bytes > in_use && (file.extension() == OpenFile::kEnding ||
                                FileMark::of(file).changed_ns >= store_.opened_ns() - kCoarsestDate))
      bulk.insert(file.stem());
  }
  std::map<const Segment*, bool> checks;
  const auto is_held = [&](const fs::path& file) {
    return std::ranges::all_of(now->segments, [&](const auto& heir) {
      if (!heir->cover().replaces.contains(file.stem())) return true;
      if (!checks.contains(heir.get())) checks[heir.get()] = may_replace(*now, *heir);
      return checks[heir.get()];
    });
  };
  // A segment's list goes first: without its data, that would tell of a loss.
  // NOLINTNEXTLINE(modernize-loop-convert): clang 14 cannot take views::reverse.
  for (auto each = now->replaced.rbegin(); each != now->replaced.rend(); ++each) {
    const auto grace = bulk.contains(each->first.stem()) ? options_.bulk_grace : options_.grace;
    if (!at_once && std::abs(now_s() - each->second) < grace.count()) continue;
    if (!is_held(each->first)) continue;
    fs::remove(each->first);
    fs::remove(journal_of(each->first));
  }
}

}  // namespace meshtime::archive
