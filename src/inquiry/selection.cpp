#include "inquiry/selection.h"

#include <fmt/core.h>

#include <mutex>

#include "common/base/error.h"
#include "host/os/entropy.h"
#include "host/os/files.h"
#include "host/os/workers.h"
#include "inquiry/reconcile.h"

namespace meshtime::inquiry {
namespace {

/// The trails that a trace may want lie this close to a stamp.
constexpr Nanos kTrailMargin = 3 * kTrailGap;

bool chosen(const Selection& selection, DeviceId device) {
  return selection.devices.empty() ||
         std::count(selection.devices.begin(), selection.devices.end(), device) > 0;
}

/// Visits one device's selected stamps, unverified. Returns how many had no time to select them by.
std::size_t each_selected(const Archive& archive, DeviceId device, const Selection& selection,
                          std::vector<std::string>& problems,
                          const std::function<void(const Entry&, Event)>& visit) {
  if (!chosen(selection, device)) return 0;
  const NoteBook notes(archive.notes(device), archive.roster(), problems);
  std::size_t timeless = 0;
  const auto take = [&](const Entry& entry) {
    for (std::size_t index = 0; index < entry.stamps.size(); ++index) {
      Event event{{entry.log, entry.seq, index}, entry.stamps[index].digest, timing_of(entry, index)};
      event.reconciled = !notes.apply(event.timing).empty();
      const auto when = rough_interval(event.timing.answer);
      if (selection.during && !when) ++timeless;
      if (!selection.during || (when && when->overlaps(*selection.during))) visit(entry, std::move(event));
    }
  };
  StoredRows volume = archive.volume(device);
  for (const LogSpan& span : volume.logs(device)) {
    if (span.log.stream == Stream::stamps) volume.walk(span.log, {.on_entry = take});
  }
  return timeless;
}

/// Copies entries, and tells a fork from the first entry in its place.
class Copier {
 public:
  explicit Copier(VolumeWriter& excerpt) : excerpt_(excerpt) {}

  void copy(const Entry& entry) {
    const std::pair place{entry.log, entry.seq};
    excerpt_.put(entry, std::exchange(last_, place) == place);
    records += entry.stamps.size();
  }

  std::uint64_t records = 0;

 private:
  VolumeWriter& excerpt_;
  std::optional<std::pair<LogId, Seq>> last_;
};

bool wanted_from_journal(const Entry& entry, const Selection& selection) {
  const auto trail = trail_in(entry);
  if (!trail || !selection.during) return true;
  const auto when = rough_interval(trail->answer);
  return when &&
         when->overlaps({selection.during->earliest - kTrailMargin, selection.during->latest + kTrailMargin});
}

std::uint64_t copy_device(const Archive& archive, DeviceId device, const Selection& selection,
                          VolumeWriter& excerpt) {
  std::map<LogId, LogSpan> spans;
  std::vector<std::string> problems;
  each_selected(archive, device, selection, problems, [&](const Entry& entry, const Event& /*event*/) {
    spans.try_emplace(entry.log, LogSpan{entry.log, entry.seq}).first->second.end = entry.seq + 1;
  });
  Copier copier(excerpt);
  StoredRows volume = archive.volume(device);
  for (const auto& [log, span] : spans) {
    volume.walk(span, {.on_entry = [&](const Entry& entry) { copier.copy(entry); },
                       .on_receipt = [&](const Receipt& receipt) { excerpt.put(receipt); }});
    for (const Checkpoint& checkpoint : checkpoints_of(volume, log)) excerpt.put(checkpoint);
  }
  if (!spans.empty()) {
    for (const Bytes& note : archive.notes(device)) excerpt.put(excerpt_note(device, note));
  }
  for (const LogSpan& span : volume.logs(device)) {
    if (span.log.stream != Stream::journal) continue;
    volume.walk(span.log, {.on_entry = [&](const Entry& entry) {
                  if (wanted_from_journal(entry, selection)) copier.copy(entry);
                }});
  }
  return copier.records;
}

}  // namespace

std::optional<Interval<MeshTime>> extent_of(const Archive& archive) {
  std::optional<Interval<MeshTime>> extent;
  for (const DeviceId device : archive.devices()) {
    StoredRows volume = archive.volume(device);
    const auto take = [&](const Entry& entry) {
      if (const auto span = stated_span(entry)) extent = span->hull(extent.value_or(*span));
    };
    for (const LogSpan& span : volume.logs(device)) {
      for (const Seq first : {span.first, span.end - std::min(span.end, kBlockPlaces)})
        volume.walk({span.log, first, first + kBlockPlaces}, {.on_entry = take});
    }
  }
  return extent;
}

Events select_events(const Archive& archive, const Selection& selection, std::size_t most,
                     std::size_t threads) {
  const std::vector<DeviceId> devices = archive.devices();
  Events events;
  std::mutex mutex;
  run_jobs(threads, devices.size(), [&](std::size_t job) {
    Verifier verifier(archive.roster());
    std::vector<std::string> problems;
    const auto take = [&](const Entry& entry, Event event) {
      try {
        (void)verifier.check_signature(entry);
        verifier.check_stamp(entry, event.id.index);
      } catch (const NotProven& failure) {
        return problems.push_back(fmt::format("{} is left out: {}", to_string(event.id), failure.what()));
      }
      event.device_name = archive.roster()->entry(entry.log.device).value_or(RosterEntry{}).name;
      const std::lock_guard lock(mutex);
      if (events.verified.size() == most)
        throw BadInput(
            fmt::format("that is more than {} events: choose fewer with --from, --to or --devices", most));
      events.verified.push_back(std::move(event));
    };
    const std::size_t timeless = each_selected(archive, devices[job], selection, problems, take);
    const std::lock_guard lock(mutex);
    events.timeless += timeless;
    events.problems.insert(events.problems.end(), problems.begin(), problems.end());
  });
  std::sort(events.problems.begin(), events.problems.end());
  return events;
}

std::uint64_t write_excerpt(const Archive& archive, const Selection& selection,
                            const std::filesystem::path& file) {
  const std::filesystem::path draft = file.string() + "." + to_hex(random_word());
  const auto remove_draft = [&] {
    std::filesystem::remove(draft);
    std::filesystem::remove(log_of(draft));
  };
  std::uint64_t records = 0;
  try {
    {
      VolumeWriter excerpt(draft, archive.roster()->scheme());
      excerpt.put(excerpt_header(*archive.roster()));
      for (const DeviceId device : archive.devices())
        records += copy_device(archive, device, selection, excerpt);
      excerpt.commit();
    }
    if (records == 0) throw NotProven("the archive holds no record in that span");
    rename_durably(draft, file);
  } catch (...) {
    remove_draft();
    throw;
  }
  remove_draft();
  return records;
}

}  // namespace meshtime::inquiry
