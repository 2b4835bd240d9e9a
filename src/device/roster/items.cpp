#include "device/roster/items.h"

#include <utility>

namespace meshtime::roster_format {

bool Items::next() {
  if (in_.rest().empty()) return false;
  if (each_ != 0) {
    device_ = in_.word<DeviceId>();
    value_ = in_.raw(each_ - sizeof(DeviceId));
    return in_.ok();
  }
  device_ += static_cast<DeviceId>(in_.varint(kMaxDevices));
  const auto shared = static_cast<std::size_t>(in_.varint(value_.size()));
  const ByteView before = std::exchange(value_, in_.sized()).first(shared);
  // Most of a survey's values share nothing, and need no copy.
  if (shared > 0) {
    before.data() == unpacked_.data() ? unpacked_.resize(shared)
                                      : unpacked_.assign(before.begin(), before.end());
    unpacked_.insert(unpacked_.end(), value_.begin(), value_.end());
    value_ = unpacked_;
  }
  if (value_.size() > kMaxValueBytes) in_.fail();
  return in_.ok();
}

Site read_site(Reader& in) {
  Site site;
  for (ByteView zone = in.sized(); !zone.empty(); zone = in.sized())
    site.zones.emplace_back(zone.begin(), zone.end());
  if (!in.rest().empty())
    site.position = {in.zigzag(kMaxCoordinate), in.zigzag(kMaxCoordinate), in.zigzag(kMaxCoordinate)};
  return site;
}

std::vector<DeviceId> read_links(Reader& in, DeviceId device) {
  std::vector<DeviceId> links;
  while (!in.rest().empty()) {
    const std::int64_t next =
        links.empty() ? device + in.zigzag(kMaxDevices) : links.back() + 1 + in.natural(kMaxDevices);
    if (next < 0 || next == device || links.size() == kMaxLinks) in.fail();
    links.push_back(static_cast<DeviceId>(next));
  }
  return links;
}

LogCover read_cover(Reader& in, DeviceId device) {
  const LogCover cover{device,
                       in.word<BootId>(),
                       in.byte(),
                       in.varint(),
                       in.varint(),
                       in.array<sizeof(Digest)>(),
                       in.array<sizeof(Digest)>()};
  if (cover.first >= cover.end) in.fail();
  return cover;
}

bool is_sound(Change change, DeviceId device, ByteView value, DeviceId size) {
  Reader in(value);
  switch (change) {
    case Change::gateway:
      return in.byte() <= 1;
    case Change::rename:
      return value.size() <= kMaxNameBytes;
    case Change::role:
      return in.byte() < 2 * kParked && in.done();
    case Change::site:
      (void)read_site(in);
      return in.done();
    case Change::cover:
      (void)read_cover(in, device);
      return in.done();
    case Change::survey: {
      const std::vector<DeviceId> links = read_links(in, device);
      return in.done() && (links.empty() || links.back() < size);
    }
    default:
      return true;
  }
}

}  // namespace meshtime::roster_format
