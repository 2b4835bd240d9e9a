#include "device/roster/format.h"

namespace meshtime::roster_format {
namespace {

using Magic = std::array<std::uint8_t, 4>;
constexpr Magic kFoundingMagic{'M', 'T', 'R', 'F'};
constexpr Magic kUpdateMagic{'M', 'T', 'R', 'U'};
constexpr std::size_t kFlagsAt = sizeof(PublicKey);

void write_signed(Writer& out, std::int64_t value) { out.word(static_cast<std::uint64_t>(value)); }
std::int64_t read_signed(Reader& in) { return static_cast<std::int64_t>(in.word<std::uint64_t>()); }

/// The ratings in the order of the file.
constexpr std::array kRatings{
    &Ratings::offset_ppb, &Ratings::shock_ppb,      &Ratings::wander_ppb_s, &Ratings::vehicle_wander_ppb_s,
    &Ratings::tick_ns,    &Ratings::fixed_delay_ns, &Ratings::bit_rate,     &Ratings::max_frame_bytes};

/// What needs no further ratings keeps the format that every release reads.
constexpr std::uint8_t kPlainFormat = 2;
constexpr std::uint8_t kRatedFormat = 3;
constexpr std::uint8_t kSparedFormat = 4;
constexpr std::uint8_t kSitedFormat = 5;
/// From this format on, an update says when it was signed.
constexpr std::uint8_t kDatedFormat = 3;
/// Version 0.4's revocations had dates by other clocks too, on which nothing now turns.
constexpr std::uint8_t kScaledFormat = 5;
constexpr std::size_t kOtherDatesBytes = 28;
/// Laid out as format 3. It marks the changes from `withdraw` on, so that earlier programs say what they
/// lack.
constexpr std::uint8_t kFleetFormat = 6;

/// A later rating goes at the end, and a list that stops short leaves the rest at their defaults.
using FurtherRatings = std::array<std::int64_t, 4>;

FurtherRatings further_of(const Ratings& rated) {
  return {rated.channels, rated.switch_ns, rated.detect_ns, rated.timed_frames ? 1 : 0};
}

Problem read_further(Reader& in, Ratings& rated) {
  FurtherRatings further = further_of({});
  const std::size_t count = in.byte();
  if (count > further.size()) return Problem("the roster has ratings that only a newer program knows");
  for (std::int64_t& rating : std::span(further).first(count)) rating = read_signed(in);
  rated.channels = further[0];
  rated.switch_ns = further[1];
  rated.detect_ns = further[2];
  rated.timed_frames = further[3] != 0;
  if (further != further_of(rated)) return Problem("the roster's header is damaged");
  return {};
}

bool has_sound_size(const Update& update) {
  const Change change = update.change;
  if (change < Change::enrol || (change > Change::guarded_spare && change < Change::first_optional))
    return false;
  const std::size_t each = std::max<std::size_t>(item_bytes(change), 1);
  const std::size_t most = change == Change::carry ? kMaxCarriedBytes : kMaxPayloadBytes;
  const std::size_t size = update.items.size();
  return size != 0 && size <= (names_a_key(change) ? each : most) && size % each == 0;
}

/// Returns the format.
Checked<std::uint8_t> expect_start(Reader& in, const Magic& magic, std::uint8_t newest, const char* what) {
  if (in.array<4>() != magic) return Problem("not a meshtime ", what);
  const std::uint8_t format = in.byte();
  if (in.ok() && (format == 0 || format > newest)) {
    return Problem("the ", what, " has format ", format, ", and this program reads 1 to ", newest);
  }
  return format;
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
    case Change::new_era:
    case Change::withdraw:
    case Change::merge:
      return sizeof(DeviceId);
    case Change::calendar:
      return 1 + sizeof(Nanos);
    case Change::place:
      return kPlaceItemBytes;
    case Change::gateway:
      return sizeof(DeviceId) + 1;
    case Change::spare:
    case Change::successor:
    case Change::guarded_spare:
      return sizeof(PublicKey);
    default:
      return 0;
  }
}

void write_header(Writer& out, const Header& header) {
  const FurtherRatings further = further_of(header.rules.ratings);
  const bool sited = header.site_bytes > 0 || header.spare_is_guarded;
  const bool plain = further == further_of({}) && !header.spare && !sited;
  out.raw(kFoundingMagic);
  const std::uint8_t unsited = header.spare ? kSparedFormat : plain ? kPlainFormat : kRatedFormat;
  out.byte(header.spare_is_guarded ? kFormat : sited ? kSitedFormat : unsited);
  out.word(header.version);
  out.raw(header.authority);
  write_signed(out, header.effective.ns);
  for (const auto rating : kRatings) write_signed(out, header.rules.ratings.*rating);
  write_signed(out, header.rules.frames_per_ks);
  out.byte(static_cast<std::uint8_t>(header.rules.tolerated_faults));
  write_calendar(out, header.rules);
  out.word(header.places);
  if (!plain) {
    out.byte(static_cast<std::uint8_t>(further.size()));
    for (const std::int64_t rating : further) write_signed(out, rating);
  }
  if (sited) {
    out.word(header.site_bytes);
    out.byte(header.spare ? 1 : 0);
  }
  if (header.spare) out.raw(*header.spare);
  out.word(header.devices);
  out.byte(static_cast<std::uint8_t>(header.voters.size()));
  for (const DeviceId voter : header.voters) out.word(voter);
}

Checked<Header> read_header(Reader& in) {
  const auto [format, unknown] = expect_start(in, kFoundingMagic, kFormat, "roster");
  if (unknown) return unknown;
  Header header;
  header.version = in.word<std::uint32_t>();
  header.authority = in.array<sizeof(PublicKey)>();
  header.effective = {read_signed(in)};
  for (const auto rating : kRatings) header.rules.ratings.*rating = read_signed(in);
  header.rules.frames_per_ks = read_signed(in);
  header.rules.tolerated_faults = in.byte();
  if (format > 1) {
    read_calendar(in, header.rules);
    header.places = in.word<std::uint32_t>();
  }
  if (format > kPlainFormat) {
    if (Problem problem = read_further(in, header.rules.ratings)) return problem;
  }
  if (format >= kSitedFormat) header.site_bytes = in.word<std::uint32_t>();
  if (format == kSparedFormat || (format >= kSitedFormat && in.varint(1) == 1))
    header.spare = in.array<sizeof(PublicKey)>();
  header.spare_is_guarded = format == kFormat;
  header.devices = in.word<std::uint32_t>();
  header.voters.resize(in.byte());
  for (DeviceId& voter : header.voters) voter = in.word<DeviceId>();
  if (!in.ok()) return Problem("the roster is cut short in its header");
  if (header.version > kFirstVersion || header.devices > kMaxDevices || header.places > header.devices ||
      (header.spare_is_guarded && !header.spare)) {
    return Problem("the roster's header is damaged");
  }
  return header;
}

Bytes founding_message(const Digest& digest) {
  Writer out;
  out.raw(kFoundingMagic);
  out.raw(digest);
  return out.take();
}

PublicKey entry_key(ByteView bytes) { return Reader(bytes).array<sizeof(PublicKey)>(); }

std::string read_text(ByteView padded) {
  return {padded.begin(), std::find(padded.begin(), padded.end(), 0)};
}

void set_flags(RosterEntry& entry, unsigned flags) {
  entry.vehicle = (flags & (kVehicle | kCollector)) != 0;
  entry.anchor = (flags & kAnchor) != 0;
  entry.collector = (flags & kCollector) != 0;
  entry.gateway = (flags & kGateway) != 0;
  entry.parked = (flags & kParked) != 0;
}

RosterEntry read_entry(ByteView bytes) {
  RosterEntry entry{.key = entry_key(bytes), .name = read_text(bytes.subspan(kFlagsAt + 1, kMaxNameBytes))};
  set_flags(entry, bytes[kFlagsAt]);
  return entry;
}

Checked<bool> any_anchor(ByteView entries) {
  unsigned flags = 0;
  for (std::size_t at = kFlagsAt; at < entries.size(); at += kEntryBytes) flags |= entries[at];
  if (flags >= 2 * kParked) return Problem("a roster entry has an unknown role");
  return (flags & kAnchor) != 0;
}

void write_calendar(Writer& out, const MineRules& rules) {
  out.byte(static_cast<std::uint8_t>(rules.calendar));
  write_signed(out, rules.calendar_tick);
}

void read_calendar(Reader& in, MineRules& rules) {
  rules.calendar = static_cast<CalendarKind>(in.byte());
  rules.calendar_tick = read_signed(in);
}

std::string read_place(ByteView item) { return read_text(item.subspan(sizeof(DeviceId), kMaxPlaceBytes)); }

void write_update(Writer& out, const Update& update) {
  out.raw(kUpdateMagic);
  const std::uint8_t dated = update.change >= Change::withdraw ? kFleetFormat : kDatedFormat;
  out.byte(update.signed_at ? dated : kPlainFormat);
  out.word(update.version);
  out.raw(update.previous);
  write_signed(out, update.effective.ns);
  if (update.signed_at) write_signed(out, update.signed_at->ns);
  out.byte(static_cast<std::uint8_t>(update.change));
  out.word(static_cast<std::uint16_t>(update.items.size()));
  out.raw(update.items);
}

Checked<Update> read_update(Reader& in) {
  const auto [format, unknown] = expect_start(in, kUpdateMagic, kFleetFormat, "roster update");
  if (unknown) return unknown;
  Update update;
  update.version = in.word<std::uint32_t>();
  update.previous = in.array<sizeof(Digest)>();
  update.effective = {read_signed(in)};
  if (format >= kDatedFormat) update.signed_at = {read_signed(in)};
  if (format == kScaledFormat) in.raw(kOtherDatesBytes);
  update.change = static_cast<Change>(in.byte());
  update.items = in.raw(in.word<std::uint16_t>());
  if (in.rest().size() < sizeof(Signature)) return Problem("a roster update is cut short");
  if (!has_sound_size(update)) return Problem("roster update ", update.version, " is malformed");
  return update;
}

}  // namespace meshtime::roster_format
