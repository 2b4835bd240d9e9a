#include "device/roster/format.h"

#include <fmt/core.h>

#include "common/base/error.h"

namespace meshtime::roster_format {
namespace {

using Magic = std::array<std::uint8_t, 4>;
constexpr Magic kFoundingMagic{'M', 'T', 'R', 'F'};
constexpr Magic kUpdateMagic{'M', 'T', 'R', 'U'};
constexpr unsigned kVehicle = 1;
constexpr unsigned kAnchor = 2;
constexpr unsigned kCollector = 4;
constexpr std::size_t kFlagsAt = sizeof(PublicKey);

void write_signed(Writer& out, std::int64_t value) { out.word(static_cast<std::uint64_t>(value)); }
std::int64_t read_signed(Reader& in) { return static_cast<std::int64_t>(in.word<std::uint64_t>()); }

/// The ratings in the order of the file.
constexpr std::array kRatings{
    &Ratings::offset_ppb, &Ratings::shock_ppb,      &Ratings::wander_ppb_s, &Ratings::vehicle_wander_ppb_s,
    &Ratings::tick_ns,    &Ratings::fixed_delay_ns, &Ratings::bit_rate,     &Ratings::max_frame_bytes};

void expect_start(Reader& in, const Magic& magic, const char* what) {
  if (in.array<4>() != magic) throw BadInput(fmt::format("not a meshtime {}", what));
  const std::uint8_t format = in.byte();
  if (in.ok() && format != kFormat) {
    throw BadInput(fmt::format("the {} has format {}, and this program reads {}", what, format, kFormat));
  }
}

}  // namespace

std::size_t item_bytes(Change change) {
  switch (change) {
    case Change::enrol:
      return kEntryBytes;
    case Change::rotate:
      return sizeof(DeviceId) + sizeof(PublicKey);
    case Change::retire:
    case Change::revoke:
    case Change::reseat:
      return sizeof(DeviceId);
  }
  return 0;
}

void write_header(Writer& out, const Header& header) {
  out.raw(kFoundingMagic);
  out.byte(kFormat);
  out.word(header.version);
  out.raw(header.authority);
  write_signed(out, header.effective.ns);
  for (const auto rating : kRatings) write_signed(out, header.rules.ratings.*rating);
  write_signed(out, header.rules.frames_per_ks);
  out.byte(static_cast<std::uint8_t>(header.rules.tolerated_faults));
  out.word(header.devices);
  out.byte(static_cast<std::uint8_t>(header.voters.size()));
  for (const DeviceId voter : header.voters) out.word(voter);
}

Header read_header(Reader& in) {
  expect_start(in, kFoundingMagic, "roster");
  Header header;
  header.version = in.word<std::uint32_t>();
  header.authority = in.array<sizeof(PublicKey)>();
  header.effective = {read_signed(in)};
  for (const auto rating : kRatings) header.rules.ratings.*rating = read_signed(in);
  header.rules.frames_per_ks = read_signed(in);
  header.rules.tolerated_faults = in.byte();
  header.devices = in.word<std::uint32_t>();
  header.voters.resize(in.byte());
  for (DeviceId& voter : header.voters) voter = in.word<DeviceId>();
  if (!in.ok()) throw BadInput("the roster is cut short in its header");
  if (header.version > kFirstVersion || header.devices > kMaxDevices) {
    throw BadInput("the roster's header is damaged");
  }
  return header;
}

Bytes founding_message(const Digest& digest) {
  Writer out;
  out.raw(kFoundingMagic);
  out.raw(digest);
  return out.take();
}

void write_entry(Writer& out, const RosterEntry& entry) {
  if (entry.name.size() > kMaxNameBytes) {
    throw BadInput(fmt::format("the name \"{}\" is longer than {} bytes", entry.name, kMaxNameBytes));
  }
  if (entry.revoked) throw BadInput("a device cannot be enrolled as revoked");
  const unsigned kind = entry.vehicle ? kVehicle : 0;
  out.raw(entry.key);
  out.byte(static_cast<std::uint8_t>((entry.collector ? kCollector : kind) | (entry.anchor ? kAnchor : 0)));
  std::array<std::uint8_t, kMaxNameBytes> name{};
  std::copy(entry.name.begin(), entry.name.end(), name.begin());
  out.raw(name);
}

PublicKey entry_key(ByteView bytes) { return Reader(bytes).array<sizeof(PublicKey)>(); }

RosterEntry read_entry(ByteView bytes) {
  const unsigned flags = bytes[kFlagsAt];
  const ByteView name = bytes.subspan(kFlagsAt + 1, kMaxNameBytes);
  return {.key = entry_key(bytes),
          .vehicle = (flags & (kVehicle | kCollector)) != 0,
          .anchor = (flags & kAnchor) != 0,
          .collector = (flags & kCollector) != 0,
          .name = {name.begin(), std::find(name.begin(), name.end(), 0)}};
}

bool any_anchor(ByteView entries) {
  unsigned flags = 0;
  for (std::size_t at = kFlagsAt; at < entries.size(); at += kEntryBytes) flags |= entries[at];
  if (flags > (kVehicle | kAnchor | kCollector)) throw BadInput("a roster entry has an unknown role");
  return (flags & kAnchor) != 0;
}

void write_update(Writer& out, const Update& update) {
  out.raw(kUpdateMagic);
  out.byte(kFormat);
  out.word(update.version);
  out.raw(update.previous);
  write_signed(out, update.effective.ns);
  out.byte(static_cast<std::uint8_t>(update.change));
  out.word(static_cast<std::uint16_t>(update.items.size()));
  out.raw(update.items);
}

Update read_update(Reader& in) {
  expect_start(in, kUpdateMagic, "roster update");
  Update update;
  update.version = in.word<std::uint32_t>();
  update.previous = in.array<sizeof(Digest)>();
  update.effective = {read_signed(in)};
  update.change = static_cast<Change>(in.byte());
  update.items = in.raw(in.word<std::uint16_t>());
  if (in.rest().size() < sizeof(Signature)) throw BadInput("a roster update is cut short");
  const std::size_t each = item_bytes(update.change);
  const std::size_t size = update.items.size();
  if (each == 0 || size == 0 || size > kMaxPayloadBytes || size % each != 0) {
    throw BadInput(fmt::format("roster update {} is malformed", update.version));
  }
  return update;
}

}  // namespace meshtime::roster_format
