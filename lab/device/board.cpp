#include "lab/device/board.h"

#include <linux/futex.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <bit>
#include <climits>
#include <cmath>
#include <memory>

#include "common/base/codec.h"
#include "common/base/error.h"

namespace meshtime::lab::processes {
namespace {

constexpr std::uint64_t kMagic = 0x6D74'626F'6172'6401;  // "mtboard", version 1.
constexpr std::size_t kHeaderBytes = 4096;
constexpr std::size_t kScriptBytes = std::size_t{256} << 20U;  // Only the pages in use take memory.

std::size_t bytes_for(DeviceNumber devices) {
  return kHeaderBytes +
         devices * (sizeof(Slot) + sizeof(Quay) + sizeof(Promise) + sizeof(RoughPlace) + sizeof(Route) +
                    sizeof(Neighbours)) +
         alignof(Slot) + kScriptBytes;
}

}  // namespace

void Antenna::post(const Signal& signal) {
  const std::uint64_t place = posted_.fetch_add(1, std::memory_order_relaxed);
  Cell& cell = cells_[place % cells_.size()];
  const auto words = std::bit_cast<Words>(signal);
  cell.number.store(0, std::memory_order_relaxed);
  std::atomic_thread_fence(std::memory_order_release);
  for (std::size_t i = 0; i < kWords; ++i) cell.words[i].store(words[i], std::memory_order_relaxed);
  cell.number.store(place + 1, std::memory_order_release);
}

std::optional<Signal> Antenna::read(std::uint64_t& cursor) const {
  const std::uint64_t posted = posted_.load(std::memory_order_acquire);
  if (posted - cursor > cells_.size()) cursor = posted - cells_.size();
  while (cursor < posted) {
    const Cell& cell = cells_[cursor++ % cells_.size()];
    if (cell.number.load(std::memory_order_acquire) != cursor) {
      if (cursor < posted) continue;
      --cursor;  // The newest is still being written.
      break;
    }
    Words words{};
    for (std::size_t i = 0; i < kWords; ++i) words[i] = cell.words[i].load(std::memory_order_relaxed);
    std::atomic_thread_fence(std::memory_order_acquire);
    if (cell.number.load(std::memory_order_relaxed) == cursor) return std::bit_cast<Signal>(words);
  }
  return std::nullopt;
}

Board::Board(DeviceNumber devices, double speed, std::uint32_t bind_address)
    : memory_(memfd_create("meshtime-board", MFD_CLOEXEC)) {
  if (!memory_ || ftruncate(fd(), static_cast<off_t>(bytes_for(devices))) != 0) {
    throw_errno("cannot make the lab's shared memory");
  }
  map(devices);
  std::construct_at(header_);
  header_->magic = kMagic;
  header_->devices = devices;
  header_->conductor = getpid();
  header_->bind_address = bind_address;
  header_->speed = speed;
}

Board::Board(int fd) {
  Header header;
  if (pread(fd, &header, sizeof header, 0) != sizeof header || header.magic != kMagic) {
    throw BadInput("only the lab starts a device process: try `meshtime-lab start`");
  }
  memory_ = Descriptor(fd);
  map(header.devices);
}

Board::~Board() { munmap(header_, size_); }

void Board::map(DeviceNumber devices) {
  size_ = bytes_for(devices);
  void* memory = mmap(nullptr, size_, PROT_READ | PROT_WRITE, MAP_SHARED, fd(), 0);
  if (memory == MAP_FAILED) throw_errno("cannot map the lab's shared memory");
  header_ = static_cast<Header*>(memory);
  // What every wake-up reads lies close together.
  std::size_t used = kHeaderBytes;
  const auto carve = [&]<class T>(std::span<T>& part) {
    used = (used + alignof(T) - 1) / alignof(T) * alignof(T);
    part = {reinterpret_cast<T*>(static_cast<std::uint8_t*>(memory) + used), devices};
    used += part.size_bytes();
  };
  carve(promises_);
  carve(routes_);
  carve(places_);
  carve(neighbours_);
  carve(slots_);
  carve(quays_);
  script_ = static_cast<std::uint8_t*>(memory) + used;
}

void Board::set_clock(std::uint64_t run, HostTime origin) {
  header_->run = run;
  header_->origin = origin;
}

void Board::open() {
  header_->opened.store(1, std::memory_order_release);
  syscall(SYS_futex, &header_->opened, FUTEX_WAKE, INT_MAX, nullptr, nullptr, 0);
}

void Board::wait_until_open() const {
  while (header_->opened.load(std::memory_order_acquire) == 0) {
    syscall(SYS_futex, &header_->opened, FUTEX_WAIT, 0, nullptr, nullptr, 0);
  }
}

HostTime Board::host_time(Nanos at) const {
  const double span = std::ceil(static_cast<double>(at) / header_->speed);
  if (at >= kForever || span >= static_cast<double>(kForever)) return HostTime::never();
  return header_->origin.load() + static_cast<Nanos>(span) + 1;
}

void Board::append(ByteView record) {
  Writer sized;
  sized.sized(record);
  const std::size_t used = script().size();
  if (sized.view().size() > kScriptBytes - used) throw BadInput("the lab has no room for more events");
  std::copy(sized.view().begin(), sized.view().end(), script_ + used);
  header_->script_bytes.store(used + sized.view().size(), std::memory_order_release);
}

}  // namespace meshtime::lab::processes
