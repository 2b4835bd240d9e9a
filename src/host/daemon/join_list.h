// The requests to join that a gateway has lately heard of.
#pragma once

#include <deque>
#include <map>

#include "device/net/join_request.h"
#include "host/ipc/protocol.h"

namespace meshtime {

/// Each device that hears newcomers has a part of its own, so a flood displaces only what is heard beside it.
class JoinList {
 public:
  static constexpr Nanos kListedFor = 1'800 * kSecond;
  static constexpr std::size_t kMaxHeardByOne = 1'024;
  static constexpr std::size_t kMaxRequests = 32'768;

  void add(const JoinRequest& request, Counter now);
  /// The latest first. Some may have been admitted since.
  [[nodiscard]] ipc::Newcomers list(Counter now) const;

 private:
  struct Heard {
    PublicKey key{};
    Counter at;
  };

  std::map<DeviceId, std::deque<Heard>> heard_;  ///< The oldest first.
  std::size_t size_ = 0;
};

}  // namespace meshtime
