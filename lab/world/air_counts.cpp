#include "lab/world/air_counts.h"

#include <fmt/core.h>

#include <string_view>

namespace meshtime::lab {
namespace {

constexpr std::array<std::string_view, AirCounts::kFates> kFateNames{
    "heard",       "missed_asleep", "missed_other_channel", "missed_deaf",         "missed_collision",
    "missed_loss", "missed_fade",   "missed_jam",           "missed_other_traffic"};
constexpr std::array<std::string_view, AirCounts::kDrops> kDropNames{
    "air_busy", "other_traffic", "radio_busy", "too_soon", "work_not_done", "queue_full", "impossible"};
constexpr std::array<std::string_view, 7> kKindNames{"beacon", "votes",  "map",     "roster",
                                                     "record", "uplink", "greeting"};
constexpr std::array<std::string_view, AirCounts::kDepartures> kDepartureNames{"queued", "timed", "answer"};

std::string name_at(std::size_t index) {
  if (index < kFateNames.size()) return std::string(kFateNames.at(index));
  index -= kFateNames.size();
  if (index < kDropNames.size()) return fmt::format("dropped_{}", kDropNames.at(index));
  index -= kDropNames.size();
  const std::size_t kind = index / kDepartureNames.size();
  const std::string_view departure = kDepartureNames.at(index % kDepartureNames.size());
  return kind < kKindNames.size() ? fmt::format("sent_{}_{}", kKindNames.at(kind), departure)
                                  : fmt::format("sent_kind{}_{}", kind, departure);
}

}  // namespace

void AirCounts::add_to(std::map<std::string, double>& figures) const {
  for (std::size_t index = 0; index < all.size(); ++index) {
    if (all.at(index) > 0) figures["air_" + name_at(index)] += static_cast<double>(all.at(index));
  }
}

}  // namespace meshtime::lab
