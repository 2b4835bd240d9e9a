// An index over every version of a roster. Entries stay in the caller's bytes, which may be a mapped file.
#pragma once

#include <deque>
#include <map>
#include <memory>
#include <vector>

#include "device/roster/amendments.h"
#include "device/roster/shelf.h"

namespace meshtime {

/// Memory grows with the number of updates, not of devices: by 16 bytes for an enrolment on a 32-bit machine.
/// Queries take the version to answer for.
class RosterHistory {
 public:
  RosterHistory(const Scheme& scheme, RosterShelf* shelf) : scheme_(&scheme), shelf_(shelf) {}

  // After a problem, the history must be dropped.

  /// Reads and checks a whole roster file, whose bytes `owner` keeps alive. Call it first, and once.
  Problem open(ByteView file, std::shared_ptr<const void> owner);
  /// The history through `version`, and then a copy of signed updates that are laid end to end.
  Checked<std::shared_ptr<const RosterHistory>> extended(std::uint32_t version, ByteView updates) const;

  /// What few updates change.
  struct Settings {
    std::uint32_t seating = 0;
    bool has_anchors = false;
    MineRules rules;
    Era era;
    PublicKey signer{};
    std::optional<PublicKey> spare;
    std::uint32_t signer_since = 0;  ///< The version in which the spare named it, if one did.
    /// Empty unless only the spare can replace itself. Then each of these named the next, and it is the last.
    std::vector<PublicKey> guarded_spares;
  };
  struct Version {
    ByteView section;
    DeviceId size = 0;
    std::uint32_t settings = 0;  ///< An index.
  };
  struct Branch {
    std::uint32_t version = 0;  ///< That of the merge.
    std::shared_ptr<const RosterHistory> history;
  };

  [[nodiscard]] const roster_format::Header& header() const { return header_; }
  [[nodiscard]] const Scheme& scheme() const { return *scheme_; }
  [[nodiscard]] std::uint32_t newest() const {
    return header_.version + static_cast<std::uint32_t>(versions_.size() - 1);
  }
  [[nodiscard]] const Version& at(std::uint32_t version) const {
    return versions_[version - header_.version];
  }
  [[nodiscard]] const Settings& settings(std::uint32_t version) const {
    return settings_[at(version).settings];
  }
  [[nodiscard]] Digest head(std::uint32_t version) const;
  [[nodiscard]] const Seats& seats(std::uint32_t seating) const { return seatings_[seating]; }
  [[nodiscard]] const Amendments& amendments() const { return amendments_; }
  [[nodiscard]] const std::vector<Branch>& branches() const { return branches_; }

  /// The bytes with which a device was enrolled.
  [[nodiscard]] ByteView entry_bytes(DeviceId device) const;
  [[nodiscard]] RosterEntry entry(DeviceId device, std::uint32_t version) const;
  [[nodiscard]] std::vector<Move> moves(DeviceId device, std::uint32_t version) const;
  /// True if any version rotates or revokes the device's key.
  [[nodiscard]] bool ever_changed(DeviceId device) const { return events_.contains(device); }
  /// Newest first.
  [[nodiscard]] std::vector<KeyTerm> keys(DeviceId device, std::uint32_t version) const;
  [[nodiscard]] std::optional<DeviceId> holder(const PublicKey& key, std::uint32_t version) const;

 private:
  /// Which signatures to check. Each update holds the digest of the one before, so a signature answers for
  /// all since the keys last changed.
  enum class Signatures : std::uint8_t { of_keys, last };
  struct KeyEvent {
    std::uint32_t version = 0;
    roster_format::Change change = roster_format::Change::rotate;
    TrueTime effective;
    PublicKey key{};
    DeviceId heir = 0;  ///< For a merge.
  };

  [[nodiscard]] RosterHistory through(std::uint32_t version) const;
  [[nodiscard]] bool holds(std::uint32_t version, const Digest& digest) const {
    return version <= newest() && head(version) == digest;
  }
  Problem append(ByteView updates, Signatures check);
  Problem apply(const roster_format::Update& update, ByteView section);
  Problem enrol(const roster_format::Update& update);
  Problem change_settings(const roster_format::Update& update);
  Problem change_keys(const roster_format::Update& update);
  Problem change_roles(const roster_format::Update& update);
  /// Takes in the branch that the updates before this one carry, and raises the counts in `next` to its.
  Problem merge(const roster_format::Update& update, Settings& next);
  [[nodiscard]] bool speaks_for(const RosterHistory& branch) const;
  static Problem inherit_spare(const Settings& theirs, Settings& next);
  /// Devices below `shared` were enrolled before the branch parted.
  Problem inherit_keys(const RosterHistory& branch, DeviceId shared, const roster_format::Update& update);
  /// Without those of merged branches.
  [[nodiscard]] std::vector<KeyTerm> own_keys(DeviceId device, std::uint32_t version) const;
  Problem seat(std::vector<DeviceId> voters);
  /// For any version but the first.
  [[nodiscard]] roster_format::Update update_of(std::uint32_t version) const;
  [[nodiscard]] std::uint32_t enrolled_in(DeviceId device) const;
  [[nodiscard]] DeviceId placed_device(std::uint32_t index) const;
  [[nodiscard]] std::string founding_place(DeviceId device) const;
  Problem check_enrolled(DeviceId device) const;

  const Scheme* scheme_;
  RosterShelf* shelf_;
  std::vector<std::shared_ptr<const void>> owners_;
  roster_format::Header header_;
  ByteView founding_entries_;
  ByteView founding_places_;
  Digest head_{};  ///< Of the newest version. Each earlier one is in the update that follows it.
  std::deque<Version> versions_;  ///< In small blocks, which fit the holes in a small heap.
  std::vector<Settings> settings_;
  std::vector<Seats> seatings_;  ///< A number that only a merged branch used has no voters.
  std::map<DeviceId, std::vector<KeyEvent>> events_;
  Amendments amendments_;
  std::vector<Branch> branches_;
};

}  // namespace meshtime
