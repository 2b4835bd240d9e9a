// What a device does with its cable and its archive, while the roster makes it a gateway.
#pragma once

#include "device/log/gateway/archiver.h"
#include "device/net/net.h"

namespace meshtime {

/// On any other device it only remembers what the driver has said.
class GatewayDesk {
 public:
  GatewayDesk(Context& context, net::Net& network, Replicator& replicator, std::vector<ArchiveBatch>& output)
      : context_(context), network_(network), replicator_(replicator), output_(output) {}

  /// Takes on or gives up a gateway's work, here and in the network.
  void follow_roster();
  void set_cable(bool up);
  void set_faulty(bool faulty) { faulty_ = faulty; }
  void set_collector(DeviceId collector, const KeyPair& key);
  void inherit(const GatewayDesk& last);

  void on_request(net::Packet packet);
  /// Returns the sender, if it is proven.
  std::optional<DeviceId> on_cable(ByteView bytes, std::vector<Bulletin>& bulletins);
  void on_archived(std::uint64_t token, const std::optional<LogHolding>& holding);
  void on_archive_changed();
  void run();
  [[nodiscard]] Deadline next_timer() const { return archiver_ ? archiver_->next_timer() : Deadline(); }

  [[nodiscard]] bool is_failing() const;
  [[nodiscard]] std::optional<MineReport> report(Uptime now) const;

 private:
  Context& context_;
  net::Net& network_;
  Replicator& replicator_;
  std::vector<ArchiveBatch>& output_;
  std::optional<Archiver> archiver_;
  bool cable_up_ = false;
  bool faulty_ = false;
  Uptime refilling_until_;  ///< By then the devices will have said what the archive has lost.
  std::optional<std::pair<DeviceId, KeyPair>> collector_;
};

}  // namespace meshtime
