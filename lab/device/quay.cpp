#include "lab/device/quay.h"

#include <algorithm>
#include <cstring>

namespace meshtime::lab::processes {
namespace {

template <class T>
ByteView memory_of(std::span<const T> items) {
  static_assert(std::is_trivially_copyable_v<T>);
  return {reinterpret_cast<const std::uint8_t*>(items.data()), items.size_bytes()};
}

}  // namespace

void Consignment::write(Writer& out) const {
  out.sized(memory_of(std::span(&label, 1)));
  out.sized(memory_of(std::span(links)));
  out.sized(bytes);
}

bool Consignment::read(Reader& in) {
  const ByteView head = in.sized();
  const ByteView list = in.sized();
  bytes = in.sized();
  if (!in.ok() || head.size() != sizeof label || list.empty() || list.size() % sizeof(Link) != 0)
    return false;
  std::memcpy(&label, head.data(), head.size());
  links.resize(list.size() / sizeof(Link));
  std::memcpy(links.data(), list.data(), list.size());
  return true;
}

void Quay::put(const Consignment& consignment) {
  Writer out;
  consignment.write(out);
  const ByteView bytes = out.view();
  const std::uint64_t written = written_.load(std::memory_order_relaxed);
  if (written + bytes.size() - taken_.load(std::memory_order_acquire) > ring_.size()) return;
  const std::size_t at = written % ring_.size();
  const std::size_t to_end = std::min(bytes.size(), ring_.size() - at);
  std::ranges::copy(bytes.first(to_end), &ring_[at]);
  std::ranges::copy(bytes.subspan(to_end), ring_.begin());
  written_.store(written + bytes.size(), std::memory_order_release);
}

void Quay::take(Bytes& all) {
  const std::uint64_t taken = taken_.load(std::memory_order_relaxed);
  all.resize(written_.load(std::memory_order_acquire) - taken);
  if (all.empty()) return;
  const std::size_t at = taken % ring_.size();
  const std::size_t to_end = std::min(all.size(), ring_.size() - at);
  std::copy_n(ring_.begin(), all.size() - to_end, std::copy_n(&ring_[at], to_end, all.begin()));
  taken_.store(taken + all.size(), std::memory_order_release);
}

}  // namespace meshtime::lab::processes
