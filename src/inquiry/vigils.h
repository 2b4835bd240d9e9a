// When each device had which others under its eyes, according to the links in its trails.
#pragma once

#include <vector>

#include "device/evidence/trail.h"
#include "device/record/entry.h"
#include "inquiry/when.h"

namespace meshtime::inquiry {

/// A run of trails that all have a link to one start. No entry of the journal is missing in between, so the
/// archive has whatever the watcher held against it.
struct Vigil {
  DeviceId watcher = 0;
  Member watched;
  When first;
  When last;

  /// Whether it began before the moment, and lasted until `after` past it.
  [[nodiscard]] bool spans(const When& moment, Nanos after) const;
};

/// Adds one journal's vigils to a list.
class JournalVigils {
 public:
  explicit JournalVigils(std::vector<Vigil>& found) : found_(found) {}

  /// Takes the journal's entries in order.
  void take(const Entry& entry);
  void finish() { keep_only({}); }

 private:
  void keep_only(const std::vector<TrailLink>& links);

  std::vector<Vigil>& found_;
  std::vector<Vigil> open_;
  Answer last_;  ///< Of the last trail.
  Seq next_ = 0;
};

}  // namespace meshtime::inquiry
