// Manifests of version 1 were made by looser rules, so an excerpt under one has further doubts beside its
// root. Anybody could put one there, so it counts only with signed evidence. verifier/beside_root.py is the
// same.
#pragma once

#include "archive/rows.h"
#include "inquiry/custody/manifest.h"

namespace meshtime::inquiry {

enum class Backing : std::uint8_t {
  evidence,  ///< It is a doubt, and the excerpt shows a cause for each entry that it names.
  word,      ///< Nothing shows it, but it changes no order. It counts for nothing.
  forged,
};

/// Only what the manifest's writer did not look for, and no caution on last stamps that would be shown in
/// place of a sealed one.
bool may_lie_beside(const Manifest& manifest, const Finding& finding);

/// For a finding that may lie beside the root.
Backing backing_of(const Finding& finding, Rows& excerpt, const Roster& roster);

}  // namespace meshtime::inquiry
