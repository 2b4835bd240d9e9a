#include "inquiry/readings.h"

#include <fmt/core.h>

#include "inquiry/unread.h"

namespace meshtime::inquiry {

std::vector<Finding> findings_on_sources(const Archive& archive) {
  if (const Cut* cut = archive.cut(); cut != nullptr && cut->manifest.version > 2)
    return cut->findings_on(kWholeArchive.device);
  std::vector<Finding> findings;
  for (const Provenance& source : unread_sources(archive.sources())) {
    findings.push_back(
        {.log = kWholeArchive,
         .kind = FindingKind::unread,
         .detail = fmt::format("{} was not read in full: {}", source.name, source.problem),
         .discreet = fmt::format("a source that was collected at {} was not read in full", source.taken)});
  }
  return findings;
}

}  // namespace meshtime::inquiry
