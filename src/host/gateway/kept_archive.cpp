#include "host/gateway/kept_archive.h"

#include <fcntl.h>
#include <spdlog/spdlog.h>
#include <sys/stat.h>

#include "common/base/memory_rows.h"
#include "common/base/text.h"
#include "device/record/archive_rows.h"
#include "device/record/record.h"
#include "host/os/files.h"
#include "host/os/folder.h"
#include "host/provision/folder.h"
#include "inquiry/intake.h"

namespace meshtime {
namespace {

namespace fs = std::filesystem;

constexpr const char* kMarkFile = "format";
constexpr const char* kProbeFile = ".probe";
constexpr std::size_t kProbeBytes = 256 << 10;
/// Other volumes wait for no longer than this behind one that is busy.
constexpr std::chrono::milliseconds kLockPatience(20);
/// A volume that is busy for longer than this counts as failing.
constexpr Nanos kLongestBusy = 10 * kSecond;
constexpr Nanos kScrubSlice = 100 * kMillisecond;
/// Reading the archive through takes no more than one part in this many of its time.
constexpr Nanos kScrubShare = 30;
constexpr Nanos kBetweenScrubs = 30 * kSecond;
/// A volume grows only while it is smaller than this many times the free space. So however many devices flood
/// the archive, there is room for those that have less in it.
constexpr std::uintmax_t kQuotaOverFree = 9;
constexpr std::size_t kTwinsAtOnce = 4096;

struct OverQuota : std::runtime_error {
  using std::runtime_error::runtime_error;
};

/// The soundly signed rows of some batches. A relay or another gateway may have changed the rest, which
/// would be no finding against their issuer.
class BatchRows final : public inquiry::Rows {
 public:
  BatchRows(const std::vector<ArchiveBatch>& batches, const RosterPtr& roster) {
    const Verifier verifier(roster);
    for (const ArchiveBatch& batch : batches) {
      MemoryRows all;
      apply_request(all, {.puts = batch.rows});
      const auto on_entry = [&](const Entry& entry) {
        if (!inquiry::is_signed(verifier, entry)) return;
        const std::vector<Blob> blobs = blobs_of(entry, roster->scheme());
        const Bytes packed = pack_entry(entry, blobs);
        const Bytes key = entry_key(entry.log, entry.seq);
        if (rows_.try_emplace(memory_key(key), packed).first->second != packed)
          put(fork_key(entry.log, entry.seq, entry_hash(encode_payload(entry), roster->scheme())), packed);
        for (const Blob& blob : blobs) put(blob_key(entry.log, entry.seq, blob.tag), *blob.bytes);
      };
      const auto on_receipt = [&](const Receipt& receipt) {
        if (receipt.log != batch.log || !verify_receipt(receipt, *roster)) return;
        put(archived_receipt_key(receipt), encode_receipt(receipt));
        receipts.push_back(receipt);
      };
      walk_log([&](const KeyRange& range) { return read_range(all, range); }, {batch.log, 0, kMaxSeq + 1},
               {.on_entry = on_entry, .on_receipt = on_receipt});
      for (const Row& row : read_range(all, keys_under(log_key(Table::checkpoints, batch.log), 1)))
        put(row.key, row.value);
    }
  }

  std::vector<Row> read(const KeyRange& range, std::vector<Bytes>& /*damaged*/) override {
    return read_range(rows_, range);
  }
  [[nodiscard]] bool empty() const { return rows_.empty(); }

  std::vector<Receipt> receipts;

 private:
  void put(const Bytes& key, const Bytes& value) { rows_[memory_key(key)] = value; }

