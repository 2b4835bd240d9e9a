#include "archive/snapshot.h"

#include <fmt/format.h>

#include "archive/segment_writer.h"
#include "common/base/text.h"

namespace meshtime::archive {
namespace {

constexpr std::size_t kArrivalsAtOnce = 4096;

/// By each file that has that arrival, the retired ones last.
std::vector<std::uint64_t> salts_at(const Snapshot& snapshot, std::uint64_t count) {
  std::vector<std::uint64_t> salts;
  if (count == 0) return salts;
  std::vector<std::uint64_t> retired;
  for (const auto& segment : snapshot.segments) {
    if (const auto salt = segment->salt_at(count)) (segment->is_retired() ? retired : salts).push_back(*salt);
  }
  for (const auto& [file, condition] : snapshot.opens) {
    if (count > condition.end) continue;
    for (const auto& parcel : file->between(count - 1, count)) salts.push_back(parcel->salt);
  }
  salts.insert(salts.end(), retired.begin(), retired.end());
  return salts;
}

void require_known(const Snapshot& snapshot, const Cursor& cursor) {
  if (snapshot.knows(cursor)) return;
  throw UnknownCursor(fmt::format(
      "the cursor {} is from another archive, or this one has since lost its end or been restored",
      to_string(cursor)));
}

}  // namespace

std::uint64_t Snapshot::count() const {
  std::uint64_t end = 0;
  for (const auto& segment : segments) end = std::max(end, segment->name().end);
  for (const Open& open : opens) end = std::max(end, open.condition.end);
  return end;
}

const Snapshot::Open* Snapshot::newest() const {
  const auto is_earlier = [&](const auto& each) { return each->name().end <= opens.back().file->first(); };
  return !opens.empty() && opens.back().condition.end == count() && std::ranges::all_of(segments, is_earlier)
             ? &opens.back()
             : nullptr;
}

std::uint64_t Snapshot::durable_count() const {
  return newest() != nullptr ? newest()->condition.durable_end : count();
}

std::vector<Arrival> Snapshot::next_arrivals(std::uint64_t count, std::uint64_t end, std::size_t most) const {
  std::vector<Arrival> next;
  const auto is_nearer = [&](std::uint64_t first) {
    return next.empty() || std::max(first, count) + 1 < next[0].cursor.count;
  };
  const auto offer = [&](std::vector<Arrival> some) {
    if (!some.empty() && is_nearer(some[0].cursor.count - 1)) next = std::move(some);
  };
  for (const auto& segment : segments) {
    if (segment->name().end > count && !segment->is_retired() && is_nearer(segment->name().first))
      offer(segment->arrivals_after(count));
  }
  for (const Open& open : opens) {
    if (is_nearer(open.file->first()))
      offer(arrivals_in(*open.file, count, std::min(end, open.condition.end), most));
  }
  return next;
}

std::optional<std::uint64_t> Snapshot::salt_at(std::uint64_t count) const {
  const std::vector<std::uint64_t> salts = salts_at(*this, count);
  return salts.empty() ? std::nullopt : std::optional(salts[0]);
}

Cursor Snapshot::cursor() const {
  const std::uint64_t end = durable_count();
  return {end, salt_at(end).value_or(0)};
}

bool Snapshot::knows(const Cursor& cursor) const {
  return cursor.count <= count() && salt_at(cursor.count).value_or(cursor.salt) == cursor.salt;
}

bool Snapshot::is_mixed() const {
  RangeSet filed;
  const auto differs = [&](RangeSet::Range span) {
    const std::uint64_t last_shared = (filed & RangeSet(span)).end();
    filed.add(span);
    const std::vector<std::uint64_t> salts = salts_at(*this, last_shared);
    return std::ranges::adjacent_find(salts, std::not_equal_to()) != salts.end();
  };
  return std::ranges::any_of(segments,
                             [&](const auto& each) {
                               return differs({each->name().first, each->name().end});
                             }) ||
         std::ranges::any_of(opens, [&](const Open& each) {
           return differs({each.file->first(), each.condition.end});
         });
}

std::vector<Arrival> Snapshot::arrivals_after(const Cursor& cursor) const {
  require_known(*this, cursor);
  return next_arrivals(cursor.count, durable_count(), kArrivalsAtOnce);
}

Places Snapshot::touched_since(const Cursor& cursor) const {
  require_known(*this, cursor);
  return touched_by({cursor.count, count()});
}

RangeSet Snapshot::retired() const {
  RangeSet counts;
  for (const auto& segment : segments) {
    if (segment->is_retired()) counts.add({segment->name().first, segment->name().end});
  }
  return counts;
}

Places Snapshot::touched_by(RangeSet::Range counts, bool with_repeats) const {
  Places places;
  const std::uint64_t end = counts.end;
  RangeSet unseen(counts);
  for (auto some = next_arrivals(counts.first, end, kArrivalsAtOnce);
       !some.empty() && some[0].cursor.count <= end;
       some = next_arrivals(some.back().cursor.count, end, kArrivalsAtOnce)) {
    for (const Arrival& arrival : some) {
      unseen.remove({arrival.cursor.count - 1, arrival.cursor.count});
      if (arrival.is_repeat() && !with_repeats) continue;
      RangeSet& touched = places[arrival.log()];
      if (const auto seq = arrival.place()) touched.add({*seq, *seq + 1});
    }
  }
  // Damage may have taken arrivals, and left their items.
  for (const auto& segment : segments) {
    if ((unseen & RangeSet(segment->name().first, segment->name().end)).empty() || !segment->health().damaged)
      continue;
    segment->each_run([&](const Run& run) {
      const auto first = Arrival{.key = run.first_key}.place();
      const auto last = Arrival{.key = run.last_key}.place();
      RangeSet& touched = places[log_in(run.first_key)];
      if (first && last && first <= last) touched.add({*first, *last + 1});
    });
  }
  return places;
}

RangeSet Snapshot::holes() const {
  RangeSet missing(0, count());
  for (const auto& segment : segments) missing.remove({segment->name().first, segment->name().end});
  for (const Open& open : opens) missing.remove({open.file->first(), open.condition.end});
  return missing;
}

std::vector<std::string> Snapshot::losses() const {
  std::vector<std::string> losses;
  for (const RangeSet gone = holes(); const auto& [first, end] : gone.ranges())
    losses.push_back(
        fmt::format("no file has the {} items from {:012x} to {:012x}", end - first, first, end));
  if (exists && std::ranges::none_of(opens, [&](const Open& each) { return each.condition.end == count(); }))
    losses.emplace_back("the file with its newest items is gone");
  for (const Open& open : opens) {
    if (open.condition.damaged)
      losses.push_back(fmt::format("its file {} is damaged", open.file->path().filename().string()));
  }
  for (const auto& segment : segments) {
    if (const Segment::Health health = segment->health(); health.damaged && health.harmed.empty())
      losses.push_back(fmt::format("its file {}{} is damaged", segment->name().text(), kDataEnding));
  }
  return losses;
}

std::string Snapshot::edition() const {
  std::uint64_t mendings = 0;
  std::uint64_t filed = 0;  // More than have arrived, if files overlap.
  std::string text;
  for (const auto& segment : segments) {
    mendings += segment->cover().mendings;
    filed += segment->name().end - segment->name().first;
    if (const Segment::Health health = segment->health(); health.damaged) {
      text += fmt::format("{} {} {} {};", segment->name().text(), segment->bytes(),
                          segment->marks()[0].changed_ns, fmt::join(health.harmed, ","));
    }
  }
  for (const Open& open : opens) filed += open.condition.end - open.file->first();
  text += fmt::format("{} {} {}", mendings, filed - count(), fmt::join(losses(), ""));
  return to_hex(sha256(bytes_of(text))).substr(0, 16);
}

std::vector<DeviceId> Snapshot::devices() const {
  RangeSet all;
  for (const auto& segment : segments) all = all | segment->devices();
  for (const Open& open : opens) {
    for (const DeviceId device : open.file->devices(open.condition.end)) all.add({device, Seq{device} + 1});
  }
  std::vector<DeviceId> devices;
  for (const auto& [first, end] : all.ranges()) {
    for (Seq device = first; device < end; ++device) devices.push_back(static_cast<DeviceId>(device));
  }
  return devices;
}

}  // namespace meshtime::archive
