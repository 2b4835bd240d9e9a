// The growing end of one of this start's logs.
#pragma once

#include "device/log/context.h"

namespace meshtime {

class LogWriter {
 public:
  LogWriter(Context& context, Stream stream)
      : context_(context), log_{context.self(), context.boot(), stream} {}

  /// Gives an entry its place, link, terms and signature. `parts` become its evidence.
  OpenedEntry seal(Entry entry, const std::vector<Blob>& parts);

  [[nodiscard]] const LogId& log() const { return log_; }
  [[nodiscard]] Seq size() const { return size_; }

 private:
  Context& context_;
  LogId log_;
  Seq size_ = 0;
  Digest head_{};
};

}  // namespace meshtime
