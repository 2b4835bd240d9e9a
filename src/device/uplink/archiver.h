// A gateway's handling of a batch: archive it, have a partner do the same, and sign for it only once it is
// durable.
#pragma once

#include <functional>

#include "device/lineage/range_set.h"
#include "device/uplink/batch.h"
#include "device/uplink/copy_tally.h"
#include "device/uplink/mine_table.h"
#include "device/uplink/packet.h"
#include "device/uplink/peers.h"

namespace meshtime::uplink {

class Archiver {
 public:
  static constexpr std::size_t kMaxPending = 4096;
  static constexpr std::size_t kMaxLogs = 32'768;
  static constexpr Nanos kPartnerPatience = 4 * kSecond;

  /// `reply` sends a packet back into the mine.
  Archiver(Context& context, Peers& peers, const MineTable& table, std::function<void(Packet)> reply)
      : context_(context), peers_(peers), table_(table), reply_(std::move(reply)) {}

  /// With the key of a collector in the roster, this gateway's word is enough by itself.
  void set_collector(DeviceId collector, const KeyPair& key) { collector_.emplace(collector, key); }
  /// These take untrusted bytes.
  void on_packet(const Packet& packet);
  void on_partner_batch(DeviceId from, ByteView body);
  void on_partner_acknowledgement(DeviceId from, ByteView body);
  void on_proof(ByteView body);
  /// Tells the other gateways how much of a missing device's logs is safe, as its holders may turn to them.
  void share_proofs(DeviceId device);
  void on_archived(std::uint64_t token, bool durable);
  void run();
  /// Entries of stamps since the start. Those that came twice may count twice.
  [[nodiscard]] std::uint64_t archived() const { return archived_; }
  [[nodiscard]] Counter next_timer() const;

 private:
  struct Pending {
    LogId log;
    RangeSet::Range span;
    std::vector<DeviceId> path;  ///< Empty for a partner's batch,
    DeviceId peer = 0;           ///< which this sent. Otherwise it is the partner, if one is awaited.
    std::uint64_t peer_token = 0;
    bool archived = false;
    std::vector<Acknowledgement> signed_for;
    std::optional<PublicKey> holder;  ///< Its sender, if that is not the issuer.
    bool with_receipts = false;
  };
  struct Known {
    RangeSet safe;     ///< In this gateway's archive, or proven to be in others.
    CopyTally copies;  ///< In the archive from holders. These are never signed for.
    std::vector<Acknowledgement> proof;
  };

  /// Has the batch archived. Null if there is nothing to answer.
  Pending* admit(OpenedBatch batch);
  void on_copies(OpenedBatch batch, const Packet& packet, const PublicKey& holder);
  void answer_holder(const Pending& pending, const PublicKey& holder);
  Known& known(const LogId& log);
  void learn(const LogId& log, Seq needed, std::vector<Acknowledgement> shown);
  [[nodiscard]] bool is_collector() const;
  void finish(std::uint64_t token);

  Context& context_;
  Peers& peers_;
  const MineTable& table_;
  std::function<void(Packet)> reply_;
  std::optional<std::pair<DeviceId, KeyPair>> collector_;
  std::map<std::uint64_t, Pending> pending_;
  std::map<std::uint64_t, Counter> awaiting_partner_;
  std::map<LogId, Known> known_;
  std::uint64_t archived_ = 0;
  std::uint64_t last_token_ = context_.boot() / 2;
};

}  // namespace meshtime::uplink
