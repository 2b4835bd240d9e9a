#include "inquiry/judge.h"

#include <fmt/core.h>

#include "inquiry/continuity.h"
#include "inquiry/excerpt_rows.h"
#include "inquiry/order.h"
#include "inquiry/readings.h"

namespace meshtime::inquiry {

namespace {

const Archive& checked(const Archive& archive, std::size_t threads) {
  archive.check_files(threads);
  return archive;
}

}  // namespace

void Judgement::add(const std::string& reason, bool doubt) {
  in_doubt = in_doubt || doubt;
  if (!reason.empty()) caution += (caution.empty() ? "" : "; ") + reason;
}

Dossier::Dossier(std::vector<Finding> findings, CounterBook counters)
    : findings_(std::move(findings)), counters_(std::move(counters)) {
  std::sort(findings_.begin(), findings_.end(),
            [](const Finding& a, const Finding& b) { return a.kind != b.kind ? a.kind < b.kind : a < b; });
  for (std::size_t each = 0; each < findings_.size(); ++each) {
    const Finding& finding = findings_[each];
    const bool goes_on =
        each > 0 && findings_[each - 1].kind == finding.kind && findings_[each - 1].log == finding.log;
    reach_.push_back(std::max(finding.last, goes_on ? reach_.back() : 0));
  }
}

Judgement Dossier::on(const StampId& id, const SignatureCheck& signature) const {
  Judgement judgement;
  for (std::size_t number = 0; number < kFindingKinds && !findings_.empty(); ++number) {
    const auto kind = static_cast<FindingKind>(number);
    if (!casts_doubt(kind) && !is_remark(kind)) continue;
    const auto end = std::partition_point(findings_.begin(), findings_.end(), [&](const Finding& each) {
      return std::tie(each.kind, each.log, each.first) <= std::tie(kind, id.log, id.seq);
    });
    for (auto each = static_cast<std::size_t>(end - findings_.begin()); each-- > 0;) {
      const Finding& finding = findings_[each];
      if (finding.kind != kind || finding.log != id.log || reach_[each] < id.seq) break;
      if (finding.last < id.seq || finding.stamp.value_or(id.index) != id.index) continue;
      judgement.add(fmt::format("{}: {}", name(kind), finding.detail), casts_doubt(kind));
      judgement.refuted = judgement.refuted || is_fault(kind);
      break;
    }
  }
  if (signature.disowned) judgement.add(describe_disowned(id.log.device), true);
  judgement.add(signature.caution, false);
  return judgement;
}

Judge::Judge(const Archive& archive, std::size_t threads, Nanos allowed_delay)
    : archive_(checked(archive, threads)),
      former_numbers_(*archive.roster()),
      custody_(archive),
      covers_(archive),
      flags_(archive, covers_, threads),
      allowed_delay_(allowed_delay) {}

CounterBook Judge::examine(DeviceId device, const Report& report) const {
  custody_.check_device(device, report);
  const Issuers issuers(archive_, device);
  const auto revoked = [&](DeviceId issuer) {
    return is_revoked(*archive_.roster(), *archive_.roster(), issuer);
  };
  const std::vector<Finding> known = inherited(device);
  for (const Finding& finding : known) report(finding);
  return check_continuity(archive_, flags_, custody_, device, allowed_delay_, [&](Finding finding) {
    // A thief can sign a second history. Only the one that the authority covers stands anyway.
    const bool second_history = finding.kind == FindingKind::fork || finding.kind == FindingKind::rewritten ||
                                finding.kind == FindingKind::overlap;
    if (second_history && std::ranges::any_of(issuers.of(finding.log.boot), revoked))
      finding.kind = FindingKind::key;
    // An excerpt may join runs that the archive tells apart. With no notes of damage, it also takes a damaged
    // entry for a missing one, and with no seals a refuted one for a disputed one.
    const auto tells_of_it = [&](const Finding& other) {
      return other.stamp == finding.stamp &&
             (other.kind == finding.kind ||
              (finding.kind == FindingKind::gap && (is_loss(other.kind) || is_outstanding(other.kind))) ||
              (finding.kind == FindingKind::disputed && is_fault(other.kind) && casts_doubt(other.kind)));
    };
    // The receipts that date an entry may lie outside an excerpt.
    if (archive_.cut() != nullptr && finding.kind == FindingKind::unwitnessed &&
        allowed_delay_ == kAllowedDelay)
      return;
    if (!names_every_place(known, finding, tells_of_it)) report(std::move(finding));
  });
}

std::vector<Finding> Judge::inherited(DeviceId device) const {
  const Cut* cut = archive_.cut();
  if (cut == nullptr) return {};
  const std::vector<LogSpan> held = archive_.volume(device).logs(device);
  std::vector<Finding> findings = cut->findings_on(device);
  std::erase_if(findings, [&](const Finding& finding) {
    return !cut->selection.may_miss(finding) &&
           std::none_of(held.begin(), held.end(), [&](const LogSpan& span) {
             return span.log == finding.log && span.first <= finding.last && finding.first < span.end;
           });
  });
  return findings;
}

Dossier Judge::dossier(DeviceId device) const {
  std::vector<Finding> findings;
  CounterBook counters = examine(device, [&](Finding finding) { findings.push_back(std::move(finding)); });
  return Dossier(std::move(findings), std::move(counters));
}

Judgement Judge::on(const VerifiedRecord& record) const {
  const Entry& entry = record.entry;
  Judgement judgement = dossier(entry.log.device).on(record.id(), record);
  const Verifier verifier(archive_.roster());
  const Bytes payload = encode_payload(entry);
  bool same = false;
  bool other = false;
  archive_.volume(entry.log.device)
      .walk({entry.log, entry.seq, entry.seq + 1}, {.on_entry = [&](const Entry& held) {
              const bool equal = encode_payload(held) == payload;
              same = same || equal;
              other = other || (!equal && is_signed(verifier, held));
            }});
  // The record may come with receipts that the archive lacks. A claim that its bound passed over is no sign.
  const Corroboration& heard = record.corroboration;
  const bool receipted =
      std::ranges::any_of(heard.contradicting, [&](DeviceId each) { return heard.holders.contains(each); });
  if (receipted && !judgement.in_doubt && !flags_.dismisses(heard, entry))
    judgement.add(heard.dispute(*archive_.roster()), true);
  if (same) return judgement;
  if (other && !is_revoked(*archive_.roster(), entry)) {
    judgement.add("fork: the archive holds another entry that its issuer signed under this id", true);
    judgement.refuted = true;
    return judgement;
  }
  judgement.add("the archive does not hold it", false);
  judgement.add(heard.lateness(), false);
  if (const auto charge = flags_.case_against(entry.log.device, occasion_of(entry)))
    judgement.add(fmt::format("{}: {}", name(charge->kind), charge->detail), casts_doubt(charge->kind));
  return judgement;
}

SignatureCheck Judge::check_entry(const Verifier& verifier, const Entry& entry) const {
  SignatureCheck checked = verifier.check_signature(entry);
  checked.disowned = checked.disowned && !covers_.holds(entry.log, entry.seq, checked.hash);
  return checked;
}

std::vector<Finding> Judge::general_findings() const {
  std::vector<Finding> findings;
  custody_.check_whole([&](Finding finding) { findings.push_back(std::move(finding)); });
  if (std::string problem = archive_.excerpt() ? problem_with_rows(archive_) : ""; !problem.empty())
    findings.push_back({.log = kWholeArchive, .detail = std::move(problem)});
  std::ranges::move(findings_on_files(archive_), std::back_inserter(findings));
  std::ranges::move(findings_on_sources(archive_), std::back_inserter(findings));
  const bool is_new = custody_.is_growing() && archive_.devices().empty();
  const auto has_no_log = [&](DeviceId device) { return archive_.volume(device).logs(device).empty(); };
  if (std::ranges::all_of(archive_.devices(), has_no_log))
    findings.push_back({.log = kWholeArchive,
                        .kind = is_new ? FindingKind::awaited : FindingKind::gap,
                        .detail = "it holds no log at all"});
  return findings;
}

std::vector<DeviceId> Judge::devices() const {
  const std::vector<DeviceId> held = archive_.devices();
  std::set<DeviceId> all = custody_.devices();
  all.insert(held.begin(), held.end());
  for (DeviceId device = 0; device < archive_.roster()->size(); ++device) all.insert(device);
  return {all.begin(), all.end()};
}

}  // namespace meshtime::inquiry
