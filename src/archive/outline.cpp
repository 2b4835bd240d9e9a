#include "archive/outline.h"

#include <algorithm>

namespace meshtime::archive {
namespace {

/// The latest segments are left out, as they are soon merged, and late receipts are for their entries.
constexpr std::size_t kRecent = 32;
/// Each takes about 200 bytes.
constexpr std::size_t kMostShelves = 1'000'000;

}  // namespace

std::shared_ptr<Outlines> Outlines::follow(std::shared_ptr<Outlines> earlier, const Segments& segments) {
  if (!earlier || std::ranges::mismatch(earlier->segments_, segments).in1 != earlier->segments_.end())
    earlier = std::make_shared<Outlines>();
  const std::lock_guard lock(earlier->mutex_);
  for (Segments& own = earlier->segments_; own.size() + kRecent < segments.size();)
    own.push_back(segments[own.size()]);
  return earlier;
}

std::size_t Outlines::size() const {
  const std::lock_guard lock(mutex_);
  return segments_.size();
}

std::shared_ptr<const Outlines::Outline> Outlines::of(
    DeviceId device, std::span<const std::shared_ptr<const Segment>> segments) {
  std::unique_lock lock(mutex_);
  const auto found = known_.find(device);
  std::shared_ptr<const Outline> known = found == known_.end() ? nullptr : found->second;
  lock.unlock();
  Outline made{.corrections = Segment::corrections()};
  if (known && known->corrections == made.corrections) {
    if (known->segments >= segments.size()) return known->segments == segments.size() ? known : nullptr;
    made = *known;
  }
  const std::size_t shelves = made.keys.size();
  for (const auto& segment : segments.subspan(std::exchange(made.segments, segments.size()))) {
    if (segment->is_retired()) continue;
    for (const auto listing = segment->listing(device); const Run& run : *listing) {
      auto& [first, last] = made.keys[{run.first_key.begin(), run.first_key.begin() + kShelfBytes}];
      if (first.empty() || run.first_key < first) first = run.first_key;
      if (last < run.last_key) last = run.last_key;
    }
  }
  known = std::make_shared<const Outline>(std::move(made));
  lock.lock();
  // Anybody may name a device, so an empty one counts too.
  shelves_ += known->keys.size() - shelves + (known_.contains(device) ? 0 : 1);
  if (shelves_ > kMostShelves) {
    known_.clear();
    shelves_ = known->keys.size();
  }
  return known_[device] = known;
}

}  // namespace meshtime::archive
