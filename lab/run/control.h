// How a page or a test looks at a mine that is up, and acts on it.
#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "common/base/answer.h"
#include "common/base/error.h"
#include "common/crypto/crypto.h"
#include "host/ipc/protocol.h"
#include "lab/world/scenario.h"

namespace meshtime::lab {

/// What was asked for may have been done, or may yet be.
struct UnknownOutcome : BadInput {
  using BadInput::BadInput;
};

struct DeviceView {
  DeviceNumber device = 0;
  Place place;
  bool running = false;
  bool flagged = false;  ///< Some device on this host accuses it.
  Nanos answered = 0;    ///< The instant of `answer`.
  Answer answer;         ///< From the latest round.
};

/// An event that has been decided and has not ended.
struct ActiveEvent {
  std::uint32_t number = 0;
  bool injected = false;  ///< It came from `inject`, not from the scenario.
  Event event;
  std::vector<DeviceNumber> devices;
};

struct Snapshot {
  Nanos now = 0;
  std::vector<DeviceView> devices;  ///< This host's, by number.
  std::vector<ActiveEvent> events;
};

/// Safe to call from any thread but the lab's own. Calls throw BadInput, naming the cause.
class Control {
 public:
  virtual ~Control() = default;

  [[nodiscard]] virtual const Scenario& scenario() const = 0;
  virtual Snapshot snapshot() = 0;
  /// Starts an event within a second. `toml` holds the keys of an `[[event]]` table, without `at_s`.
  virtual std::uint32_t inject(const std::string& toml) = 0;
  /// Ends an injected `cut` or `lie`.
  virtual void end(std::uint32_t number) = 0;
  /// Waits up to 10 s, and then throws. A stamp that was not issued has its `error` set.
  virtual ipc::Stamped stamp(DeviceNumber device, const Digest& digest) = 0;
};

}  // namespace meshtime::lab
