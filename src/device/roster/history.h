// An index over every version of a roster. Entries stay in the caller's bytes, which may be a mapped file.
#pragma once

#include <map>
#include <memory>
#include <vector>

#include "device/roster/format.h"

namespace meshtime {

/// Memory grows with the number of updates, not of devices. Queries take the version to answer for.
class RosterHistory {
 public:
  /// Reads and checks a whole roster file, whose bytes `owner` keeps alive. Throws BadInput.
  RosterHistory(ByteView file, std::shared_ptr<const void> owner, const Scheme& scheme);

  /// Adds signed updates, laid end to end. Throws BadInput, after which the history must be dropped.
  void append(ByteView updates, std::shared_ptr<const void> owner);

  struct Version {
    ByteView section;
    DeviceId size = 0;
    std::uint32_t seating = 0;
    bool has_anchors = false;
    MineRules rules;
    Era era;
    Digest head{};
    PublicKey signer{};
    std::optional<PublicKey> spare;
  };

  [[nodiscard]] const roster_format::Header& header() const { return header_; }
  [[nodiscard]] const Scheme& scheme() const { return *scheme_; }
  [[nodiscard]] std::uint32_t newest() const {
    return header_.version + static_cast<std::uint32_t>(versions_.size() - 1);
  }
  [[nodiscard]] const Version& at(std::uint32_t version) const {
    return versions_[version - header_.version];
  }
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
  struct Block {
    DeviceId first = 0;
    ByteView entries;
    std::optional<TrueTime> enrolled;  ///< Absent for the founding list.
  };
  /// An item that sets a device's place, or its gateway flag.
  struct Amendment {
    std::uint32_t version = 0;
    roster_format::Change change = roster_format::Change::place;
    ByteView item;
    std::optional<TrueTime> since;  ///< Set if it reaches back before it was signed.
  };
  struct KeyEvent {
    std::uint32_t version = 0;
    roster_format::Change change = roster_format::Change::rotate;
    TrueTime effective;
    std::optional<TrueTime> signed_at;
    PublicKey key{};
  };

  void apply(const roster_format::Update& update, ByteView section);
  void change_keys(const roster_format::Update& update);
  void amend(const roster_format::Update& update);
  void seat(std::vector<DeviceId> voters);
  [[nodiscard]] const Block& block_of(DeviceId device) const;
  [[nodiscard]] DeviceId placed_device(std::uint32_t index) const;
  [[nodiscard]] std::string founding_place(DeviceId device) const;
  void require_enrolled(DeviceId device) const;

  const Scheme* scheme_;
  std::vector<std::shared_ptr<const void>> owners_;
  roster_format::Header header_;
  ByteView founding_places_;
  std::vector<Version> versions_;
  std::vector<Block> blocks_;
  std::vector<Seats> seatings_;
  std::map<DeviceId, std::vector<KeyEvent>> events_;
  std::multimap<DeviceId, Amendment> amendments_;
};

}  // namespace meshtime
