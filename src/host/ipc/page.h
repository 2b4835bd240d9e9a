// The shared page: a device's outlook in memory that clients map, so that reading the time makes no system
// call.
#pragma once

#include <filesystem>
#include <memory>
#include <optional>
#include <span>

#include "common/base/outlook.h"
#include "host/ipc/protocol.h"
#include "host/os/host_clock.h"

namespace meshtime::ipc {

/// A link in the device's folder to a file in memory, so that no disk wait or flash wear comes of it.
inline constexpr const char* kPageFile = "page";

/// What the page holds.
struct Snapshot {
  HostCounter counter;
  Outlook outlook;
};

/// Follows the daemon through restarts by itself. Safe to share between threads, and never waits for the
/// daemon.
class PageReader {
 public:
  /// Succeeds whether or not there is a page yet.
  explicit PageReader(std::filesystem::path folder);
  ~PageReader();
  PageReader(const PageReader&) = delete;
  PageReader& operator=(const PageReader&) = delete;

  /// The answer now. It widens and then refuses if the daemon is paused or was killed. Absent if there is no
  /// page whose counter this process can read, so that the caller must use the socket: the device's
  /// oscillator is not the host's, the daemon has shut down, or the host has since rebooted or been
  /// suspended.
  [[nodiscard]] std::optional<Answer> now() const;
  /// The counter now. Absent in the same cases. `lapsed` says that the daemon is paused or dead.
  [[nodiscard]] std::optional<Captured> capture(bool* lapsed = nullptr) const;
  /// What both are made from: the newest snapshot, and a counter reading taken while it was the newest.
  /// Past its horizon, the outlook is continued by any that was assured.
  [[nodiscard]] bool read(Snapshot& snapshot, Counter& now) const;

 private:
  class Impl;
  std::unique_ptr<Impl> impl_;
};

/// The daemon's end. It retires any earlier page of the folder, and its own when it is destroyed.
class PageWriter {
 public:
  /// Throws std::system_error.
  PageWriter(const std::filesystem::path& folder, const HostCounter& counter, const Outlook& first);
  ~PageWriter();
  PageWriter(const PageWriter&) = delete;
  PageWriter& operator=(const PageWriter&) = delete;

  void publish(const HostCounter& counter, const Outlook& outlook);
  /// Leaves these beside the page, for as long as its outlooks' `assured_ms` lets readers use them. They are
  /// end to end, and of one length. Throws std::runtime_error, and then leaves the last in place.
  void assure(std::span<const Outlook> outlooks);
  /// Until the next `publish`, no reader that starts after this returns gets an answer for a later reading.
  void end_at(Counter last);

 private:
  class Impl;
  std::unique_ptr<Impl> impl_;
};

}  // namespace meshtime::ipc
