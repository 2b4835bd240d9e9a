#include "inquiry/audit.h"

#include <fmt/format.h>

#include "common/base/error.h"
#include "host/os/workers.h"
#include "inquiry/continuity.h"
#include "inquiry/flags.h"
#include "inquiry/reconcile.h"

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
  BlockCheck(const Archive& archive, const FlagBook& flags, AuditCounts& counts, const Report& report)
      : roster_(*archive.roster()),
        verifier_(archive.roster()),
        flags_(flags),
        counts_(counts),
        report_(report),
        keys_(report),
        accused_(report) {}

  void run(Rows& volume, const LogSpan& block) {
    volume.walk(block, {.on_entry = [&](const Entry& entry) { take(entry); },
                        .on_receipt = [&](const Receipt& receipt) { take(receipt); }});
    keys_.flush();
    accused_.flush();
  }

 private:
  void take(const Entry& entry) {
    Finding finding{entry.log, entry.seq, entry.seq};
    try {
      if (std::string caution = verifier_.check_signature(entry).caution; !caution.empty())
        keys_.add({entry.log, entry.seq, entry.seq, std::nullopt, FindingKind::key, std::move(caution)});
    } catch (const NotProven& failure) {
      finding.detail = failure.what();
      return report_(finding);
    }
    ++counts_.entries;
    std::uint64_t sound = 0;
    std::optional<Interval<MeshTime>> when;
    for (std::size_t index = 0; index < entry.stamps.size(); ++index) {
      try {
        verifier_.check_stamp(entry, index);
        ++sound;
        if (const auto interval = rough_interval(entry.stamps[index].answer))
          when = interval->hull(when.value_or(*interval));
      } catch (const NotProven& failure) {
        report_({entry.log, entry.seq, entry.seq, index, FindingKind::damaged, failure.what()});
      }
    }
    counts_.records += sound;
    if (when) check_flags(entry, *when);
  }

  void check_flags(const Entry& entry, Interval<MeshTime> when) {
    std::set<DeviceId> accusers;
    std::set<std::string_view> verdicts;
    for (const FlagSpell& spell : flags_.against(entry.log.device, when)) {
      accusers.insert(spell.accuser);
      verdicts.insert(name(spell.verdict));
    }
    if (accusers.empty()) return;
    accused_.add({entry.log, entry.seq, entry.seq, std::nullopt, FindingKind::flagged,
                  fmt::format("its issuer stood flagged ({}) by device {}", fmt::join(verdicts, ", "),
                              fmt::join(accusers, ", "))});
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

  const Roster& roster_;
  Verifier verifier_;
  const FlagBook& flags_;
  AuditCounts& counts_;
  const Report& report_;
  Runs keys_;
  Runs accused_;
};

/// Longest first, so that the threads finish together.
std::vector<Job> plan(const Archive& archive, std::size_t threads) {
  // Following a log's links costs about this much less than checking its proofs.
  constexpr Seq kLinksPerProof = 8;
  constexpr Seq kPlacesPerLane = 8 * kBlockPlaces;
  const std::vector<DeviceId> devices = archive.devices();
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

void check_notes(const Archive& archive, DeviceId device, AuditCounts& counts, const Report& report) {
  const std::vector<Bytes> notes = archive.notes(device);
  std::vector<std::string> problems;
  const NoteBook book(notes, archive.roster(), problems);
  counts.notes += notes.size() - problems.size();
  for (std::string& problem : problems) report({.log = {device}, .detail = std::move(problem)});
}

}  // namespace

void audit(const Archive& archive, const AuditOptions& options, AuditCounts& counts, const Report& report) {
  const FlagBook flags(archive, options.threads);
  const std::vector<Job> jobs = plan(archive, options.threads);
  run_jobs(options.threads, jobs.size(), [&](std::size_t index) {
    const Job& job = jobs[index];
    if (job.lanes == 0) {
      check_continuity(archive, job.log.device, options.allowed_delay, report);
      check_notes(archive, job.log.device, counts, report);
      ++counts.devices;
      return;
    }
    StoredRows volume = archive.volume(job.log.device);
    volume.blocks(job.log, [&](const LogSpan& block) {
      if (block.first / kBlockPlaces % job.lanes == job.lane)
        BlockCheck(archive, flags, counts, report).run(volume, block);
    });
  });
}

}  // namespace meshtime::inquiry
