#include "host/linux/gateway_service.h"

#include <linux/sockios.h>
#include <sys/ioctl.h>

#include <algorithm>

#include "common/base/error.h"
#include "host/provision/folder.h"

namespace meshtime {
namespace {

/// About what the kernel charges a socket for a small datagram.
constexpr int kDatagramCharge = 1024;

/// Datagrams for dark addresses may fill only a quarter of the socket's buffer.
std::size_t room_for_probes(const Descriptor& socket) {
  int queued = 0;
  int buffer = 0;
  socklen_t size = sizeof buffer;
  if (ioctl(socket.get(), SIOCOUTQ, &queued) != 0 ||
      getsockopt(socket.get(), SOL_SOCKET, SO_SNDBUF, &buffer, &size) != 0)
    return 1;
  return static_cast<std::size_t>(std::max(buffer / 4 - queued, 0) / kDatagramCharge);
}

}  // namespace

GatewayService::GatewayService(const GatewayConfig& config, Platform& platform)
    : config_(config), platform_(platform) {}

GatewayService::~GatewayService() {
  // Nothing can end a thread that waits for a disk, and the device must stop or start again without it.
  if (writer_ && !writer_->stop()) std::ignore = writer_.release();
}

void GatewayService::start(Port& port) {
  port_ = &port;
  follow_roster();
}

HostTime GatewayService::next_wake() const {
  return port_->device().roster()->version() != roster_version_ ? HostTime{} : std::min(retry_at_, look_at_);
}

void GatewayService::on_wake() {
  for (Address& peer : config_.peers) peer.follow_interface();
  if (config_.listen && config_.listen->follow_interface() && socket_) {
    port_->unwatch(socket_.get());
    socket_ = Descriptor();
    retry_at_ = {};
  }
  if (port_->device().roster()->version() != roster_version_ || retry_at_ <= host_now()) follow_roster();
  if (!writer_) return;
  writer_->look_for_stall();
  look_at_ = host_now() + kRetryPeriod;
}

void GatewayService::follow_roster() {
  const Roster& roster = *port_->device().roster();
  roster_version_ = roster.version();
  retry_at_ = HostTime::never();
  if (writer_) writer_->follow_roster();
  if (!roster.entry(port_->report().device).value_or(RosterEntry{}).gateway) {
    if (config_.stated)
      spdlog::warn("[gateway] has no effect until the roster lists this device as a gateway");
    return;
  }
  if (!writer_)
    writer_ = std::make_unique<ArchiveWriter>(config_.archive, config_.mount_note, *port_, platform_);
  look_at_ = host_now() + kRetryPeriod;
  const auto keep_trying = [this](Trouble& trouble, void (GatewayService::*step)()) {
    try {
      (this->*step)();
      trouble.note("");
    } catch (const CounterBroken&) {
      throw;
    } catch (const std::runtime_error& error) {
      trouble.note(error.what());
      retry_at_ = host_now() + kRetryPeriod;
    }
  };
  if (config_.listen && !socket_) keep_trying(trouble_, &GatewayService::open_cable);
  if (config_.collector_key) keep_trying(collector_trouble_, &GatewayService::renew_collector);
}

void GatewayService::open_cable() {
  Descriptor opened = udp_listener(config_.listen.value());
  set_option(opened, SOL_SOCKET, SO_RCVBUF, 4 << 20);
  set_option(opened, SOL_SOCKET, SO_SNDBUF, 4 << 20);
  socket_ = std::move(opened);
  port_->watch(socket_.get(), [this] { receive(); });
}

void GatewayService::renew_collector() {
  const Roster& roster = port_->roster();
  const auto [device, key] = read_live_key(config_.collector_key.value(), roster);
  if (!roster.entry(device).value_or(RosterEntry{}).collector)
    throw BadInput(fmt::format("{} is not the key of a collector", config_.collector_key.value().string()));
  port_->device().set_collector(device, key, platform_.now());
}

void GatewayService::report(ipc::Report& report) const {
  trouble_.report(report);
  collector_trouble_.report(report);
  if (writer_ && !writer_->trouble().empty()) report.warnings.push_back(writer_->trouble());
}

void GatewayService::archive(ArchiveBatch batch) {
  if (writer_) writer_->add(std::move(batch));
}

void GatewayService::send(const CableMessage& message) {
  if (!socket_) return;
  for (const std::size_t address : book_.route(message.to, room_for_probes(socket_), host_now())) {
    const Address& peer = config_.peers[address];
    const bool sent =
        sendto(socket_.get(), message.bytes.data(), message.bytes.size(), 0, peer.get(), peer.size) >= 0;
    trouble_.note(sent ? "" : errno_text());
  }
}

void GatewayService::receive() {
  Bytes bytes(kMaxCableBytes);
  Address from{.size = sizeof(sockaddr_storage)};
  const ssize_t size = recvfrom(socket_.get(), bytes.data(), bytes.size(), 0,
                                reinterpret_cast<sockaddr*>(&from.storage), &from.size);
  const auto address =
      static_cast<std::size_t>(std::ranges::find(config_.peers, from) - config_.peers.begin());
  if (size < 0 || address == config_.peers.size()) return;
  bytes.resize(static_cast<std::size_t>(size));
  book_.on_datagram(address, host_now());
  if (const auto sender = port_->device().on_cable(bytes, platform_.now()))
    book_.on_gateway(address, *sender, host_now());
}

}  // namespace meshtime
