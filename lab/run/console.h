// `Control` for other threads, carried out on the conductor's.
#pragma once

#include <functional>
#include <mutex>
#include <set>

#include "lab/run/control.h"
#include "lab/run/stage.h"

namespace meshtime::lab::processes {

class Console final : public Control {
 public:
  /// The parts and the stage must outlive it.
  Console(Stage::Parts parts, Stage& stage, std::vector<DeviceNumber> devices)
      : parts_(parts), stage_(&stage), devices_(std::move(devices)) {}

  [[nodiscard]] const Scenario& scenario() const override { return parts_.mine->scenario(); }
  Snapshot snapshot() override;
  std::uint32_t inject(const std::string& toml) override;
  void end(std::uint32_t number) override;
  ipc::Stamped stamp(DeviceNumber device, const Digest& digest) override;

  // The rest are for the conductor's thread.
  /// Carries out the calls that are waiting.
  void serve();
  /// Refuses those calls, and all later ones.
  void close();
  /// Logs a flag that was raised or cleared.
  void note_flag(const entry::Flag& flag);
  /// Clears the flags that a dead device had raised.
  void drop_flags(DeviceNumber accuser);

 private:
  template <class Result>
  Result call(std::function<void(std::function<void(Result)>)> work);
  [[nodiscard]] Snapshot look() const;

  Stage::Parts parts_;
  Stage* stage_;
  std::vector<DeviceNumber> devices_;
  std::set<std::pair<DeviceNumber, DeviceNumber>> flags_;  ///< Accuser, then accused.
  std::mutex mutex_;
  std::vector<std::function<void()>> calls_;
  bool closed_ = false;
};

}  // namespace meshtime::lab::processes
