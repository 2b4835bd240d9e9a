// An emulated gateway's cable to the archive, which a `gateway_down` event can cut.
#pragma once

#include <optional>

#include "host/gateway/archive_writer.h"

namespace meshtime::lab::processes {

/// In the mine's folder. The gateways of one host share it.
inline constexpr const char* kArchiveFolder = "surface-archive";

class Cable {
 public:
  /// It starts cut. The port and the platform must outlive it.
  Cable(std::filesystem::path archive, Port& port, Platform& platform, ArchiveWriter::Archived archived)
      : archive_(std::move(archive)), port_(port), platform_(platform), archived_(std::move(archived)) {}

  [[nodiscard]] bool up() const { return up_; }
  /// Tells the device of any change, and of batches that were refused.
  void follow(bool up);
  void archive(ArchiveBatch batch);

 private:
  std::filesystem::path archive_;
  Port& port_;
  Platform& platform_;
  ArchiveWriter::Archived archived_;
  bool up_ = false;
  std::optional<ArchiveWriter> writer_;
  std::vector<std::uint64_t> refused_;
};

}  // namespace meshtime::lab::processes
