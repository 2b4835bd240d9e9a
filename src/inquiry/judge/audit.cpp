#include "inquiry/judge/audit.h"

#include <fmt/format.h>

#include "common/base/error.h"
#include "host/os/workers.h"
#include "inquiry/notes/note_book.h"
#include "verify/standing.h"

namespace meshtime::inquiry {
namespace {

constexpr const char* kTables =
    "CREATE TABLE checked(log, first, result, PRIMARY KEY(log, first)) WITHOUT ROWID";
constexpr Seq kPlacesInJob = 32 * kBlockPlaces;

struct Checked {
  std::uint32_t entries = 0;
  std::uint32_t records = 0;
  std::uint32_t receipts = 0;
  std::vector<Finding> findings;

  auto kept() { return std::tie(entries, records, receipts, findings); }
};

/// Checks the signatures and bounds in one block.
class BlockCheck {
 public:
  BlockCheck(const Archive& archive, const CoverBook& covers, Checked& found)
      : covers_(covers),
        roster_(*archive.roster()),
        verifier_(archive.roster()),
        counts_(found),
        report_([&found](Finding finding) { found.findings.push_back(std::move(finding)); }),
        keys_(report_) {}

  void run(Rows& volume, const LogSpan& block) {
    volume.walk(block, {.on_entry = [&](const Entry& entry) { take(entry); },
                        .on_receipt = [&](const Receipt& receipt) { take(receipt); }});
    keys_.flush();
  }

 private:
  void take(const Entry& entry) {
    Finding finding{entry.log, entry.seq, entry.seq};
    try {
      const SignatureCheck checked = covers_.check_entry(verifier_, entry);
      const bool doubt = checked.disowned && !entry.stamps.empty();
      if (checked.disowned || !checked.caution.empty()) {
        keys_.add({entry.log, entry.seq, entry.seq, std::nullopt,
                   doubt ? FindingKind::disowned : FindingKind::key,
                   checked.disowned ? describe_disowned(entry.log.device) : checked.caution});
      }
    } catch (const NotProven& failure) {
      finding.detail = failure.what();
      return report_(finding);
    }
    ++counts_.entries;
    std::uint32_t sound = 0;
    for (std::size_t index = 0; index < entry.stamps.size(); ++index) {
      try {
        verifier_.check_stamp(entry, index);
        ++sound;
      } catch (const NotProven& failure) {
        report_({entry.log, entry.seq, entry.seq, index, FindingKind::damaged, failure.what()});
      }
    }
    counts_.records += sound;
  }

  void take(const Receipt& receipt) {
    if (verify_receipt(receipt, roster_)) {
      ++counts_.receipts;
      return;
    }
    // Collecting lets no such receipt in, so the archive has been tampered with.
    report_({receipt.log, receipt.seq, receipt.seq, std::nullopt, FindingKind::damaged,
             fmt::format("a receipt for it is not signed by device {}", receipt.holder)});
  }

  const CoverBook& covers_;
  const Roster& roster_;
  Verifier verifier_;
  Checked& counts_;
  Report report_;
  Runs keys_;
};

std::vector<LogSpan> plan(const Archive& archive, std::size_t threads) {
  const std::vector<DeviceId> devices = archive.devices();
  std::vector<std::vector<LogSpan>> logs(devices.size());
  run_jobs(threads, devices.size(),
           [&](std::size_t job) { logs[job] = archive.volume(devices[job]).logs(devices[job]); });
  std::vector<LogSpan> jobs;
  for (const std::vector<LogSpan>& spans : logs) {
    for (const LogSpan& span : spans) {
      const Seq length = (span.end - span.first) / (4 * threads * kPlacesInJob) * kPlacesInJob + kPlacesInJob;
      for (Seq first = span.first - span.first % kBlockPlaces; first < span.end; first += length)
        jobs.push_back({span.log, first, std::min(first + length, kMaxSeq + 1)});
    }
  }
  return jobs;
}

/// Checks each block of an archive once, however many audits it takes.
class ProofCheck {
 public:
  ProofCheck(const Archive& archive, const AuditOptions& options)
      : archive_(archive), covers_(archive), memo_(MemoFile::of(archive, ".audit", kTables)) {
    if (!memo_) return;
    memo_->lock(MemoFile::Lock::exclusive, options.threads);
    ScrubLog scrub_log;
    memo_->recall("scrubbed", scrub_log);
    scrubbed_ =
        scrub(archive, scrub_log, options.afresh ? UINT64_MAX : options.reread_bytes, options.threads);
    if (options.afresh) archive.check_files(options.threads);
    if (memo_->is_overtaken()) memo_->lock(MemoFile::Lock::exclusive, options.threads);
    forget(memo_->begin_update(options.afresh));
    memo_->remember("scrubbed", scrub_log);
    memo_->commit_now_and_then();
  }

