// The requests to join that a gateway has lately heard of.
#pragma once

#include <deque>
#include <map>

#include "device/net/join_request.h"
#include "host/ipc/protocol.h"

namespace meshtime {

/// Each device that hears newcomers has a part of its own, so a flood displaces only what is heard beside it.
/// Each gateway that tells of them has its own parts, so a liar displaces only its own word.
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

  struct Told {
    std::map<DeviceId, std::deque<Heard>> parts;  ///< The oldest first.
    std::size_t size = 0;
  };

  std::map<DeviceId, Told> told_;  ///< By gateway.
  std::size_t size_ = 0;
};

}  // namespace meshtime
