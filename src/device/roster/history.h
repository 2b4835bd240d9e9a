// An index over every version of a roster. Entries stay in the caller's bytes, which may be a mapped file.
#pragma once

#include <deque>
#include <map>
#include <memory>
#include <vector>

#include "device/roster/format.h"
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
  /// Adds a copy of signed updates, laid end to end.
  Problem extend(ByteView updates);

  /// What few updates change.
  struct Settings {
    std::uint32_t seating = 0;
    bool has_anchors = false;
    MineRules rules;
    Era era;
    PublicKey signer{};
    std::optional<PublicKey> spare;
  };
  struct Version {
    ByteView section;
    DeviceId size = 0;
    std::uint32_t settings = 0;  ///< An index.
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

  /// The bytes with which a device was enrolled.
  [[nodiscard]] ByteView entry_bytes(DeviceId device) const;
  [[nodiscard]] RosterEntry entry(DeviceId device, std::uint32_t version) const;
  [[nodiscard]] std::vector<Move> moves(DeviceId device, std::uint32_t version) const;
  /// True if any version rotates or revokes the device's key.
  [[nodiscard]] bool ever_changed(DeviceId device) const { return events_.contains(device); }
  /// Newest first.
  [[nodiscard]] std::vector<KeyTerm> keys(DeviceId device, std::uint32_t version) const;

 private:
  /// An item that sets a device's place, or its gateway flag.
  struct Amendment {
    std::uint32_t version = 0;
    roster_format::Change change = roster_format::Change::place;
    std::size_t index = 0;          ///< Among the items of its update.
    std::optional<TrueTime> since;  ///< Set if it reaches back before it was signed.
  };
  struct KeyEvent {
    std::uint32_t version = 0;
    roster_format::Change change = roster_format::Change::rotate;
    TrueTime effective;
    std::optional<TrueTime> signed_at;
    PublicKey key{};
  };

  Problem append(ByteView updates);
  Problem apply(const roster_format::Update& update, ByteView section);
  Problem change_settings(const roster_format::Update& update);
  Problem change_keys(const roster_format::Update& update);
  Problem amend(const roster_format::Update& update);
  Problem seat(std::vector<DeviceId> voters);
  /// For any version but the first.
  [[nodiscard]] roster_format::Update update_of(std::uint32_t version) const;
  [[nodiscard]] ByteView item_of(const Amendment& amendment) const;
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
  std::vector<Seats> seatings_;
  std::map<DeviceId, std::vector<KeyEvent>> events_;
  std::multimap<DeviceId, Amendment> amendments_;
};

}  // namespace meshtime
