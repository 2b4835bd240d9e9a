// Zones and coordinates, as people write them. Errors are BadInput.
#pragma once

#include <map>

#include "device/roster/roster.h"

namespace meshtime {

inline constexpr std::size_t kMaxZonesBytes = 600;

/// The parts of a path such as `Level-3/East`, by their words and numbers alone. If `level 03` were
/// another zone than `Level-3`, a slip would leave a device out of a GO.
using ZonePath = std::vector<std::string>;
ZonePath zone_path(std::string_view zone);
/// True if `inner` is `outer`, or a part of it.
bool lies_in(const ZonePath& inner, const ZonePath& outer);
/// True if a device in the zones `outer` counts wherever one in `inner` does. One with none is everywhere.
bool covers(const std::vector<std::string>& outer, const std::vector<std::string>& inner);

/// Paths with `;` between them. They come back sorted, each once.
std::vector<std::string> parse_zones(std::string_view text);
std::string zones_text(const std::vector<std::string>& zones);

/// How many devices in service name each zone. Those with none count under the empty name.
std::map<std::string, std::size_t> count_zones(const Roster& roster);

/// Whether a number has a comma that cannot mark thousands.
bool has_decimal_comma(std::string_view metres);
/// From metres: all three, or none. `decimal_commas` if another number beside them has one.
std::optional<Coordinates> parse_position(const std::array<std::string_view, 3>& metres,
                                          bool decimal_commas = false);
std::string metres_text(std::int64_t millimetres);

}  // namespace meshtime
