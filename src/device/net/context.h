// What the parts of a device's uplink share: who it is, the time, and what it asks of its owner.
#pragma once

#include <map>
#include <vector>

#include "common/base/random.h"
#include "device/record/archive_proof.h"
#include "device/record/disk_reader.h"
#include "device/timekeeper/timekeeper.h"
#include "device/log/cable.h"
#include "device/net/health.h"

namespace meshtime {

/// What the uplink needs to know of the rest of its device.
class DeviceState {
 public:
  virtual ~DeviceState() = default;
  /// All but the backlog and the roster's version.
  [[nodiscard]] virtual Health health(Counter now) const = 0;
  [[nodiscard]] virtual std::optional<MeshTime> time(Counter now) const = 0;
  [[nodiscard]] virtual std::vector<NeighbourReport> neighbours(Counter now) const = 0;
  /// See `Lineage::copies_of`.
  [[nodiscard]] virtual std::vector<LogSpan> copies_of(DeviceId issuer) const = 0;
};

/// What the uplink asks of its owner, who takes these after each call.
struct UplinkOutput {
  /// For one neighbour's `on_transfer`. Answer each with one `on_transferred`.
  struct Transfer {
    std::uint64_t token = 0;
    DeviceId to = 0;
    Bytes body;
    bool urgent = false;  ///< It has the same claim on the air as a stamp.
  };
  struct Release {
    Archived span;
    Bytes proof;
  };

  std::vector<Bytes> adverts;  ///< For every neighbour's `on_advert`.
  std::vector<Transfer> transfers;
  std::vector<DiskRequest> reads;  ///< Answer each with one `on_read`, under its token.
  std::vector<Row> notes;          ///< To be written when convenient. Losing one only costs air time.
  std::vector<Release> releases;   ///< Own entries that may be erased, here and by their holders.
  std::vector<LogSpan>
      far_enough;  ///< Own entries that two at the surface have signed for, so need no far copy.
  /// New entries are expected to be so by then, and far copies can wait.
  std::optional<Counter> far_copies_at;
  std::vector<ArchiveBatch> archive;
  std::vector<CableMessage> cable;

  [[nodiscard]] bool empty() const {
    return adverts.empty() && transfers.empty() && reads.empty() && notes.empty() && releases.empty() &&
           far_enough.empty() && !far_copies_at && archive.empty() && cable.empty();
  }
};

namespace uplink {

class Context {
 public:
  /// A gateway keeps a key for each device that it serves, and other devices one for each gateway.
  static constexpr std::size_t kMaxSharedKeys = 32'768;

  Context(Identity identity, const DeviceState& device, Counter start);
  void set_credentials(RosterPtr roster, const KeyPair& key);

  [[nodiscard]] DeviceId self() const { return identity_.device; }
  [[nodiscard]] BootId boot() const { return identity_.boot; }
  [[nodiscard]] bool on_battery() const { return identity_.on_battery; }
  [[nodiscard]] const PublicKey& public_key() const { return identity_.key.public_key; }
  [[nodiscard]] const Roster& roster() const { return *identity_.roster; }
  [[nodiscard]] const Ratings& ratings() const { return roster().rules().ratings; }
  [[nodiscard]] bool is_gateway(DeviceId device) const;
  [[nodiscard]] bool is_vehicle(DeviceId device) const;
  [[nodiscard]] Signature sign(ByteView message) const {
    return roster().scheme().sign(identity_.key, message);
  }
  [[nodiscard]] std::vector<PublicKey> live_keys(DeviceId device) const;
  /// The most reports that one transfer should carry, so that it fits in its turn of the wave.
  [[nodiscard]] std::size_t transfer_bytes() const;

  /// A MAC that only this device and the holder of `theirs` can make.
  std::uint64_t mac(const PublicKey& theirs, ByteView message);
  /// The live key of `device` with which the MAC was made, if any. Only the bits of `mask` are compared.
  std::optional<PublicKey> check_mac(DeviceId device, ByteView message, std::uint64_t claimed,
                                     std::uint64_t mask = ~0ULL);

  const DeviceState& state;
  Counter now;  ///< Of the call in progress.
  Random random;
  UplinkOutput output;

 private:
  std::optional<SharedKey> shared_with(const PublicKey& theirs);

  Identity identity_;
  std::map<PublicKey, std::optional<SharedKey>> shared_;
};

inline DeviceId read_device(Reader& in) { return static_cast<DeviceId>(in.varint(kMaxDevices)); }

}  // namespace uplink
}  // namespace meshtime
