// What the parts of a device's log share: who it is, the time, its disk and its radio.
#pragma once

#include <vector>

#include "common/base/random.h"
#include "device/log/air_load.h"
#include "device/log/disk_queue.h"
#include "device/log/packed_entry.h"
#include "device/log/requests.h"
#include "device/log/send_queue.h"
#include "device/log/time_source.h"

namespace meshtime {

class Context {
 public:
  Context(Identity identity, const TimeSource& source, Counter start);

  /// Takes a newer roster, and the key to sign with under it.
  void set_credentials(RosterPtr roster, const KeyPair& key);

  [[nodiscard]] DeviceId self() const { return identity_.device; }
  [[nodiscard]] BootId boot() const { return identity_.boot; }
  [[nodiscard]] bool on_battery() const { return identity_.on_battery; }
  [[nodiscard]] const Roster& roster() const { return *identity_.roster; }
  [[nodiscard]] const Scheme& scheme() const { return roster().scheme(); }
  [[nodiscard]] const Ratings& ratings() const { return roster().rules().ratings; }
  [[nodiscard]] Signature sign(ByteView message) const { return scheme().sign(identity_.key, message); }
  /// In the roster, not revoked, and not this device.
  [[nodiscard]] bool is_peer(DeviceId device) const;
  [[nodiscard]] bool is_vehicle(DeviceId device) const;
  [[nodiscard]] bool verify(const SignedItem& letter) const;
  /// The result points into `body`.
  [[nodiscard]] SignedItem letter(SignedItem::Kind kind, DeviceId to, ByteView body) const;

  /// About how often a neighbour sends a beacon.
  [[nodiscard]] Nanos beacon_period() const;

  [[nodiscard]] const Blob& terms() const { return terms_; }
  /// A part of this device's own evidence, with its tag.
  Blob tagged(const SharedBytes& part);
  /// A blob that this device has of its own accord: its terms, or a part that was lately in its own evidence.
  std::optional<Blob> find_common(const Tag& tag);
  /// The newest common part that has had time to reach the neighbours; null if there is none.
  [[nodiscard]] SharedBytes settled_common_part() const;
  /// Whether devices some hops away are likely to find it too.
  [[nodiscard]] bool is_widely_known(const Blob& blob) const;
  /// Remembers the common parts of its present evidence, unless it has looked within this span.
  void note_common_parts(Nanos unless_within);

  void refuse(std::uint64_t ticket, std::string error) { results.push_back({ticket, std::move(error)}); }

  const TimeSource& time;
  Counter now;  ///< Of the call in progress.
  /// Until neighbours have been asked for the head of its log, the device gives no time.
  bool head_confirmed = false;
  Random random;
  DiskQueue disk;
  AirLoad air_load;
  SendQueue air{air_load, time};
  std::vector<StampResult> results;

 private:
  struct Common {
    Blob blob;
    Counter first_seen;
  };

  Identity identity_;
  Blob terms_;
  std::vector<Blob> tagged_;    ///< Most recently used last.
  std::vector<Common> common_;  ///< Newest last.
  Counter common_noted_;
};

/// The answer of a device that has not yet confirmed the head of its log, given the timekeeper's.
Answer withheld(const Answer& answer);

}  // namespace meshtime
