#include "host/linux/disk_spool.h"

#include <fcntl.h>
#include <sys/mman.h>
#include <unistd.h>

#include <cstdlib>

#include "device/roster/format.h"

namespace meshtime {
namespace {

using roster_format::kMaxFileBytes;

constexpr std::size_t kMostInMemory = std::size_t{4} << 20U;

}  // namespace

bool DiskSpool::append(ByteView bytes) {
  if (!mapped_ && view().size() + bytes.size() <= kMostInMemory) return Spool::append(bytes);
  return (mapped_ || move_to_disk()) && write(bytes);
}

void DiskSpool::clear() {
  Spool::clear();
  mapped_.reset();
  file_ = Descriptor();
}

bool DiskSpool::move_to_disk() {
  std::string name = folder_ / ".spool.XXXXXX";
  file_ = Descriptor(mkostemp(name.data(), O_CLOEXEC));
  size_ = 0;
  if (!file_ || unlink(name.c_str()) != 0 || !write(Spool::view())) return false;
  void* start = mmap(nullptr, kMaxFileBytes, PROT_READ, MAP_SHARED, file_.get(), 0);
  if (start == MAP_FAILED) return false;
  mapped_.reset(static_cast<const std::uint8_t*>(start),
                [start](const std::uint8_t*) { munmap(start, kMaxFileBytes); });
  Spool::clear();
  return true;
}

bool DiskSpool::write(ByteView bytes) {
  if (size_ + bytes.size() > kMaxFileBytes ||
      pwrite(file_.get(), bytes.data(), bytes.size(), static_cast<off_t>(size_)) != std::ssize(bytes))
    return false;
  size_ += bytes.size();
  return true;
}

}  // namespace meshtime
