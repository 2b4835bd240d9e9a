// Whether anything proves where a far holder lies. The way that relays find may have gone round a loop.
#pragma once

#include "device/log/exchange/replicator.h"

namespace meshtime {

/// The survey can prove it. With none, two walks can in a plain tunnel: one to the holder, which measures the
/// way, and one in the other direction, which must not meet it. See device/net/walk.h.
class FarPlaces {
 public:
  FarPlaces(Context& context, const LogStore& store, Replicator& replicator, net::Surroundings& surroundings)
      : context_(context), store_(store), replicator_(replicator), surroundings_(surroundings) {}

  [[nodiscard]] bool is_proven(const Copy& far) const;
  /// A way has opened, which may close a loop.
  void forget();
  /// About once a second.
  void run();

 private:
  struct Walked {
    DeviceId holder = 0;
    std::size_t distance = 0;  ///< In devices, and 0 unless both walks succeeded.
    bool ends_behind = false;  ///< On the other side, the tunnel ends.
    int failures = 0;
    Uptime again_at;
  };

  [[nodiscard]] bool is_surveyed(const Copy& far) const;
  Walked& walked(DeviceId holder);
  /// `distance` is 0 for the first walk, and what that has proven for the second.
  void walk(net::Heading heading, DeviceId holder, std::size_t distance);
  void on_walked(const Statement* said, std::size_t length, DeviceId holder, std::size_t distance);

  Context& context_;
  const LogStore& store_;
  Replicator& replicator_;
  net::Surroundings& surroundings_;
  std::vector<Walked> walked_;
  Deadline look_at_ = Uptime{};  ///< Not set during a walk.
  Replicator::Ticket walking_ = 0;
  Uptime opened_at_;
  Uptime ran_at_;
  Nanos listened_ = 0;         ///< At the last run.
  bool has_listened_ = false;  ///< For any doubt of the survey, since its start or a long pause.
};

}  // namespace meshtime
