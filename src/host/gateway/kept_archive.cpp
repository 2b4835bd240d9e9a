#include "host/gateway/kept_archive.h"

#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include "archive/upkeep.h"
#include "common/base/memory_rows.h"
#include "common/base/text.h"
#include "host/os/files.h"
#include "host/os/folder.h"
#include "host/os/workers.h"
#include "host/provision/folder.h"
#include "inquiry/intake/readings.h"
#include "inquiry/intake/retirement.h"

namespace meshtime {
namespace {

namespace fs = std::filesystem;
using archive::FileMark;
using inquiry::claim_on;

constexpr const char* kMarkFile = "format";
constexpr std::chrono::seconds kLockPatience(2);
/// Reading the archive through takes no more than one part in this many of its time.
constexpr Nanos kScrubShare = 30;
constexpr Nanos kBetweenScrubs = 30 * kSecond;
/// A device's logs grow only while they are smaller than this many times the free space. So however many
/// devices flood the archive, there is room for those that have less in it.
constexpr std::uint64_t kQuotaOverFree = 9;
constexpr std::uint64_t kLeastCommitBytes = 4096;
constexpr std::size_t kBatchesForAThread = 32;

/// Adds the soundly signed rows of a batch. A relay or another gateway may have changed the rest, which would
/// be no finding against their issuer.
void add_signed(const ArchiveBatch& batch, const Verifier& verifier, const Roster& roster,
                archive::Items& items) {
  if (batch.rows.empty() || !roster.entry(batch.log.device)) return;
  MemoryRows all;
  apply_request(all, {.puts = batch.rows});
  const DiskView view = [&](const KeyRange& range) { return read_range(all, range); };
  const auto on_entry = [&](const Entry& entry) {
    if (inquiry::is_signed(verifier, entry)) inquiry::add_entry(items, entry, false);
  };
  const auto on_receipt = [&](const Receipt& receipt) {
    if (verify_receipt(receipt, roster)) items.push_back(archive::item_of(receipt));
  };
  walk_log(view, {batch.log, 0, kMaxSeq + 1}, {.on_entry = on_entry, .on_receipt = on_receipt});
  walk_checkpoints(view, [&](const Checkpoint& checkpoint) {
    if (checkpoint.log == batch.log && verify_checkpoint(checkpoint, roster))
      items.push_back(archive::item_of(checkpoint));
  });
}

/// A merge of rosters may have given it another number. Version 0.5 wrote no key.
std::optional<DeviceId> claimant_in(const std::string& claim, DeviceId self, const Roster& roster) {
  const std::vector<std::string> lines = inquiry::split_text(claim + '\n', '\n');
  const auto number = parse_number<DeviceId>(lines[0]);
  if (!number || !roster.entry(*number)) return std::nullopt;
  for (const KeyTerm& term : roster.keys(*number)) {
    if (lines[1].empty() ? term.heir == self : lines[1] == to_hex(term.key))
      return term.heir.value_or(*number);
  }
  const Bytes key = from_hex(lines[1]).value_or(Bytes());
  return key.size() == sizeof(PublicKey)
             ? roster.holder(Reader(key).array<sizeof(PublicKey)>()).value_or(*number)
             : number;
}

archive::Store::Options options_for(std::optional<DeviceId> owner) {
  archive::Store::Options options{archive::OnDamage::refuse, kLockPatience};
  // A hundred emulated gateways may wait for one lock, and each try wakes a thread.
  if (!owner) options.between_tries_to_lock = std::chrono::milliseconds(40);
  return options;
}

const fs::path& prepared(const fs::path& path, const Roster& roster) {
  inquiry::Archive::create(path, roster);
  return path;
}

/// Mends whatever `work` finds damaged, and tries it again.
template <class Work>
auto despite_damage(inquiry::Archive& archive, const KeptArchive::Step& step, const Work& work) {
  for (std::size_t mendable = archive.snapshot()->segments.size() + 1;; --mendable) {
    try {
      return work();
    } catch (const archive::Damaged& damage) {
      spdlog::error("{}, and will be mended", damage.what());
      if (mendable == 0) throw;
      archive.upkeep(step).mend();
    }
  }
}

}  // namespace

KeptArchive::KeptArchive(const fs::path& path, const RosterPtr& roster, std::optional<DeviceId> owner,
                         const inquiry::Provenance& source, Step step)
    : archive_(prepared(path, *roster), roster, options_for(owner)), step_(std::move(step)) {
  archive_.save_own_files(roster);
  if (owner) claim(*owner, *roster);
  archive_.prepare_to_add(step_);
  if (owner) claim(*owner, *roster);  // An upgrade has changed its mark.
  identity_ = FileMark::of(path / kMarkFile);
  std::vector<inquiry::Provenance> lines;
  if (owner) lines = inquiry::lines_of_donors(archive_, *owner);
  lines.push_back(source);
  archive_.add_sources(lines);
  despite_damage(archive_, step_, [&] {
    archive_.add({});
    holdings_.follow(archive_.snapshot());
  });
}

/// Devices erase what two gateways have, so two must never speak for one archive.
void KeptArchive::claim(DeviceId self, const Roster& roster) {
  const std::vector<KeyTerm> keys = roster.keys(self);
  claim_ = fmt::format("{}\n{}\n{}\n", self, keys.empty() ? "" : to_hex(keys.front().key),
                       inquiry::mark_of_original(archive_.path()));
  const auto alone = archive_.lock();
  const fs::path file = archive_.path() / inquiry::kGatewayFile;
  const std::string held = claim_on(archive_.path());
  if (held == claim_) return;
  const auto owner = claimant_in(held, self, roster);
  const auto entry = owner && owner != self ? roster.entry(*owner) : std::nullopt;
  if (entry && entry->gateway && !entry->revoked) {
    throw std::runtime_error(
        fmt::format("{} is the archive of gateway {}, and each gateway needs its own. If it is a separate "
                    "copy, or that gateway has done with it, delete {}",
                    archive_.path().string(), *owner, file.string()));
  }
  publish_file(file, bytes_of(claim_), Publish::replace);
}

void KeptArchive::require_same() const {
  if (FileMark::of(archive_.path() / kMarkFile) != identity_)
    throw std::runtime_error(archive_.path().string() + " has been moved, replaced or unmounted");
  if (!claim_.empty() && claim_on(archive_.path()) != claim_)
    throw std::runtime_error(archive_.path().string() + " no longer names this gateway");
}

void KeptArchive::follow(const RosterPtr& roster) {
  if (roster->version() > archive_.roster()->version()) archive_.keep_roster(roster);
  // A backup that is copied over the archive brings its own.
  if (const FileMark mark = FileMark::of(archive_.path() / kRosterFile); mark != roster_mark_) {
    archive_.save_own_files(nullptr);
    roster_mark_ = mark;
  }
}

bool KeptArchive::has_room(DeviceId device, std::uint64_t free_bytes) {
  const std::uint64_t bytes = archive_.volume(device).bytes();
  if (bytes / kQuotaOverFree <= free_bytes) {
    changed_ = over_quota_.erase(device) > 0 || changed_;
    return true;
  }
  over_quota_.emplace(
      device, fmt::format("they take {} kB, and the last {} kB of the archive's disk are kept for others",
                          bytes / 1000, free_bytes / 1000));
  return false;
}

std::string KeptArchive::trouble() const {
  if (over_quota_.empty()) return {};
  const auto& [device, cause] = *over_quota_.begin();
  return fmt::format("the records of device {}{} wait in the mine: {}", device,
                     over_quota_.size() > 1 ? fmt::format(" and {} more", over_quota_.size() - 1) : "",
                     cause);
}

LogHolding KeptArchive::read_for_another(const ArchiveBatch& batch) {
  // A shared archive is every gateway's already.
  if (claim_.empty()) return {batch.log};
  archive::Volume volume = archive_.volume(batch.log.device);
  if (!batch.next) {
    LogHolding answer = fetch_from(volume.view(), batch, archive_.roster()->scheme());
    KeyRange last = keys_under(log_key(Table::checkpoints, batch.log), 1);
    last.descending = true;
    for (archive::Item& checkpoint : volume.items(last))
      answer.rows.push_back({last.from, std::move(checkpoint.value)});
    return answer;
  }
  for (const LogSpan& span : volume.logs()) {
    if (span.log > batch.log) return holdings_.holding(span.log);
  }
  const std::vector<DeviceId> devices = archive_.devices();
  const auto next = std::ranges::upper_bound(devices, batch.log.device);
  return {next == devices.end() ? batch.log : LogId{*next}};
}

bool KeptArchive::is_confirmed(const LogId& log, RangeSet retired,
                               const std::set<std::string>& confirmed) const {
  for (const archive::SnapshotPtr now = archive_.snapshot(); const auto& segment : now->segments) {
    if (!segment->is_retired()) continue;
    for (const auto listed = segment->as_listed(log.device); const archive::Run& run : *listed) {
      if (archive::log_in(run.first_key) == log && !(retired & run.held).empty() &&
          confirmed.contains(segment->name().text()))
        retired = retired - run.held;
    }
  }
  return retired.empty();
}

std::vector<LogHolding> KeptArchive::add(const archive::Items& items,
                                         const std::vector<ArchiveBatch>& batches) {
  archive::Upkeep upkeep = archive_.upkeep(step_);
  archive::Places reread;
  for (const ArchiveBatch& batch : batches) {
    if (batch.recheck.first < batch.recheck.end) reread[batch.log].add(batch.recheck);
  }
  if (!reread.empty()) upkeep.from_disk(reread);
  const std::uint64_t before = archive_.snapshot()->count();
  const std::uint64_t added = archive_.add(items).size();
  if (archive::Upkeep::needs_mending(*archive_.snapshot())) {
    upkeep.mend();
    archive_.add({});
  }
  const auto touched = holdings_.follow(archive_.snapshot());
  if (!touched) spdlog::warn("the archive may have lost something, so its logs will be checked");
  changed_ = changed_ || !touched;
  if (touched && !claim_.empty() && archive_.snapshot()->count() != before + added) {
    for (const auto& [log, places] : *touched) touched_.insert(log.device);
  }
  std::vector<LogHolding> answers;
  const std::set<std::string> confirmed = inquiry::standing_word(archive_.path(), inquiry::Word::confirmed);
  answers.reserve(batches.size());
  for (const ArchiveBatch& batch : batches) {
    answers.push_back(batch.is_for_another() ? read_for_another(batch)
                                             : holdings_.holding(batch.log, batch.recheck));
    const RangeSet asked = answers.back().retired & RangeSet(batch.recheck);
    answers.back().retired_confirmed = !asked.empty() && is_confirmed(batch.log, asked, confirmed);
    step_();
  }
  return answers;
}

std::vector<LogHolding> KeptArchive::take(const std::vector<ArchiveBatch>& batches, const RosterPtr& roster) {
  require_same();
  follow(roster);
  const std::uint64_t free_bytes = room_in(archive_.path()).value_or(DiskRoom{~std::uint64_t{0}}).bytes;
  if (free_bytes < kLeastCommitBytes) throw std::runtime_error("its disk is full");
  for (const auto& [device, cause] : std::map(over_quota_)) has_room(device, free_bytes);
  std::uint64_t all_bytes = 0;
  const archive::SnapshotPtr now = archive_.snapshot();
  for (const auto& segment : now->segments) all_bytes += segment->bytes();
  for (const auto& open : now->opens) all_bytes += open.condition.bytes;
  std::vector<const ArchiveBatch*> admitted;
  for (const ArchiveBatch& batch : batches) {
    if (batch.rows.empty()) continue;
    if (all_bytes / kQuotaOverFree > free_bytes) has_room(batch.log.device, free_bytes);
    admitted.push_back(&batch);
    step_();
  }
  std::vector<archive::Items> shares(admitted.size());
  // One core is left for keeping the time.
  const std::size_t threads = std::min(admitted.size() / kBatchesForAThread, usable_cores() - 1);
  run_jobs(threads, admitted.size(), [&](std::size_t job) {
    add_signed(*admitted[job], Verifier(archive_.roster()), *archive_.roster(), shares[job]);
    step_();
  });
  archive::Items items;
  for (std::size_t each = 0; each < shares.size(); ++each) {
    // An answer that lacks the batch shows its sender, as no failure could, that it must go to another
    // gateway.
    if (over_quota_.contains(admitted[each]->log.device)) alarms_.sift(shares[each], host_now());
    std::ranges::move(shares[each], std::back_inserter(items));
  }
  return despite_damage(archive_, step_, [&] {
    drop_spare_receipts(items, archive_.store().snapshot());
    std::vector<LogHolding> answers = add(items, batches);
    require_same();
    if (!claim_.empty()) heads_.keep(archive_, items);
    return answers;
  });
}

void KeptArchive::keep_up(const Step& step, const std::optional<inquiry::Retention>& keep) {
  require_same();
  inquiry::set_retention(archive_, keep);
  archive_.tidy(step);
  scrub(step);
}

void KeptArchive::scrub(const Step& step) {
  const HostTime began = host_now();
  if (began < next_scrub_) return;
  const archive::Segments segments = archive_.store().snapshot()->segments;
  const auto next =
      std::ranges::find_if(segments, [&](const auto& each) { return each->name().end > scrubbed_; });
  scrubbed_ = next == segments.end() ? 0 : (*next)->name().end;
  if (next != segments.end()) {
    archive_.upkeep(step).scrub(**next);
  } else if (!archive_.store().reread_open()) {
    archive_.tidy(step);
  }
  next_scrub_ = began + std::max((host_now() - began) * kScrubShare, scrubbed_ == 0 ? kBetweenScrubs : 0);
}

}  // namespace meshtime
