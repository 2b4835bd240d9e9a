#include "inquiry/excerpt.h"

#include "common/base/error.h"
#include "host/os/files.h"
#include "inquiry/draft.h"
#include "inquiry/inventory.h"
#include "inquiry/reconcile.h"
#include "inquiry/seal.h"

namespace meshtime::inquiry {
namespace {

/// The trails that a trace may want lie this close to a stamp.
constexpr Nanos kTrailMargin = 3 * kTrailGap;

/// Copies one device's share.
class Cutter {
 public:
  Cutter(const Archive& archive, const Selection& selection, DeviceId device, Rows& volume)
      : archive_(archive), selection_(selection), device_(device), volume_(volume) {}

  /// Only reads, so that many devices can be gone through at once.
  void choose() {
    std::vector<std::string> problems;
    const NoteBook notes(archive_.notes(device_), archive_.roster(), problems);
    for (const LogSpan& span : volume_.logs(device_)) {
      const bool stamps = span.log.stream == Stream::stamps;
      if (stamps && !selection_.has(device_)) continue;
      volume_.walk(span.log, {.on_entry = [&](const Entry& entry) {
                     if (!(stamps ? wanted(entry, notes) : wanted_from_journal(entry))) return;
                     const bool joins = !spans_.empty() && spans_.back().log == entry.log &&
                                        (stamps || spans_.back().end >= entry.seq);
                     if (!joins) spans_.push_back({entry.log, entry.seq});
                     spans_.back().end = entry.seq + 1;
                   }});
    }
  }

  /// Returns how many records it copied.
  std::uint64_t copy(const Inventory& inventory, VolumeWriter& excerpt) {
    std::set<Digest> held;
    std::uint64_t records = 0;
    for (const LogSpan& span : spans_) {
      std::optional<Seq> last;
      const auto copy_entry = [&](const Entry& entry) {
        excerpt.put(entry, std::exchange(last, entry.seq) == entry.seq);
        held.insert(summary_of(entry).digest);
        records += entry.stamps.size();
      };
      const auto copy_receipt = [&](const Receipt& receipt) {
        excerpt.put(receipt);
        held.insert(summary_of(receipt, {}).digest);
      };
      volume_.walk(span, {.on_entry = copy_entry, .on_receipt = copy_receipt});
      if (span.log.stream != Stream::stamps) continue;
      volume_.scan(log_key(Table::checkpoints, span.log), [&](const Row& row) {
        excerpt.put(row);
        held.insert(summary_of(row).digest);
      });
    }
    for (const Bytes& note : records > 0 ? archive_.notes(device_) : std::vector<Bytes>())
      excerpt.put(excerpt_note(device_, note));
    excerpt.put(
        Row{device_key(kProofTable, device_), prove_items(inventory.items, held, selection_, device_)});
    return records;
  }

 private:
  [[nodiscard]] bool wanted(const Entry& entry, const NoteBook& notes) const {
    for (std::size_t index = 0; index < entry.stamps.size(); ++index) {
      Timing timing = timing_of(entry, index);
      if (!notes.apply(timing).empty() && selection_.has(timing.answer)) return true;
    }
    return summary_of(entry).needed(selection_, device_);
  }

  [[nodiscard]] bool wanted_from_journal(const Entry& entry) const {
    const auto& during = selection_.during;
    const auto when = stated_span(entry);
    return !during ||
           (when && when->overlaps({during->earliest - kTrailMargin, during->latest + kTrailMargin})) ||
           summary_of(entry).needed(selection_, device_);
  }

  const Archive& archive_;
  const Selection& selection_;
  DeviceId device_;
  Rows& volume_;
  std::vector<LogSpan> spans_;
};

/// Another version of this program may word its findings differently, which alone would change the root. So
/// an archive that is as it was sealed is cut under that seal's manifest, a countersigned one if there is
/// any.
bool adopt_seal(const Archive& archive, Cut& cut) {
  bool sealed = false;
  for (const Seal& seal : seals_of(archive)) {
    if (!seal.manifest || !seal.manifest->covers_the_same_as(cut.manifest) || !cut.countersignature.empty())
      continue;
    cut.manifest = *seal.manifest;
    cut.countersignature = seal.countersignature;
    sealed = true;
  }
  return sealed;
}

}  // namespace

Excerpted write_excerpt(const Archive& archive, const Selection& selection, const std::filesystem::path& file,
                        std::size_t threads) {
  if (archive.excerpt())
    throw BadInput(
        "an excerpt can be cut only from the whole archive, which proves that nothing is left out");
  const Judge judge(archive, threads);
  Excerpted made{.cut = {selection}, .missing = judge.general_findings()};
  const Draft draft(file);
  {
    VolumeWriter excerpt(draft.path(), archive.roster()->scheme());
    std::mutex mutex;
    made.cut.manifest =
        make_manifest(judge, threads, [&](DeviceId device, Rows& volume, const Inventory& inventory) {
          Cutter cutter(archive, selection, device, volume);
          cutter.choose();
          const std::lock_guard lock(mutex);
          made.records += cutter.copy(inventory, excerpt);
        });
    for (const auto& [device, share] : made.cut.manifest.shares) {
      std::copy_if(share.findings.begin(), share.findings.end(), std::back_inserter(made.missing),
                   [&](const Finding& finding) { return selection.may_miss(finding); });
    }
    made.sealed = adopt_seal(archive, made.cut);
    for (const Row& row : excerpt_header(*archive.roster(), made.cut)) excerpt.put(row);
    excerpt.commit();
  }
  using std::filesystem::perms;
  permissions(draft.path(), perms::group_read | perms::others_read, std::filesystem::perm_options::add);
  if (made.records > 0) rename_durably(draft.path(), file);
  return made;
}

}  // namespace meshtime::inquiry
