// The signed list of a mine's devices, and the rules that they share.
#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "common/base/names.h"
#include "common/base/problem.h"
#include "common/base/ratings.h"
#include "common/crypto/crypto.h"

namespace meshtime {

struct RosterEntry {
  PublicKey key{};
  bool vehicle = false;  ///< Moves, so it never vouches, votes or joins a datum.
  bool anchor = false;   ///< Has a feed of true time.
  bool revoked = false;  ///< Shut out for good: revoked, or `withdrawn`.
  /// Only fetches logs. It is read back as a `vehicle` too, as it has no say in the time.
  bool collector = false;
  std::string name;        ///< Optional, for people: UTF-8, at most `kMaxNameBytes`.
  bool gateway = false;    ///< Has a cable to the archive.
  std::string place;       ///< Optional: where it is, in at most `kMaxPlaceBytes` of UTF-8.
  bool withdrawn = false;  ///< Taken out of service as planned, with no doubt about its past.
  bool parked = false;     ///< Switched off for now, on purpose.
};

/// Millimetres on the mine's own grid: x, y and z.
using Coordinates = std::array<std::int64_t, 3>;

/// Where a device is, exactly.
struct Site {
  /// Paths such as `level-3/east`. A device with none may be anywhere.
  std::vector<std::string> zones;
  std::optional<Coordinates> position;

  friend bool operator==(const Site&, const Site&) = default;
};

/// Entries `first` to `end - 1` of one log, which the authority trusts even if their device is revoked.
struct LogCover {
  DeviceId device = 0;
  BootId boot = 0;
  std::uint8_t stream = 0;
  std::uint64_t first = 0;
  std::uint64_t end = 0;
  Digest root{};  ///< Of their tree, by RFC 6962.
  Digest last{};  ///< The hash of the last of them.

  friend bool operator==(const LogCover&, const LogCover&) = default;
};

/// One of the keys that a device has held.
struct KeyTerm {
  PublicKey key{};
  /// When the authority stopped answering for the key. Absent while it is live.
  std::optional<TrueTime> ended;
  bool revoked = false;  ///< The device was revoked, as opposed to the key being retired after a rotation.
  /// The date of the update that brought the key in. Absent for a founding key.
  std::optional<TrueTime> began;
  /// Set if the key had this number only on a branch that was merged: the number that its device has now.
  std::optional<DeviceId> heir;
};

/// A change of place that the authority entered afterwards.
struct Move {
  std::uint32_t version = 0;
  TrueTime since;
  std::string place;
};

/// What a calendar clock does while its device has no power.
enum class CalendarKind : std::uint8_t {
  none,     ///< It is worthless after a power cut.
  saved,    ///< It stands still.
  battery,  ///< It runs on, at the rate of the device's oscillator.
};

inline constexpr std::array<std::string_view, 3> kCalendarKinds{"none", "saved", "battery"};

/// A fresh start of mine-wide time. Era 0 begins when the roster is sealed.
struct Era {
  std::uint32_t number = 0;
  TrueTime date;  ///< When the authority signed it, by its own clock.
  Name name;      ///< From the head of the version that began it.
  Name follows;   ///< The name of the era before it in this history.

  [[nodiscard]] EraId id() const { return {number, name}; }
};

/// What every device in a mine must agree on.
struct MineRules {
  Ratings ratings;
  int tolerated_faults = 1;  ///< In each neighbourhood: 0 or 1.
  /// The budget of time frames for each device, in frames per 1,000 s.
  std::int64_t frames_per_ks = 2'000;
  /// With `battery`, a mine restarts by itself after a power cut of every host with no feed, where it
  /// otherwise needs a new era; the time saved was not measured. Off, as one unbacked clock too many makes
  /// bounds wrong. Turn it on if a battery keeps every device's clock. See
  /// journal/hosts/switches-off-by-default.md.
  CalendarKind calendar = CalendarKind::none;
  Nanos calendar_tick = kSecond;  ///< A reading of the calendar is less than this behind it.

  friend bool operator==(const MineRules&, const MineRules&) = default;
};

inline constexpr std::size_t kMaxVoters = 31;
inline constexpr DeviceId kMaxDevices = 1'000'000;
inline constexpr std::size_t kMaxNameBytes = 31;
inline constexpr std::size_t kMaxPlaceBytes = 60;
inline constexpr std::size_t kMaxLinks = 240;
inline constexpr std::int64_t kMaxCoordinate = 100'000'000'000;

/// The voters from one change of seats to the next. Quorums of consecutive seatings of one era share
/// a sound voter.
struct Seats {
  std::vector<DeviceId> voters;
  std::size_t faulty = 0;
  std::uint32_t era = 0;
  [[nodiscard]] std::size_t quorum() const { return (voters.size() + faulty) / 2 + 1; }
};

class Roster;
using RosterPtr = std::shared_ptr<const Roster>;

/// One version of a roster, with the history that led to it. Immutable, and safe to share between threads.
/// Made by device/roster/builder.h, and read by device/roster/signed_roster.h.
class Roster {
 public:
  virtual ~Roster() = default;

