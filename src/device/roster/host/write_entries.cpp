#include <fmt/core.h>

#include "common/base/error.h"
#include "device/roster/items.h"

namespace meshtime::roster_format {
namespace {

void check_size(const char* what, const std::string& text, std::size_t most) {
  if (text.size() > most)
    throw BadInput(fmt::format("the {} \"{}\" is longer than {} bytes", what, text, most));
}

template <std::size_t Size>
void write_text(Writer& out, const char* what, const std::string& text) {
  check_size(what, text, Size);
  std::array<std::uint8_t, Size> padded{};
  std::copy(text.begin(), text.end(), padded.begin());
  out.raw(padded);
}

Bytes packed_after(const Item& before, const Item& item) {
  const auto shared =
      static_cast<std::size_t>(std::ranges::mismatch(item.value, before.value).in1 - item.value.begin());
  Writer out;
  out.varint(item.device - before.device);
  out.varint(shared);
  out.sized(ByteView(item.value).subspan(shared));
  return out.take();
}

}  // namespace

std::uint8_t flags_of(const RosterEntry& entry) {
  const unsigned kind = entry.vehicle ? kVehicle : 0;
  return static_cast<std::uint8_t>((entry.collector ? kCollector : kind) | (entry.anchor ? kAnchor : 0) |
                                   (entry.gateway ? kGateway : 0) | (entry.parked ? kParked : 0));
}

void write_entry(Writer& out, const RosterEntry& entry) {
  if (entry.revoked) throw BadInput("a device cannot be enrolled as revoked");
  out.raw(entry.key);
  out.byte(flags_of(entry));
  write_text<kMaxNameBytes>(out, "name", entry.name);
}

void write_place(Writer& out, DeviceId device, const std::string& place) {
  out.word(device);
  write_text<kMaxPlaceBytes>(out, "place", place);
}

std::vector<Bytes> pack(std::vector<Item> items) {
  std::ranges::stable_sort(items, {}, &Item::device);
  std::vector<Bytes> blocks;
  for (std::size_t at = 0; at < items.size(); ++at) {
    const Bytes next = at == 0 ? Bytes() : packed_after(items[at - 1], items[at]);
    if (at == 0 || blocks.back().size() + next.size() > kMaxPayloadBytes) {
      blocks.push_back(packed_after({}, items[at]));
    } else {
      blocks.back().insert(blocks.back().end(), next.begin(), next.end());
    }
  }
  return blocks;
}

Bytes site_value(const Site& site) {
  Writer out;
  for (const std::string& zone : site.zones) {
    if (zone.empty()) throw BadInput("a zone needs a name");
    out.sized(bytes_of(zone));
  }
  out.byte(0);
  if (site.position) {
    for (const std::int64_t coordinate : *site.position) out.zigzag(coordinate);
  }
  if (out.view().size() > kMaxValueBytes)
    throw BadInput(fmt::format("a device's zones and position take more than {} bytes", kMaxValueBytes));
  return out.take();
}

Bytes links_value(DeviceId device, std::span<const DeviceId> rising) {
  if (rising.size() > kMaxLinks)
    throw BadInput(fmt::format("device {} has more than {} links", device, kMaxLinks));
  Writer out;
  if (!rising.empty()) out.zigzag(std::int64_t{rising.front()} - device);
  for (std::size_t at = 1; at < rising.size(); ++at) out.varint(rising[at] - rising[at - 1] - 1);
  return out.take();
}

Bytes cover_value(const LogCover& cover) {
  Writer out;
  out.word(cover.boot);
  out.byte(cover.stream);
  out.varint(cover.first);
  out.varint(cover.end);
  out.raw(cover.root);
  out.raw(cover.last);
  return out.take();
}

Bytes name_value(const std::string& name) {
  check_size("name", name, kMaxNameBytes);
  return {name.begin(), name.end()};
}

}  // namespace meshtime::roster_format