  MemoryRows rows_;
};

LogVisitor counting(ArchiveTally& tally, RangeSet::Range reread = {}) {
  return {.on_entry =
              [&tally, reread](const Entry& entry) {
                tally.add_entry(entry.seq);
                if (reread.first <= entry.seq && entry.seq < reread.end)
                  tally.add_signature(entry.seq, entry.signature);
              },
          .on_receipt = [&](const Receipt& receipt) { tally.add_receipt(receipt); }};
}

std::string claim_on(const fs::path& archive) {
  const fs::path file = archive / inquiry::kGatewayFile;
  return fs::exists(file) && !fs::is_empty(file) ? std::string(as_text(map_file(file, 256).bytes)) : "";
}

const fs::path& prepared(const fs::path& path, const Roster& roster) {
  inquiry::Archive::create(path, roster);
  return path;
}

}  // namespace

KeptArchive::FileMark KeptArchive::FileMark::of(const fs::path& file) {
  struct stat found {};
  if (stat(file.c_str(), &found) != 0) return {};
  return {found.st_dev, found.st_ino, found.st_size, found.st_mtim.tv_sec * kSecond + found.st_mtim.tv_nsec};
}

bool KeptArchive::Failure::worth_waiting() const { return busy && host_now() - since < kLongestBusy; }

KeptArchive::KeptArchive(const fs::path& path, const RosterPtr& roster, std::optional<DeviceId> owner,
                         const inquiry::Provenance& source)
    : name_(source.name), archive_(prepared(path, *roster), roster) {
  archive_.set_patience(kLockPatience);
  archive_.save_own_files(roster);
  identity_ = FileMark::of(path / kMarkFile);
  if (owner) claim(*owner);
  archive_.add_sources({source});
  for (SetAside& old : volumes_set_aside(archive_)) to_take_back_.emplace(old.device, std::move(old));
  for (const DeviceId device : archive_.devices()) is_touched(device);
}

bool KeptArchive::is_touched(DeviceId device) {
  const FileMark mark = FileMark::of(archive_.volume_file(device));
  // A shared archive is every gateway's already.
  return std::exchange(marks_[device], mark) != mark && !claim_.empty();
}

/// Devices erase what two gateways have, so two must never speak for one archive.
void KeptArchive::claim(DeviceId self) {
  claim_ = fmt::format("{}\n", self);
  const auto alone = archive_.lock();
  const fs::path file = archive_.path() / inquiry::kGatewayFile;
  const std::string held = claim_on(archive_.path());
  if (held == claim_) return;
  const auto owner = parse_number<DeviceId>(held.substr(0, held.find('\n')));
  const auto entry = owner && owner != self ? archive_.roster()->entry(*owner) : std::nullopt;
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

void KeptArchive::require_room() const {
  publish_file(archive_.path() / kProbeFile, Bytes(kProbeBytes), Publish::replace);
  fs::remove(archive_.path() / kProbeFile);
}

void KeptArchive::require_quota(DeviceId device) const {
  const auto size = static_cast<std::uintmax_t>(FileMark::of(archive_.volume_file(device)).size);
  const std::optional<DiskRoom> room = room_in(archive_.path());
  if (!room || size / kQuotaOverFree <= room->bytes) return;
  throw OverQuota(fmt::format("they take {} kB, and the last {} kB of the archive's disk are kept for others",
                              size / 1000, room->bytes / 1000));
}

bool KeptArchive::attempt(DeviceId device, const std::function<void()>& work) {
  try {
    work();
    return true;
  } catch (const std::exception& error) {
    const bool busy = dynamic_cast<const inquiry::VolumeBusy*>(&error) != nullptr;
    Failure& failure = failures_.try_emplace(device, Failure{host_now()}).first->second;
    failure.busy = busy;
    failure.cause = error.what();
    if (busy) return false;
    failure.over_quota = dynamic_cast<const OverQuota*>(&error) != nullptr;
    // What was read in part says nothing of the rest.
    if (!failure.over_quota) volumes_.erase(device);
  }
  require_same();
  require_room();
  return false;
}

std::string KeptArchive::trouble() const {
  const auto is_lasting = [](const auto& each) { return !each.second.worth_waiting(); };
  const auto first = std::ranges::find_if(failures_, is_lasting);
  if (first == failures_.end()) return {};
  const auto others = std::ranges::count_if(failures_, is_lasting) - 1;
  return fmt::format("the records of device {}{} wait in the mine: {}", first->first,
                     others > 0 ? fmt::format(" and {} more", others) : "", first->second.cause);
}

std::size_t KeptArchive::logs_remembered() const {
  std::size_t count = 0;
  for (const auto& [device, volume] : volumes_) count += volume.logs.size();
  return count;
}

// A collector may add to the same archive.
bool KeptArchive::recount(DeviceId device, StoreReader::Check check) {
  inquiry::StoredRows rows = archive_.volume(device, check);
  Volume& volume = volumes_[device];
  bool only_grown = true;
  for (auto& [log, tally] : volume.logs) {
    const LogHolding had = std::exchange(tally, {}).holding(log);
    rows.walk(log, counting(tally));
    const LogHolding has = tally.holding(log);
    only_grown =
        only_grown && (had.held - has.held).empty() && (has.thin.worse_than(had.thin) & had.held).empty();
  }
  volume.mark = FileMark::of(archive_.volume_file(device));
  if (!only_grown) {
    spdlog::warn("the archive has lost some of the logs of device {}, so they will be checked", device);
    volume.logs.clear();
    changed_ = true;
  }
  return rows.breakage().empty();
}

KeptArchive::Volume& KeptArchive::current(DeviceId device) {
  const FileMark mark = FileMark::of(archive_.volume_file(device));
  if (Volume& volume = volumes_[device]; volume.logs.empty()) {
    volume.mark = mark;
  } else if (volume.mark != mark && !recount(device, StoreReader::Check::quick)) {
    scrub(device);
  }
  return volumes_[device];
}

void KeptArchive::scrub(DeviceId device) {
  if (const Descriptor file(open(archive_.volume_file(device).c_str(), O_RDONLY | O_CLOEXEC)); file)
    posix_fadvise(file.get(), 0, 0, POSIX_FADV_DONTNEED);
  if (recount(device, StoreReader::Check::whole)) return;
  volumes_.erase(device);
  changed_ = true;
  to_take_back_.emplace(device, mend_volume(archive_, device));
  take_back_for(device);
}

void KeptArchive::add_twins(DeviceId device) try {
  if (twinned_.contains(device)) return;
  require_quota(device);
  std::vector<Row> lone;
  {
    inquiry::StoredRows rows = archive_.volume(device);
    for (const LogSpan& span : rows.logs(device)) {
      if (lone.size() < kTwinsAtOnce)
        std::ranges::move(inquiry::blobs_without_twins(rows, span.log, kTwinsAtOnce),
                          std::back_inserter(lone));
    }
  }
  if (!lone.empty()) {
    inquiry::VolumeWriter writer = archive_.writer(device);
    for (const Row& blob : lone) writer.put_twin(blob);
    writer.commit();
  }
  if (lone.size() < kTwinsAtOnce) twinned_.insert(device);
} catch (const std::exception& error) {
  // The records are as safe as they were, and it is tried again at the next reading.
  spdlog::debug("device {}'s volume gets no twins yet: {}", device, error.what());
}

void KeptArchive::take_back_for(DeviceId device) {
  for (auto next = to_take_back_.find(device); next != to_take_back_.end();
       next = to_take_back_.find(device)) {
    volumes_.erase(device);
    take_back(archive_, next->second, name_);
    to_take_back_.erase(next);
  }
}

void KeptArchive::scrub_some() {
  const HostTime began = host_now();
  if (began < next_scrub_) return;
  if (to_scrub_.empty()) {
    archive_.save_own_files(nullptr);
    to_scrub_ = archive_.devices();
  }
  // However slow the disk, each turn reads at least one.
  for (bool has_time = true; has_time && !to_scrub_.empty(); to_scrub_.pop_back()) {
    if (attempt(to_scrub_.back(), [&] { scrub(to_scrub_.back()); })) add_twins(to_scrub_.back());
    has_time = host_now() - began < kScrubSlice;
  }
  const Nanos rest = (host_now() - began) * kScrubShare;
  next_scrub_ = began + (to_scrub_.empty() ? std::max(rest, kBetweenScrubs) : rest);
}

void KeptArchive::inspect() {
  std::set<DeviceId> devices;
  for (const auto& [device, volume] : volumes_) devices.insert(device);
  for (const auto& [device, failure] : failures_) devices.insert(device);
  for (const auto& [device, old] : to_take_back_) devices.insert(device);
  for (const DeviceId device : devices) {
    const auto failure = failures_.find(device);
    const auto look = [&] {
      take_back_for(device);
      current(device);
      if (failure == failures_.end()) return;
      failure->second.sample.empty() ? scrub(device) : void(take_or_mend(failure->second.sample));
      changed_ = changed_ || !failure->second.worth_waiting();
      failures_.erase(failure);
    };
    attempt(device, look);
  }
  scrub_some();
  for (const DeviceId device : archive_.devices()) {
    if (is_touched(device)) touched_.insert(device);
  }
}

bool KeptArchive::read_for(const std::vector<ArchiveBatch>& batches, Volume& volume) {
  std::unique_ptr<inquiry::StoredRows> rows;
  for (const ArchiveBatch& batch : batches) {
    const bool known = volume.logs.contains(batch.log);
    if (known && batch.recheck.first >= batch.recheck.end) continue;
    if (!rows)
      rows.reset(new auto(archive_.volume(batch.log.device)));  // NOLINT(modernize-make-unique): cannot move
    ArchiveTally& tally = volume.logs[batch.log];
    const RangeSet had = tally.forget(batch.recheck);
    const LogVisitor count = counting(tally, batch.recheck);
    known ? rows->walk(LogSpan{batch.log, batch.recheck.first, batch.recheck.end}, count)
          : rows->walk(batch.log, count);
    if (const RangeSet lost = had - tally.holding(batch.log).held; !lost.empty())
      spdlog::error("the archive has lost {} entries of device {}", lost.count(), batch.log.device);
  }
  return !rows || rows->breakage().empty();
}

void KeptArchive::add(const std::vector<ArchiveBatch>& batches, Volume& volume) {
  BatchRows rows(batches, archive_.roster());
  if (rows.empty()) return;
  require_quota(batches[0].log.device);
  for (const LogSpan& safe : inquiry::Intake(archive_).take(rows, name_)) {
    for (Seq seq = safe.first; seq < safe.end; ++seq) volume.logs[safe.log].add_entry(seq);
  }
  for (const Receipt& receipt : rows.receipts) volume.logs[receipt.log].add_receipt(receipt);
  volume.mark = FileMark::of(archive_.volume_file(batches[0].log.device));
}

std::vector<LogHolding> KeptArchive::take_or_mend(const std::vector<ArchiveBatch>& batches) {
  const DeviceId device = batches.at(0).log.device;
  const auto try_to_add = [&] {
    Volume& volume = current(device);
    if (!read_for(batches, volume))
      throw DatabaseError(fmt::format("device {}'s logs are damaged", device), true);
    add(batches, volume);
  };
  // What looks like damage may be a bad read, so the volume is read afresh before anything is done to it.
  const auto look_again = [&] {
    volumes_.erase(device);
    scrub(device);
    try_to_add();
  };
  try {
    try_to_add();
  } catch (const inquiry::VolumeBusy&) {
    throw;
  } catch (const inquiry::SourceLost&) {
    look_again();
  } catch (const DatabaseError& error) {
    if (!error.damage) throw;
    look_again();
  }
  return holdings_for(batches);
}

std::vector<LogHolding> KeptArchive::holdings_for(const std::vector<ArchiveBatch>& batches) {
  auto& logs = volumes_[batches.at(0).log.device].logs;
  std::vector<LogHolding> holdings;
  holdings.reserve(batches.size());
  for (const ArchiveBatch& batch : batches)
    holdings.push_back(logs[batch.log].holding(batch.log, batch.recheck));
  for (const ArchiveBatch& batch : batches) logs[batch.log].drop_signatures();
  return holdings;
}

LogId KeptArchive::log_after(const LogId& log) const {
  if (fs::exists(archive_.volume_file(log.device))) {
    for (const LogSpan& span : archive_.volume(log.device).logs(log.device)) {
      if (span.log > log) return span.log;
    }
  }
  for (DeviceId device = log.device + 1; device < archive_.roster()->size(); ++device) {
    if (fs::exists(archive_.volume_file(device))) return {device};
  }
  return log;
}

std::optional<LogHolding> KeptArchive::read_for_another(const ArchiveBatch& batch) {
  require_same();
  LogHolding answer{batch.log};
  const auto read = [&] {
    if (batch.next) {
      answer.log = log_after(batch.log);
      if (answer.log.device == batch.log.device && answer.log != batch.log)
        answer = take_or_mend({{.log = answer.log}}).at(0);
      return;
    }
    inquiry::StoredRows rows = archive_.volume(batch.log.device);
    answer = fetch_from(rows.view(), batch, archive_.roster()->scheme());
    if (const auto all = inquiry::checkpoints_of(rows, batch.log); !all.empty())
      answer.rows.push_back({log_key(Table::checkpoints, batch.log), encode_checkpoint(all.back())});
  };
  // A shared archive is every gateway's already.
  return claim_.empty() || attempt(batch.log.device, read) ? std::optional(answer) : std::nullopt;
}

void KeptArchive::follow(const RosterPtr& roster) {
  if (roster->version() > archive_.roster()->version()) archive_.keep_roster(roster);
  // A backup that is copied over the archive brings its own.
  if (const FileMark mark = FileMark::of(archive_.path() / kRosterFile); mark != roster_mark_) {
    archive_.save_own_files(nullptr);
    roster_mark_ = mark;
  }
}

std::optional<std::vector<LogHolding>> KeptArchive::take(const std::vector<ArchiveBatch>& batches,
                                                         const RosterPtr& roster) {
  require_same();
  follow(roster);
  const DeviceId device = batches.at(0).log.device;
  std::vector<LogHolding> holdings;
  if (is_touched(device)) touched_.insert(device);
  const bool taken = attempt(device, [&] { holdings = take_or_mend(batches); });
  // One that was busy is being written to by somebody else.
  if (taken) is_touched(device);
  // A statement that lacks the batch shows its sender, as no failure could, that it must go to another
  // gateway.
  if (!taken && failures_.at(device).over_quota && !failures_.at(device).busy)
    holdings = holdings_for(batches);
  for (const ArchiveBatch& batch : batches) {
    auto& logs = volumes_[device].logs;
    if (logs[batch.log].holding(batch.log).held.empty()) logs.erase(batch.log);
  }
  require_same();
  if (taken) return holdings;
  Failure& failure = failures_.at(device);
  for (const ArchiveBatch& batch : batches) {
    if (failure.sample.empty() || !batch.rows.empty()) failure.sample = {batch};
  }
  return failure.worth_waiting() ? std::nullopt : std::optional(holdings);
}

}  // namespace meshtime
