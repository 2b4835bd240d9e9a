// Promise 4: what devices say of their stamps' copies, against the disks.
#include <fmt/format.h>

#include <algorithm>

#include "lab/check/promises.h"

namespace meshtime::check {
namespace {

/// Words lapse, are asked for again, and are made up for within this.
constexpr Nanos kCalmAfter = 5 * kClearAfter;
/// A vehicle may learn of a loss only when its holder's word has run out, this much later.
constexpr Nanos kAssuranceLasts = 10 * kClearAfter;

bool is_calm(const Index& index, Nanos at) {
  const bool has_vehicles = std::ranges::any_of(index.setup().sites, &Site::vehicle);
  const Nanos since = at - kCalmAfter - (has_vehicles ? kAssuranceLasts : 0);
  const auto has_begun = [&](const auto& spell) { return spell.from_ns <= at; };
  const auto is_recent = [&](const Event& event) {
    return has_begun(event) && event.action != "burst" &&
           (event.to_ns ? *event.to_ns > since : event.action != "kill" || event.from_ns > since);
  };
  return at >= index.setup().start_ns + kCalmAfter && std::ranges::none_of(index.outcome().events, is_recent);
}

}  // namespace

void check_claims(const Index& index, Violations& found) {
  for (const Claim& claim : index.outcome().claims) {
    if (index.exempt(claim.device, claim.true_ns, claim.true_ns)) continue;
    if (claim.copies > claim.disks) {
      found.add(kFalseCount, {claim.true_ns, claim.device,
                              fmt::format("`get` gave {} {} copies, and it was on {} disks", claim.id,
                                          claim.copies, claim.disks)});
    }
    if (claim.clear && !claim.was_clear) found.add(kFalseClear, {claim.true_ns, claim.device, claim.id});
  }
  for (const auto& [true_ns, device, said_ns] : index.outcome().worries) {
    if (is_calm(index, true_ns))
      found.add(kNeedlessExposure, {true_ns, device, fmt::format("it said {:.0f} s", in_seconds(said_ns))});
  }
}

}  // namespace meshtime::check
