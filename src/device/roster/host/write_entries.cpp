#include <fmt/core.h>

#include "common/base/error.h"
#include "device/roster/format.h"

namespace meshtime::roster_format {
namespace {

template <std::size_t Size>
void write_text(Writer& out, const char* what, const std::string& text) {
  if (text.size() > Size)
    throw BadInput(fmt::format("the {} \"{}\" is longer than {} bytes", what, text, Size));
  std::array<std::uint8_t, Size> padded{};
  std::copy(text.begin(), text.end(), padded.begin());
  out.raw(padded);
}

}  // namespace

void write_entry(Writer& out, const RosterEntry& entry) {
  if (entry.revoked) throw BadInput("a device cannot be enrolled as revoked");
  const unsigned kind = entry.vehicle ? kVehicle : 0;
  out.raw(entry.key);
  out.byte(static_cast<std::uint8_t>((entry.collector ? kCollector : kind) | (entry.anchor ? kAnchor : 0) |
                                     (entry.gateway ? kGateway : 0)));
  write_text<kMaxNameBytes>(out, "name", entry.name);
}

void write_place(Writer& out, DeviceId device, const std::string& place) {
  out.word(device);
  write_text<kMaxPlaceBytes>(out, "place", place);
}

}  // namespace meshtime::roster_format
