// What a beacon carries for the groups layer: where its sender stands, and lines that a neighbour lacks.
#pragma once

#include <optional>
#include <vector>

#include "device/wire/datum.h"

namespace meshtime {

inline constexpr std::int64_t kDistancePerHop = 4;
inline constexpr std::int64_t kUnknownDistance = 4'095;
/// Every device may lead mesh time by this much without telling anybody.
inline constexpr std::int64_t kUsualLeadSeconds = 2;
inline constexpr std::int64_t kMaxLeadSeconds = 1'000'000;

/// For each member, the serial of the line that is held, or 0.
using Serials = std::array<std::uint8_t, kMaxMembers>;

/// The time of an earlier era that is far ahead of this one's.
struct EarlierEra {
  std::int64_t reached_s = 0;
  bool runs_on =
      false;  ///< It is what that time would be now. Otherwise it is the last that the sender knew.
};

/// The time that a device would start a group on, if it were alone.
struct Opinion {
  Pedigree pedigree = Pedigree::roster_date;
  Nanos ahead = 0;  ///< Of its counter. It is sent to the millisecond.
  std::int64_t ppb = 0;
};

/// A device's own bounds on mesh time, when its counter read `at`.
struct ToldMark {
  Counter at;
  Interval<MeshTime> bounds;
  bool carried = false;  ///< They come from its disk, by a calendar that may be wrong.
};

/// Stands for an era in every beacon. Only the authority makes eras, so nobody searches for two that share
/// it.
struct EraTag {
  std::uint32_t number = 0;
  std::uint32_t check = 0;  ///< The start of its name. A mine has only one era 0, which needs none.
  friend bool operator==(const EraTag&, const EraTag&) = default;
};

constexpr EraTag tag_of(EraId era) {
  return {era.number, era.number == 0 ? 0 : static_cast<std::uint32_t>(era.name.high >> 32U)};
}

/// No bound depends on any of it, but for `mine_wide`.
struct Position {
  bool orphan = true;    ///< It follows no live group, or only a pair.
  bool history = false;  ///< It knows that this era has had a time.
  EraTag era;
  /// It has lately seen, or heard from two, that this era's time is not far behind the last one's.
  bool carries_on = false;
  std::optional<EarlierEra> earlier_era;
  std::uint8_t rank = 0;  ///< The leading part of its group's.
  Serials followed{};
  std::optional<Serials> former;  ///< Of a group whose lease is still running.
  std::int64_t distance = kUnknownDistance;
  std::uint8_t reach = kUnknownReach;
  std::int64_t lead_s = kUsualLeadSeconds;   ///< The most that it lets its clock lead mesh time.
  std::optional<std::int64_t> regional_ppb;  ///< Less its group's turns.
  std::optional<ToldMark> mine_wide;         ///< While voters lack it.
  std::optional<Opinion> opinion;  ///< From an orphan, or a device that knows better than its group.
};

/// The group that some lines belong to.
enum class LinesOf : std::uint8_t { followed, former, chartered };

/// Lines that the sender believes. They stay encoded until the receiver knows which charter they go with.
struct Telling {
  LinesOf topic = LinesOf::followed;
  std::optional<Charter> charter;  ///< For the topic `chartered`.
  std::array<Bytes, kMaxMembers> lines;
};

struct News {
  Position position;
  std::vector<Telling> tellings;  ///< At most three.
};

/// With a charter, each line may be a change from the one before it, and otherwise from the one that is
/// `held`.
std::array<std::optional<Line>, kMaxMembers> lines_of(const Telling& telling, const Datum* held,
                                                      MeshTime born);

Bytes encode(const News& news);
std::optional<News> decode_news(ByteView payload);

}  // namespace meshtime
