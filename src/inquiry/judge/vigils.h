// When each device had which others under its eyes, according to the links in its trails.
#pragma once

#include <vector>

#include "inquiry/catalogue/bookmarks.h"
#include "inquiry/judge/covers.h"
#include "inquiry/judge/when.h"

namespace meshtime::inquiry {

/// A run of trails that all have a link to one start. No entry of the journal is missing in between, so the
/// archive has whatever the watcher held against it.
struct Vigil {
  DeviceId watcher = 0;
  Member watched;
  When first;
  When last;

  auto kept() { return std::tie(watcher, watched, first, last); }
  /// Whether it began before the moment, and lasted until `after` past it.
  [[nodiscard]] bool spans(const When& moment, Nanos after) const;
  /// The latest moment that it `spans`, on the scales that put it after `from` and before `to`.
  [[nodiscard]] When last_between(const When& from, const When& to, Nanos after) const;
};

/// Those that one device kept over any of `watched`. A revoked key's trails count only under a cover.
std::vector<Vigil> vigils_by(DeviceId watcher, const std::set<DeviceId>& watched, const Archive& archive,
                             const CoverBook& covers, const Catalogue* catalogue);
/// Those that some places of one device's journals show.
std::vector<Vigil> vigils_among(const archive::Places& places, Rows& volume,
                                const std::set<DeviceId>& watched, const CoverBook& covers);

}  // namespace meshtime::inquiry
