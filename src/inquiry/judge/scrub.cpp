#include "inquiry/judge/scrub.h"

#include "common/base/wide.h"
#include "host/os/workers.h"
#include "inquiry/custody/seal.h"

namespace meshtime::inquiry {
namespace {

constexpr std::chrono::seconds kRound = std::chrono::days(30);
/// It takes only seconds.
constexpr std::uint64_t kLeastBytes = std::uint64_t{2} << 30U;

struct Part {
  std::string name;
  std::uint64_t bytes = 0;
  const archive::Segment* segment = nullptr;
  const SealHead* seal = nullptr;
  std::optional<std::int64_t> read_at;  ///< Absent if it is read now in any case.
  bool is_damaged_seal = false;
};

bool is_sound(const SealHead& seal) try {
  for (const std::filesystem::path& file : files_in(seal.folder)) archive::drop_from_cache(file);
  StoredRows items(seal.folder / kItemsFile);
  std::vector<Bytes> damaged;
  KeyRange rest{.to = {0xFF}, .limit = 64};
  for (auto rows = items.read(rest, damaged); !rows.empty(); rows = items.read(rest, damaged))
    rest.from = key_after(rows.back().key);
  return damaged.empty() && items.is_sound() && read_seal(seal).manifest;
} catch (const std::exception&) {
  return false;
}

}  // namespace

Scrubbed scrub(const Archive& archive, ScrubLog& log, std::optional<std::uint64_t> bytes,
               std::size_t threads) {
  const archive::SnapshotPtr shown = archive.snapshot();
  const std::vector<SealHead> seals = heads_of_seals(archive);
  std::vector<Part> parts;
  for (const auto& segment : shown->segments) {
    if (!segment->is_retired()) parts.push_back({segment->name().text(), segment->bytes(), segment.get()});
  }
  for (const SealHead& seal : seals)
    parts.push_back(
        {seal.folder.filename(), archive::FileMark::of(seal.folder / kItemsFile).size, nullptr, &seal});
  Wide total = 0;
  for (Part& part : parts) {
    total += part.bytes;
    if (log.read_at.contains(part.name) && (part.segment == nullptr || !part.segment->was_read()))
      part.read_at = log.read_at[part.name];
  }
  std::ranges::stable_sort(parts, {}, &Part::read_at);

  ScrubLog next{.last = std::chrono::system_clock::to_time_t(std::chrono::system_clock::now())};
  const Wide share = total * std::min(std::abs(next.last - log.last), kRound.count()) / kRound.count();
  std::size_t due = 0;
  for (Wide left = bytes.value_or(std::max(kLeastBytes, static_cast<std::uint64_t>(share)));
       due < parts.size() && (left > 0 || !parts[due].read_at); ++due)
    left -= parts[due].read_at ? parts[due].bytes : 0;
  run_jobs(threads, due, [&](std::size_t job) {
    Part& part = parts[job];
    if (part.segment != nullptr && !part.segment->was_read()) part.segment->reread();
    part.is_damaged_seal = part.seal != nullptr && !is_sound(*part.seal);
  });

  Scrubbed done;
  for (std::size_t each = 0; each < parts.size(); ++each) {
    const Part& part = parts[each];
    (each < due ? done.read_bytes : done.unread_bytes) += part.bytes;
    next.read_at[part.name] = each < due ? next.last : std::min(next.last - 1, part.read_at.value_or(0));
    if (each == due) done.unread_since = part.read_at;
    if (each < due ? part.is_damaged_seal : log.damaged_seals.contains(part.name))
      next.damaged_seals.insert(part.name);
  }
  done.has_seal_changed = next.damaged_seals != log.damaged_seals;
  log = std::move(next);
  return done;
}

}  // namespace meshtime::inquiry
