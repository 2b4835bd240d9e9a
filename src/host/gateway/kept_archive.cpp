#include "host/gateway/kept_archive.h"

#include <spdlog/spdlog.h>
#include <sys/stat.h>

#include "common/base/memory_rows.h"
#include "host/os/files.h"
#include "inquiry/intake.h"

namespace meshtime {
namespace {

namespace fs = std::filesystem;

constexpr const char* kMarkFile = "format";
constexpr const char* kDamagedFolder = "damaged";

/// The soundly signed rows of some batches. A relay or another gateway may have changed the rest, which
/// would be no finding against their issuer.
class BatchRows final : public inquiry::Rows {
 public:
  BatchRows(const std::vector<ArchiveBatch>& batches, const RosterPtr& roster) {
    const Verifier verifier(roster);
    for (const ArchiveBatch& batch : batches) {
      MemoryRows all;
      apply_request(all, {.puts = batch.rows});
      const auto keep = [&](const Bytes& key) {
        if (const auto row = all.find(memory_key(key)); row != all.end()) rows_[row->first] = row->second;
      };
      const auto on_entry = [&](const Entry& entry) {
        if (!inquiry::is_signed(verifier, entry)) return;
        keep(entry_key(entry.log, entry.seq));
        keep(blob_key(entry.log, entry.seq, tag_of(pack_terms(entry.terms), roster->scheme())));
        for (const SharedBytes& part : entry.parts)
          keep(blob_key(entry.log, entry.seq, tag_of(*part, roster->scheme())));
      };
      const auto on_receipt = [&](const Receipt& receipt) {
        if (receipt.log != batch.log || !verify_receipt(receipt, *roster)) return;
        keep(receipt_key(receipt));
        receipts.push_back(receipt);
      };
      walk_log([&](const KeyRange& range) { return read_range(all, range); }, {batch.log, 0, kMaxSeq + 1},
               {.on_entry = on_entry, .on_receipt = on_receipt});
      keep(log_key(Table::checkpoints, batch.log));
    }
  }

  std::vector<Row> read(const KeyRange& range, std::vector<Bytes>& /*damaged*/) override {
    return read_range(rows_, range);
  }
  [[nodiscard]] bool empty() const { return rows_.empty(); }

  std::vector<Receipt> receipts;

 private:
  MemoryRows rows_;
};

LogVisitor counting(ArchiveTally& tally) {
  return {.on_entry = [&](const Entry& entry) { tally.add_entry(entry.seq); },
          .on_receipt = [&](const Receipt& receipt) { tally.add_receipt(receipt.seq, receipt.holder); }};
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

KeptArchive::KeptArchive(const fs::path& path, const RosterPtr& roster, std::string name)
    : name_(std::move(name)), archive_(prepared(path, *roster)), identity_(FileMark::of(path / kMarkFile)) {
  archive_.keep_roster(roster);
  archive_.add_sources({inquiry::taken_now("gateway", name_)});
}

void KeptArchive::require_same() const {
  if (FileMark::of(archive_.path() / kMarkFile) != identity_)
    throw std::runtime_error(archive_.path().string() + " has been moved, replaced or unmounted");
}

// A collector or another gateway may write to the same archive.
bool KeptArchive::has_only_grown(DeviceId device, Volume& volume) const {
  try {
    inquiry::StoredRows rows = archive_.volume(device);
    for (auto& [log, tally] : volume.logs) {
      const LogHolding had = std::exchange(tally, {}).holding(log);
      rows.walk(log, counting(tally));
      const LogHolding has = tally.holding(log);
      if (!(had.held - has.held).empty() || !((has.thin & had.held) - had.thin).empty()) return false;
    }
    return rows.breakage().empty();
  } catch (const std::exception&) {
    return false;
  }
}

KeptArchive::Volume& KeptArchive::current(DeviceId device) {
  Volume& volume = volumes_[device];
  const FileMark mark = FileMark::of(archive_.volume_file(device));
  if (std::exchange(volume.mark, mark) != mark && !volume.logs.empty() && !has_only_grown(device, volume)) {
    spdlog::warn("the archive's logs of device {} have been changed from outside, and will be checked",
                 device);
    volume.logs.clear();
    changed_ = true;
  }
  return volume;
}

void KeptArchive::inspect() {
  for (const auto& [device, volume] : volumes_) current(device);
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
    const LogVisitor count = counting(tally);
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
  for (const LogSpan& safe : inquiry::Intake(archive_).take(rows, name_)) {
    for (Seq seq = safe.first; seq < safe.end; ++seq) volume.logs[safe.log].add_entry(seq);
  }
  for (const Receipt& receipt : rows.receipts)
    volume.logs[receipt.log].add_receipt(receipt.seq, receipt.holder);
  volume.mark = FileMark::of(archive_.volume_file(batches[0].log.device));
}

void KeptArchive::set_aside(DeviceId device) {
  const fs::path file = archive_.volume_file(device);
  make_folder(archive_.path() / kDamagedFolder);
  fs::path aside;
  for (int count = 1; aside.empty() || fs::exists(aside); ++count)
    aside = archive_.path() / kDamagedFolder / fmt::format("{}-{}", device, count);
  spdlog::error(
      "the archive's logs of device {} are damaged. They are kept as {}, and filled again from the mine",
      device, aside.string());
  fs::rename(file.parent_path(), aside);
  volumes_.erase(device);
  changed_ = true;
  inquiry::StoredRows rest(aside / file.filename(), {}, StoreReader::Check::whole);
  inquiry::Intake(archive_).merge(rest, device, name_);
}

std::vector<LogHolding> KeptArchive::take(const std::vector<ArchiveBatch>& batches, const RosterPtr& roster) {
  require_same();
  if (roster->version() > archive_.roster()->version()) archive_.keep_roster(roster);
  const DeviceId device = batches.at(0).log.device;
  for (const bool mended : {false, true}) {
    try {
      if (Volume& volume = current(device); read_for(batches, volume)) {
        add(batches, volume);
        require_same();
        std::vector<LogHolding> holdings;
        holdings.reserve(batches.size());
        for (const ArchiveBatch& batch : batches)
          holdings.push_back(volume.logs[batch.log].holding(batch.log));
        return holdings;
      }
    } catch (const inquiry::SourceLost& busy) {
      spdlog::warn("the archive: {}", busy.what());
      if (archive_.volume(device, StoreReader::Check::whole).breakage().empty()) return {};
    } catch (const DatabaseError& error) {
      if (!error.damage) throw;
    }
    if (!mended) set_aside(device);
  }
  throw std::runtime_error(
      fmt::format("the logs of device {} are damaged as soon as they are written", device));
}

}  // namespace meshtime
