#include "host/linux/gateway_service.h"

#include <algorithm>

#include "host/provision/keys.h"

namespace meshtime {

GatewayService::GatewayService(const GatewayConfig& config, Platform& platform)
    : config_(config), platform_(platform) {
  if (config.collector_key) collector_key_ = read_key(*config.collector_key);
  if (!config.listen) return;
  socket_ = udp_listener(*config.listen);
  set_option(socket_, SOL_SOCKET, SO_RCVBUF, 4 << 20);
}

void GatewayService::start(Port& port) {
  port_ = &port;
  if (socket_) port.watch(socket_.get(), [this] { receive(); });
  on_wake();
}

HostTime GatewayService::next_wake() const {
  return port_->device().roster()->version() != roster_version_ ? HostTime{} : HostTime::never();
}

void GatewayService::on_wake() {
  const Roster& roster = *port_->device().roster();
  roster_version_ = roster.version();
  if (!roster.entry(port_->report().device).value_or(RosterEntry{}).gateway) {
    if (config_.stated)
      spdlog::warn("[gateway] has no effect until the roster lists this device as a gateway");
    return;
  }
  if (!writer_) writer_.emplace(config_.archive, config_.mount_note, *port_, platform_);
  if (!collector_key_) return;
  for (DeviceId device = 0; device < roster.size(); ++device) {
    const RosterEntry entry = roster.entry(device).value_or(RosterEntry{});
    if (entry.collector && !entry.revoked && entry.key == collector_key_->public_key)
      return port_->device().set_collector(device, *collector_key_, platform_.now());
  }
  spdlog::warn("{} is not the key of a collector in the roster", config_.collector_key->string());
}

void GatewayService::archive(ArchiveBatch batch) {
  if (writer_) writer_->add(std::move(batch));
}

void GatewayService::send(const CableMessage& message) {
  const auto known = addresses_.find(message.to);
  for (const Address& peer : config_.peers) {
    // Until it has been heard from, a gateway may be at any address that is not known to be another's.
    const auto is_here = [&](const auto& gateway) { return gateway.second == peer; };
    if (known != addresses_.end() ? !is_here(*known)
                                  : std::any_of(addresses_.begin(), addresses_.end(), is_here))
      continue;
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
  if (size < 0 || std::find(config_.peers.begin(), config_.peers.end(), from) == config_.peers.end()) return;
  bytes.resize(static_cast<std::size_t>(size));
  if (const auto sender = port_->device().on_cable(bytes, platform_.now())) addresses_[*sender] = from;
}

}  // namespace meshtime