  [[nodiscard]] const Scrubbed& scrubbed() const { return scrubbed_; }

  void run(const LogSpan& span, const std::function<void(Checked&)>& take) {
    RangeSet done;
    const MemoFile::Values where{key_of(span.log), sql_number(span.first), sql_number(span.end)};
    for (const MemoFile::Values& row :
         memo_ ? memo_->run("SELECT first, result FROM checked WHERE log = ? AND first >= ? AND first < ?",
                            where)
               : std::vector<MemoFile::Values>()) {
      Checked found;
      from_kept(std::get<Bytes>(row[1]), found);
      take(found);
      done.add({number_of(row[0]), number_of(row[0]) + kBlockPlaces});
    }
    Volume volume = archive_.volume(span.log.device);
    const auto check = [&](const LogSpan& block) {
      Checked found;
      BlockCheck(archive_, covers_, found).run(volume, block);
      // What fails may pass under a later roster.
      if (memo_ && std::ranges::count(found.findings, FindingKind::damaged, &Finding::kind) == 0)
        remember(block, found);
      take(found);
    };
    for (const RangeSet rest = RangeSet(span.first, span.end) - done;
         const auto& [first, end] : rest.ranges())
      volume.blocks(LogSpan{span.log, first, end}, check);
  }

  void finish() {
    if (memo_) memo_->commit();
  }

 private:
  static Bytes key_of(const LogId& log) { return log_key(Table::entries, log); }

  void forget(const Changes& changes) {
    archive::Places retired;
    for (const auto& segment : changes.is_all_new ? archive::Segments() : changes.retired)
      segment->add_entries_to(retired);
    for (const archive::Places* some : {&changes.arrived, &changes.attached, &std::as_const(retired)}) {
      for (const auto& [log, places] : *some) {
        for (const RangeSet blocks = whole_blocks(places); const auto& [first, end] : blocks.ranges())
          memo_->run("DELETE FROM checked WHERE log = ? AND first >= ? AND first < ?",
                     {key_of(log), sql_number(first), sql_number(end)});
      }
    }
    for (const DeviceId device : changes.rekeyed)
      memo_->run("DELETE FROM checked WHERE log >= ? AND log < ?", {key_of({device}), key_of({device + 1})});
  }

  void remember(const LogSpan& block, const Checked& found) {
    memo_->run("INSERT INTO checked VALUES(?, ?, ?)",
               {key_of(block.log), sql_number(block.first), to_kept(found)});
    memo_->commit_now_and_then();
  }

  const Archive& archive_;
  CoverBook covers_;
  std::unique_ptr<MemoFile> memo_;
  Scrubbed scrubbed_;
};

void check_devices(const Archive& archive, const AuditOptions& options, AuditCounts& counts,
                   const Report& report) {
  const Judge judge(archive, options.threads, options.allowed_delay, options.afresh);
  std::ranges::for_each(judge.general_findings(), report);
  const std::vector<DeviceId> devices = judge.devices();
  run_jobs(options.threads, devices.size(), [&](std::size_t job) {
    const Dossier dossier = judge.dossier(devices[job]);
    std::ranges::for_each(dossier.findings(), report);
    const NoteBook book(judge, devices[job], dossier);
    counts.notes += book.notes().size();
    for (const std::string& problem : book.problems()) report({.log = {devices[job]}, .detail = problem});
  });
}

}  // namespace

Scrubbed audit(const Archive& archive, const AuditOptions& options, AuditCounts& counts,
               const Report& report) {
  ProofCheck proofs(archive, options);
  const Scrubbed scrubbed = proofs.scrubbed();
  // The proofs take far longer, and hold up no question.
  check_devices(archive,
                {options.threads, options.allowed_delay, options.afresh || scrubbed.has_seal_changed}, counts,
                report);
  counts.devices = archive.devices().size();
  const std::vector<LogSpan> jobs = plan(archive, options.threads);
  run_jobs(options.threads, jobs.size(), [&](std::size_t job) {
    proofs.run(jobs[job], [&](Checked& found) {
      counts.entries += found.entries;
      counts.records += found.records;
      counts.receipts += found.receipts;
      for (Finding& finding : found.findings) report(std::move(finding));
    });
  });
  proofs.finish();
  archive.require_current_roster();
  return scrubbed;
}

}  // namespace meshtime::inquiry
