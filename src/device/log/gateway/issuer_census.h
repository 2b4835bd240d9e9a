// Lists the devices of which a gateway's archive has any log, so that other gateways ask it only about those.
#pragma once

#include "device/log/cable.h"
#include "device/net/gateway/cable_peers.h"

namespace meshtime {

/// It goes over the archive at each start, and whenever that has been changed.
class IssuerCensus {
 public:
  /// `last_token` is shared with all else that asks the archive.
  IssuerCensus(const net::Context& context, net::CablePeers& peers, std::vector<ArchiveBatch>& output,
               std::uint64_t& last_token)
      : context_(context), peers_(peers), output_(output), last_token_(last_token) {}

  /// Call at least every few seconds.
  void run();
  [[nodiscard]] bool awaits(std::uint64_t token) const { return token == token_; }
  void on_archived(const std::optional<LogHolding>& holding);

 private:
  void ask();

  const net::Context& context_;
  net::CablePeers& peers_;
  std::vector<ArchiveBatch>& output_;
  std::uint64_t& last_token_;
  std::optional<std::uint16_t> edition_;
  LogId after_;
  std::optional<std::uint64_t> token_;
  Uptime ask_at_;
};

}  // namespace meshtime
