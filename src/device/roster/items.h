// The items of updates that say something of single devices. docs/formats-roster.md gives the layout.
#pragma once

#include "device/roster/format.h"

namespace meshtime::roster_format {

/// Leaves room in an update for the device and the lengths.
inline constexpr std::size_t kMaxValueBytes = 750;

/// Walks items that each give a device a value. Packed ones leave out what they share with the one before.
class Items {
 public:
  Items(Change change, ByteView items) : in_(items), each_(item_bytes(change)) {}

  /// False at the end, or at an item that is malformed.
  bool next();
  [[nodiscard]] DeviceId device() const { return device_; }
  /// Whether no later item can name that device. Packed ones rise.
  [[nodiscard]] bool has_passed(DeviceId device) const { return each_ == 0 && device_ > device; }
  /// Valid until the next step.
  [[nodiscard]] ByteView value() const { return value_; }
  [[nodiscard]] bool done() const { return in_.done(); }

 private:
  Reader in_;
  std::size_t each_;
  DeviceId device_ = 0;
  ByteView value_;
  Bytes unpacked_;
};

// Each fails `in` if the value is malformed.
Site read_site(Reader& in);
std::vector<DeviceId> read_links(Reader& in, DeviceId device);
LogCover read_cover(Reader& in, DeviceId device);

/// Whether a roster of `size` devices may give `device` this value.
bool is_sound(Change change, DeviceId device, ByteView value, DeviceId size);

// The rest is for hosts, and throws BadInput.

struct Item {
  DeviceId device = 0;
  Bytes value;
};
/// In order of device, as the items of as few updates as they need.
std::vector<Bytes> pack(std::vector<Item> items);

Bytes site_value(const Site& site);
Bytes links_value(DeviceId device, std::span<const DeviceId> rising);
Bytes cover_value(const LogCover& cover);
Bytes name_value(const std::string& name);

}  // namespace meshtime::roster_format