  /// The key that founded the mine, which names it for good.
  [[nodiscard]] virtual const PublicKey& authority() const = 0;
  /// The key that signs updates: the founding one, until the spare names a successor.
  [[nodiscard]] virtual const PublicKey& signer() const = 0;
  [[nodiscard]] virtual const std::optional<PublicKey>& spare() const = 0;
  /// Whether only the spare can replace itself. Otherwise the signer can too.
  [[nodiscard]] virtual bool spare_is_guarded() const = 0;
  [[nodiscard]] virtual std::uint32_t version() const = 0;
  [[nodiscard]] virtual const MineRules& rules() const = 0;
  /// When the roster was first sealed. No feed or calendar that reads earlier is believed.
  [[nodiscard]] virtual TrueTime sealed() const = 0;
  [[nodiscard]] virtual Era era() const = 0;

  /// Devices are numbered from 0. A number is never reused.
  [[nodiscard]] virtual DeviceId size() const = 0;
  /// Absent for a number that is not in the roster.
  [[nodiscard]] virtual std::optional<RosterEntry> entry(DeviceId device) const = 0;
  /// In order of version.
  [[nodiscard]] virtual std::vector<Move> moves(DeviceId device) const = 0;
  [[nodiscard]] virtual Site site(DeviceId device) const = 0;
  /// Its surveyed neighbours, in rising order. Both ends of a link are fixed, and list each other.
  [[nodiscard]] virtual std::vector<DeviceId> links(DeviceId device) const = 0;
  /// All that were signed so far, oldest first.
  [[nodiscard]] virtual std::vector<LogCover> covers(DeviceId device) const = 0;
  [[nodiscard]] virtual bool has_anchors() const = 0;

  /// Up to `kMaxVoters` fixed devices, drawn by hash. A voter's seat is its index here.
  [[nodiscard]] virtual std::span<const DeviceId> voters() const = 0;
  /// The most faulty voters that the mine-wide interval allows for.
  [[nodiscard]] virtual std::size_t faulty_voters() const = 0;
  [[nodiscard]] std::size_t quorum() const { return (voters().size() + faulty_voters()) / 2 + 1; }

  /// How many times the seats have changed, new eras included. A vote names its seating, and a voter never
  /// returns to an earlier one: a quorum of votes is then the proof that the seats may change again.
  [[nodiscard]] virtual std::uint32_t seating() const = 0;
  /// This seating or an earlier one; null for a later one. Valid as long as the roster.
  [[nodiscard]] virtual const Seats* seats(std::uint32_t seating) const = 0;

  [[nodiscard]] virtual const Scheme& scheme() const = 0;
  /// For live statements. True if `device` is in good standing and signed `message`. During a rotation, both
  /// of its keys count.
  [[nodiscard]] virtual bool verify(DeviceId device, ByteView message, const Signature& signature) const = 0;
  /// For what is kept in logs. Also true for keys since retired or revoked, so whatever `verify` accepted
  /// under an earlier version, or on a merged branch, passes here.
  [[nodiscard]] virtual bool verify_past(DeviceId device, ByteView message,
                                         const Signature& signature) const = 0;
  /// For the evidence of a bound. As `verify_past`, less merged branches: no key may speak for two devices.
  [[nodiscard]] virtual bool verify_evidence(DeviceId device, ByteView message,
                                             const Signature& signature) const = 0;
  /// Every key that `device` has held, newest first. Those with an `heir` come last, and have ended.
  [[nodiscard]] virtual std::vector<KeyTerm> keys(DeviceId device) const = 0;
  /// The device that holds, or once held, `key`. Reads the whole roster.
  [[nodiscard]] virtual std::optional<DeviceId> holder(const PublicKey& key) const = 0;

  /// The roster as it was at an earlier version, or this one; null for any other. Takes constant time.
  [[nodiscard]] virtual RosterPtr at_version(std::uint32_t version) const = 0;
  /// The version with that head, in this history or in a branch that it has merged; else null.
  [[nodiscard]] RosterPtr find(std::uint32_t version, const Digest& head) const;
  /// The last version of each branch that this history has merged, and of each that those had merged.
  [[nodiscard]] virtual std::vector<RosterPtr> branches() const = 0;
  /// Names this version and all its history. The next update starts from it.
  [[nodiscard]] virtual Digest head() const = 0;
  /// The bytes that `version` adds to the file: the founding list for the first, else one signed update.
  /// Empty for a version that this roster does not hold. Valid as long as the roster.
  [[nodiscard]] virtual ByteView section(std::uint32_t version) const = 0;
  /// This roster after one or more signed updates, laid end to end.
  virtual Checked<RosterPtr> extended(ByteView updates) const = 0;
};

/// The start of its head. Two histories can reach one version number, and this tells them apart.
inline std::uint32_t head_tag(const Roster& roster) {
  const Digest head = roster.head();
  return Reader(head).word<std::uint32_t>();
}

}  // namespace meshtime
