#include "inquiry/findings.h"

#include <fmt/core.h>

#include <tuple>

#include "device/roster/signed_roster.h"
#include "inquiry/issuers.h"

namespace meshtime::inquiry {

std::string_view name(FindingKind kind) {
  constexpr std::array<std::string_view, kFindingKinds> kNames{
      "damaged",      "gap",          "lost tail", "left out",    "fork",     "rewritten",       "backdated",
      "postdated",    "contradicted", "overlap",   "flagged",     "disowned", "disputed",        "accused",
      "unwitnessed",  "key",          "torn tail", "spoilt copy", "unread",   "missing gateway", "awaited",
      "missing disk", "uncovered",    "past head"};
  return kNames.at(static_cast<std::size_t>(kind));
}

std::string Finding::subject() const {
  if (stamp) return to_string({log, first, *stamp});
  if (log == kWholeArchive) return "the archive";
  if (log.boot == 0) return fmt::format("device {}", log.device);
  return fmt::format("{}{}-{}-{}{}", log.stream == Stream::journal ? "journal " : "", log.device,
                     to_hex(log.boot), first,
                     last == kMaxSeq ? ".."
                     : last > first  ? fmt::format("..{}", last)
                                     : "");
}

std::string Finding::subject(const Roster& roster) const {
  const std::string name = names_of_holders(log.device, roster);
  return name.empty() ? subject() : fmt::format("{} ({})", subject(), printable(name));
}

bool operator<(const Finding& a, const Finding& b) {
  return std::tie(a.log, a.first, a.stamp, a.kind, a.detail) <
         std::tie(b.log, b.first, b.stamp, b.kind, b.detail);
}

bool names_every_place(const std::vector<Finding>& findings, const Finding& wanted,
                       const std::function<bool(const Finding&)>& counts) {
  std::vector<std::pair<Seq, Seq>> runs;
  for (const Finding& each : findings) {
    if (each.log == wanted.log && counts(each)) runs.emplace_back(each.first, each.last);
  }
  std::ranges::sort(runs);
  Seq next = wanted.first;
  for (const auto& [first, last] : runs) next = first <= next ? std::max(next, last + 1) : next;
  return next > wanted.last;
}

void Runs::add(Finding finding) {
  if (open_ && open_->log == finding.log && open_->kind == finding.kind && open_->detail == finding.detail &&
      finding.first >= open_->first && finding.first <= open_->last + 1) {
    open_->last = std::max(open_->last, finding.last);
    return;
  }
  flush();
  open_ = std::move(finding);
}

void Runs::flush() {
  if (open_) report_(std::move(*open_));
  open_.reset();
}

}  // namespace meshtime::inquiry
