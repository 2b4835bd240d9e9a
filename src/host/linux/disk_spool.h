// Where a newcomer puts a roster together. Anybody may offer one, so only its start is kept in memory.
#pragma once

#include <filesystem>

#include "device/join/newcomer.h"
#include "host/os/descriptor.h"

namespace meshtime {

/// The rest goes to a file with no name in `folder`, which nothing outlasts.
class DiskSpool final : public join::Spool {
 public:
  explicit DiskSpool(std::filesystem::path folder) : folder_(std::move(folder)) {}

  bool append(ByteView bytes) override;
  void clear() override;
  [[nodiscard]] ByteView view() const override {
    return mapped_ ? ByteView(mapped_.get(), size_) : Spool::view();
  }

 private:
  bool move_to_disk();
  bool write(ByteView bytes);

  std::filesystem::path folder_;
  Descriptor file_;
  std::shared_ptr<const std::uint8_t> mapped_;
  std::size_t size_ = 0;
};

}  // namespace meshtime
