#include "lab/device/ear.h"

#include <algorithm>
#include <bit>

namespace meshtime::lab::processes {
namespace {

/// A sound counter is out by less than one part in so many.
constexpr Nanos kDrift = 2'000;

}  // namespace

void Ear::plan(std::span<const Listening> spans, Counter reading, Nanos now, Nanos margin) {
  constexpr Nanos kFurthest = static_cast<Nanos>(kLast) * kUnit;
  const auto ahead = [&](Counter at) { return std::clamp(at, reading, reading + kFurthest) - reading; };
  const auto units = [&](Nanos span) {
    return static_cast<std::uint64_t>(std::clamp<Nanos>(span, 0, kFurthest) / kUnit);
  };
  // An earlier process may have died half way.
  const std::uint32_t writing = version_.load(std::memory_order_relaxed) | 1U;
  version_.store(writing, std::memory_order_relaxed);
  std::atomic_thread_fence(std::memory_order_release);
  std::uint16_t count = 0;
  Nanos known = kFurthest;
  Nanos ends = 0;
  for (const auto& [span, channel] : spans) {
    const Nanos begins = ahead(span.earliest) - ahead(span.earliest) / kDrift - margin;
    ends = std::max(ends, ahead(span.latest) + ahead(span.latest) / kDrift + margin);
    if (count == spans_.size()) {
      known = begins;
      break;
    }
    const Span packed{units(begins) & kLast, units(ends) & kLast, channel};
    spans_[count++].store(std::bit_cast<std::uint64_t>(packed), std::memory_order_relaxed);
  }
  count_.store(count, std::memory_order_relaxed);
  from_.store(now, std::memory_order_relaxed);
  until_.store(now + known, std::memory_order_relaxed);
  version_.store(writing + 1, std::memory_order_release);
}

bool Ear::may_hear(std::uint8_t channel, Nanos start) const {
  const std::uint32_t version = version_.load(std::memory_order_acquire);
  const Nanos from = from_.load(std::memory_order_relaxed);
  if (version % 2 != 0 || open_.load(std::memory_order_relaxed) ||
      (expected_.load(std::memory_order_relaxed) & bit(channel)) != 0 || start < from ||
      start >= until_.load(std::memory_order_relaxed)) {
    return true;
  }
  const auto at = static_cast<std::uint64_t>((start - from) / kUnit);
  const auto read = [](const auto& word) {
    return std::bit_cast<Span>(word.load(std::memory_order_relaxed));
  };
  const auto spans = std::span(spans_).first(count_.load(std::memory_order_relaxed));
  auto span = std::ranges::partition_point(spans, [&](const auto& word) { return read(word).ends < at; });
  for (; span != spans.end() && read(*span).begins <= at; ++span) {
    if (read(*span).channel == channel) return true;
  }
  std::atomic_thread_fence(std::memory_order_acquire);
  return version_.load(std::memory_order_relaxed) != version;
}

}  // namespace meshtime::lab::processes
