#include "lab/device/cable.h"

#include <utility>

namespace meshtime::lab::processes {

void Cable::follow(bool up) {
  const bool changed = std::exchange(up_, up) != up;
  if (!writer_) {
    // It tells the device itself when it has opened the archive.
    if (up) writer_.emplace(archive_, std::filesystem::path(), port_, platform_, archived_);
  } else if (changed || !refused_.empty()) {
    port_.device().set_cable(up, platform_.now());
  }
  for (const std::uint64_t token : std::exchange(refused_, {}))
    port_.device().on_archived(token, std::nullopt, platform_.now());
}

void Cable::archive(ArchiveBatch batch) {
  if (up_ && writer_) return writer_->add(std::move(batch));
  refused_.push_back(batch.token);
}

}  // namespace meshtime::lab::processes
