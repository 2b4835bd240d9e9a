#include "inquiry/audit.h"

#include <fmt/format.h>

#include "common/base/error.h"
#include "host/os/workers.h"
#include "inquiry/note_book.h"
#include "verify/standing.h"

namespace meshtime::inquiry {
namespace {

/// Either one device's continuity, or the proofs in every `lanes`-th block of one of its logs.
struct Job {
  LogId log;
  std::size_t lane = 0;
  std::size_t lanes = 0;
  Seq weight = 0;
};

/// Checks the signatures and bounds in one block.
class BlockCheck {
 public:
  BlockCheck(const Judge& judge, AuditCounts& counts, const Report& report)
      : judge_(judge),
        roster_(*judge.archive().roster()),
        verifier_(judge.archive().roster()),
        counts_(counts),
        report_(report),
        keys_(report) {}

  void run(Rows& volume, const LogSpan& block) {
    volume.walk(block, {.on_entry = [&](const Entry& entry) { take(entry); },
                        .on_receipt = [&](const Receipt& receipt) { take(receipt); }});
    keys_.flush();
  }

 private:
  void take(const Entry& entry) {
    Finding finding{entry.log, entry.seq, entry.seq};
    try {
      const SignatureCheck checked = judge_.check_entry(verifier_, entry);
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
    std::uint64_t sound = 0;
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

  const Judge& judge_;
  const Roster& roster_;
  Verifier verifier_;
  AuditCounts& counts_;
  const Report& report_;
  Runs keys_;
};

/// Longest first, so that the threads finish together.
std::vector<Job> plan(const Judge& judge, std::size_t threads) {
  const Archive& archive = judge.archive();
  // Following a log's links costs about this much less than checking its proofs.
  constexpr Seq kLinksPerProof = 8;
  constexpr Seq kPlacesPerLane = 8 * kBlockPlaces;
  const std::vector<DeviceId> devices = judge.devices();
  std::vector<std::vector<LogSpan>> logs(devices.size());
  run_jobs(threads, devices.size(),
           [&](std::size_t job) { logs[job] = archive.volume(devices[job]).logs(devices[job]); });
  std::vector<Job> jobs;
  for (std::size_t each = 0; each < devices.size(); ++each) {
    Seq entries = 0;
    for (const LogSpan& span : logs[each]) {
      const Seq length = span.end - span.first;
      const std::size_t lanes = std::clamp<Seq>(length / kPlacesPerLane, 1, 4 * threads);
      for (std::size_t lane = 0; lane < lanes; ++lane)
        jobs.push_back({span.log, lane, lanes, length / lanes});
      entries += length;
    }
    jobs.push_back({.log = {devices[each]}, .weight = entries / kLinksPerProof});
  }
  std::stable_sort(jobs.begin(), jobs.end(), [](const Job& a, const Job& b) { return a.weight > b.weight; });
  return jobs;
}

void check_device(const Judge& judge, DeviceId device, AuditCounts& counts, const Report& report) {
  std::vector<Finding> doubts;
  CounterBook counters = judge.examine(device, [&](Finding finding) {
    if (casts_doubt(finding.kind)) doubts.push_back(finding);
    report(std::move(finding));
  });
  const NoteBook book(judge, device, Dossier(std::move(doubts), std::move(counters)));
  counts.notes += book.notes().size();
  for (const std::string& problem : book.problems()) report({.log = {device}, .detail = problem});
}

}  // namespace

void audit(const Archive& archive, const AuditOptions& options, AuditCounts& counts, const Report& report) {
  const Judge judge(archive, options.threads, options.allowed_delay);
  for (Finding& finding : judge.general_findings()) report(std::move(finding));
  counts.devices = archive.devices().size();
  const std::vector<Job> jobs = plan(judge, options.threads);
  run_jobs(options.threads, jobs.size(), [&](std::size_t index) {
    const Job& job = jobs[index];
    if (job.lanes == 0) return check_device(judge, job.log.device, counts, report);
    Volume volume = archive.volume(job.log.device);
    volume.blocks(job.log, [&](const LogSpan& block) {
      if (block.first / kBlockPlaces % job.lanes == job.lane)
        BlockCheck(judge, counts, report).run(volume, block);
    });
  });
  archive.require_current_roster();
}

}  // namespace meshtime::inquiry
