// A hash tree over what an archive holds of one device, whose nodes also say when that was. A part of the
// tree then proves that nothing in a span was left out. See docs/formats-archive.md.
#pragma once

#include <set>
#include <span>

#include "common/base/disk.h"
#include "device/record/entry.h"
#include "device/record/receipt.h"
#include "inquiry/selection.h"

namespace meshtime::inquiry {

/// One item, or all of those beneath a node.
struct Summary {
  Digest digest{};
  /// The time that it bears on. Earliest is after latest if there is none.
  Interval<MeshTime> reach{MeshTime::never(), MeshTime{0}};
  // Which excerpts must hold it. The first two need its device to be selected, and all but the last its time.
  bool stamps = false;     ///< An entry with stamps, or a receipt for one.
  bool of_device = false;  ///< Anything else about them.
  bool of_mine = false;    ///< Such as a trail.
  bool always = false;     ///< Such as an accusation.

  /// Whether an excerpt must hold some of it.
  [[nodiscard]] bool needed(const Selection& selection, DeviceId device) const;
  friend bool operator==(const Summary&, const Summary&) = default;
};

/// As before version 3 of the manifest, when only its own stamps counted.
Summary summary_of(const Entry& entry);
/// With its trails too, but with no digest, and none of the other tries of its events.
Summary undigested_summary_of(const Entry& entry);
/// `entry` is the summary of the entry that it is for, if that is held.
Summary summary_of(const Receipt& receipt, Summary entry);
/// For any other row of a volume.
Summary summary_of(const Row& row);
/// For a line of a manifest's account.
Digest statement_digest(std::string_view line);
Summary root_of(std::span<const Summary> items);

void write_summary(Writer& out, const Summary& summary);
Summary read_summary(Reader& in);

struct Branch {
  Summary summary;
  Bytes proof;
  bool shown = false;
};

Branch cut_off(const Summary& summary);
/// Cut off, unless something in it is shown or needed.
Branch join_branches(const Branch& left, const Branch& right, const Selection& selection, DeviceId device);
/// Over some that are not empty.
Branch join_branches(std::span<const Branch> branches, const Selection& selection, DeviceId device);
/// The tree, less each branch that has nothing in it that is `held` or needed.
Branch prove_items(std::span<const Summary> items, const std::set<Digest>& held, const Selection& selection,
                   DeviceId device);

struct ProvenItems {
  Summary root;
  std::vector<Summary> ends;  ///< Items, and branches that were cut off.
};

/// Absent if it is malformed.
std::optional<ProvenItems> open_proof(ByteView proof);

}  // namespace meshtime::inquiry
