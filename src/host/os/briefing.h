// What a daemon tells a program that it has started, over the socket between them. Each briefing replaces the
// last. It travels as a file in memory, so the daemon never waits for the reader, however long it is.
#pragma once

#include <memory>
#include <mutex>

#include "common/base/bytes.h"
#include "host/os/descriptor.h"

namespace meshtime {

/// False if it could not be sent at once.
[[nodiscard]] bool send_briefing(const Descriptor& line, ByteView bytes);

/// The program's end, which is its standard input. Safe from any thread.
class Briefings {
 public:
  /// Null before the first. It is never older than one that was sent before the call.
  std::shared_ptr<const Bytes> latest();
  /// Returns once the daemon has gone.
  void follow();

 private:
  /// False at the line's end.
  bool take();

  std::mutex mutex_;
  std::shared_ptr<const Bytes> latest_;
};

}  // namespace meshtime
