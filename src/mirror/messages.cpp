#include "mirror/messages.h"

#include "common/base/error.h"
#include "common/base/text.h"
#include "device/roster/signed_roster.h"

namespace meshtime::mirror {
namespace {

constexpr std::uint8_t kVersion = 1;
constexpr unsigned kAtEnd = 1;
constexpr unsigned kSkips = 2;
constexpr unsigned kDatesRetired = 4;
constexpr unsigned kHasTries = 8;
constexpr unsigned kKnowsKeepers = 16;
constexpr unsigned kTellsShortfall = 32;
constexpr unsigned kWaits = 1;
constexpr unsigned kRelieves = 2;
constexpr unsigned kHoldsRetired = 4;
constexpr unsigned kProves = 8;
constexpr unsigned kWantsTries = 16;
constexpr unsigned kNamesKeeper = 32;
constexpr unsigned kPlacesKeeper = 64;
constexpr unsigned kTellsStored = 128;
constexpr unsigned kIsStray = 256;
constexpr std::size_t kMostWordsBytes = 500;

Writer start(const archive::Cursor& cursor, unsigned flags) {
  Writer out;
  out.byte(kVersion);
  out.varint(cursor.count);
  out.word(cursor.salt);
  out.varint(flags);
  return out;
}

archive::Cursor read_start(Reader& in) {
  if (in.byte() != kVersion) throw BadInput("it speaks another version of the mirror's protocol");
  return {in.varint(), in.word<std::uint64_t>()};
}

std::string read_words(Reader& in) {
  return printable(std::string(as_text(in.sized()).substr(0, kMostWordsBytes)));
}

void require_sound(const Reader& in) {
  if (!in.ok()) throw BadInput("it sent a malformed message");
}

}  // namespace

Bytes encode(const Ask& ask) {
  Writer out = start(ask.after, (ask.waits ? kWaits : 0) | (ask.relieves ? kRelieves : 0) |
                                    (ask.holds_retired ? kHoldsRetired : 0) | (ask.proves ? kProves : 0) |
                                    (ask.wants_tries ? kWantsTries : 0) |
                                    (ask.keeper ? kNamesKeeper | kPlacesKeeper : 0) |
                                    (ask.stored ? kTellsStored : 0) | (ask.is_stray ? kIsStray : 0));
  out.varint(ask.roster_version);
  out.raw(ask.roster_head);
  if (ask.proves) {
    out.natural(ask.date_s);
    out.word(ask.place);
  }
  if (ask.keeper) {
    write_keeper(out, *ask.keeper);
    write_whereabouts(out, *ask.keeper);
  }
  if (ask.stored) {
    out.varint(ask.stored->count);
    out.word(ask.stored->salt);
  }
  return out.take();
}

Ask decode_ask(ByteView bytes) {
  Reader in(bytes);
  Ask ask{read_start(in)};
  const std::uint64_t flags = in.varint();
  ask.waits = (flags & kWaits) != 0;
  ask.relieves = (flags & kRelieves) != 0;
  ask.holds_retired = (flags & kHoldsRetired) != 0;
  ask.is_stray = (flags & kIsStray) != 0;
  ask.wants_tries = (flags & kWantsTries) != 0;
  ask.roster_version = static_cast<std::uint32_t>(in.varint(UINT32_MAX));
  ask.roster_head = in.array<sizeof(Digest)>();
  ask.proves = (flags & kProves) != 0;
  if (ask.proves) {
    ask.date_s = in.natural(INT64_MAX / kSecond);
    ask.place = in.word<std::uint64_t>();
  }
  if ((flags & kNamesKeeper) != 0) ask.keeper = archive::read_keeper(in);
  if (ask.keeper && (flags & kPlacesKeeper) != 0) read_whereabouts(in, *ask.keeper);
  if ((flags & kTellsStored) != 0) ask.stored = {in.varint(), in.word<std::uint64_t>()};
  require_sound(in);
  return ask;
}

Bytes encode(const Haul& haul) {
  Writer out = start(haul.cursor,
                     (haul.at_end ? kAtEnd : 0) | (haul.skips ? kSkips : 0) |
                         (haul.retired_until ? kDatesRetired : 0) | (haul.tries.empty() ? 0 : kHasTries) |
                         (haul.knows_keepers ? kKnowsKeepers : 0) | (haul.shortfall ? kTellsShortfall : 0));
  out.natural(haul.reached.ns);
  for (const ByteView field :
       {bytes_of(haul.refusal), bytes_of(haul.problem), bytes_of(haul.addresses), ByteView(haul.roster)})
    out.sized(field);
  out.varint(haul.packs.size());
  for (const archive::Items& pack : haul.packs) out.sized(archive::encode_pack(pack));
  out.varint(haul.retired.size());
  for (const auto& [log, places] : haul.retired) {
    out.raw(log_key(Table::entries, log));
    archive::write_ranges(out, places);
  }
  if (haul.retired_until) out.natural(haul.retired_until->ns);
  if (!haul.tries.empty()) out.sized(haul.tries);
  if (haul.shortfall) {
    out.natural(haul.shortfall->begun.ns);
    out.natural(haul.shortfall->owed.ns);
    archive::write_ranges(out, haul.shortfall->journals);
  }
  return out.take();
}

Haul decode_haul(ByteView bytes) {
  Reader in(bytes);
  Haul haul{.cursor = read_start(in)};
  const std::uint64_t flags = in.varint();
  haul.at_end = (flags & kAtEnd) != 0;
  haul.skips = (flags & kSkips) != 0;
  haul.knows_keepers = (flags & kKnowsKeepers) != 0;
  haul.reached = {in.natural(INT64_MAX / 2)};
  haul.refusal = read_words(in);
  haul.problem = read_words(in);
  haul.addresses = as_text(in.sized());
  const ByteView roster = in.sized();
  haul.roster.assign(roster.begin(), roster.end());
  for (std::size_t left = in.varint(in.rest().size()), room = kMostItems; left > 0 && in.ok(); --left) {
    auto pack = archive::decode_pack(in.sized(), room);
    room -= pack ? pack->size() : 0;
    pack && !pack->empty() ? haul.packs.push_back(std::move(*pack)) : in.fail();
  }
  for (std::size_t left = in.varint(in.rest().size()); left > 0 && in.ok(); --left) {
    const LogId log = archive::log_in(in.raw(archive::kShelfBytes));
    haul.retired[log] = archive::read_ranges(in);
  }
  if ((flags & kDatesRetired) != 0) haul.retired_until = {in.natural(INT64_MAX)};
  if ((flags & kHasTries) != 0) std::ranges::copy(in.sized(), std::back_inserter(haul.tries));
  if ((flags & kTellsShortfall) != 0)
    haul.shortfall = {{in.natural(INT64_MAX / 2)}, {in.natural(INT64_MAX / 2)}, archive::read_ranges(in)};
  require_sound(in);
  return haul;
}

}  // namespace meshtime::mirror
