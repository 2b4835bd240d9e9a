// A provisioned device folder, and the questions that tests ask its daemon.
#pragma once

#include <thread>

#include "device/roster/test_mine.h"
#include "host/ipc/connection.h"
#include "host/os/host_clock.h"
#include "host/os/test_folder.h"
#include "host/provision/folder.h"
#include "host/provision/keys.h"

namespace meshtime {

inline constexpr Nanos kTestPatience = 180 * kSecond;

/// Throws if `holds` does not come true. A daemon that cannot be reached yet counts as false.
inline void await(const char* what, const std::function<bool()>& holds) {
  for (const HostTime deadline = host_now() + kTestPatience; host_now() < deadline;) {
    try {
      if (holds()) return;
    } catch (const ipc::Unreachable&) {
    }
    std::this_thread::sleep_for(std::chrono::milliseconds(5));
  }
  throw std::runtime_error(std::string("gave up waiting until ") + what);
}

class TestDevice {
 public:
  TestDevice(const Roster& roster, DeviceId device) {
    write_key(folder.path / kKeyFile, test_key(device));
    save_roster(folder.path / kRosterFile, roster);
  }

  template <class Reply>
  [[nodiscard]] Reply ask(ipc::RequestBody request) const {
    return std::get<Reply>(ipc::Connection(folder.path).call(std::move(request), kTestPatience));
  }
  [[nodiscard]] Answer now() const { return ask<Answer>(ipc::Now{}); }
  [[nodiscard]] ipc::Report report() const { return ask<ipc::Report>(ipc::AskReport{}); }
  [[nodiscard]] ipc::Stamped stamp(const ipc::Event& event = {}) const {
    return ask<ipc::Stamped>(ipc::Stamp{{event}});
  }

  TestFolder folder;
};

}  // namespace meshtime
