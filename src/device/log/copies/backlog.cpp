#include "device/log/copies/backlog.h"

#include <algorithm>

namespace meshtime {
namespace {

constexpr Nanos kCountEvery = 30 * kSecond;
/// Holders change only for so large a part of the backlog, as long runs cost less on the air and in the
/// index.
constexpr std::uint64_t kSteps = 32;

}  // namespace

void Backlog::run() {
  if (context_.now - counts_.back().at < kCountEvery) return;
  std::uint64_t entries = 0;
  std::uint64_t bytes = 0;
  std::map<DeviceId, std::uint64_t> held;
  for (const auto& [log, state] : store_.own_logs()) {
    const RangeSet waiting = log.stream == Stream::stamps ? state.stored - state.archived() : RangeSet();
    if (waiting.empty()) continue;
    entries += waiting.count();
    bytes += state.bytes / state.stored.count() * waiting.count();
    // A neighbour may be a far holder too, and then says all that it has as either.
    std::map<DeviceId, RangeSet> places;
    for (const Copy& copy : state.copies) places[copy.device] = places[copy.device] | (copy.held & waiting);
    for (const auto& [holder, its] : places) held[holder] += its.count();
  }
  std::ranges::rotate(counts_, counts_.begin() + 1);
  counts_.back() = {context_.now, entries};
  if (entries < kLong) short_at_ = context_.now;
  if (bytes < store_.room().least_share() / 4 || context_.moves()) return loads_.clear();
  for (const auto& [holder, count] : held) loads_[holder] = std::max(loads_[holder], count);
}

void Backlog::on_receipt(DeviceId holder) {
  if (is_heavy()) ++loads_[holder];
}

std::optional<Nanos> Backlog::drains_in() const {
  const Count& last = counts_.back();
  const Count& most = *std::ranges::max_element(counts_, {}, &Count::entries);
  if (last.entries < kLong || most.entries == last.entries) return std::nullopt;
  const auto seconds = static_cast<std::uint64_t>((last.at - most.at) / kSecond);
  return static_cast<Nanos>(
             std::min<std::uint64_t>(last.entries * seconds / (most.entries - last.entries), INT32_MAX)) *
         kSecond;
}

std::uint64_t Backlog::load_on(DeviceId holder) const {
  const auto found = loads_.find(holder);
  return found == loads_.end() ? 0 : found->second / (counts_.back().entries / kSteps + 1);
}

}  // namespace meshtime
