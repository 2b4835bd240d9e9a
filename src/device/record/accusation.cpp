#include "device/record/accusation.h"

#include "device/record/entry.h"

namespace meshtime {
namespace {

void write_nanos(Writer& out, Nanos value) { out.word(static_cast<std::uint64_t>(value)); }
Nanos read_nanos(Reader& in) { return static_cast<Nanos>(in.word<std::uint64_t>()); }

}  // namespace

Bytes encode_accusation(const LoggedAccusation& logged) {
  const Accusation& accusation = logged.accusation;
  Writer out;
  out.word(accusation.accused);
  out.byte(static_cast<std::uint8_t>(accusation.verdict));
  out.byte(accusation.cleared ? 1 : 0);
  write_nanos(out, accusation.at.ns);
  write_nanos(out, accusation.excess);
  out.byte(logged.when ? 1 : 0);
  if (logged.when) {
    write_nanos(out, logged.when->earliest.ns);
    write_nanos(out, logged.when->latest.ns);
  }
  const bool fits = out.view().size() + accusation.statement.size() <= kMaxNoteBytes;
  if (fits) out.raw(accusation.statement);
  return out.take();
}

std::optional<LoggedAccusation> decode_accusation(ByteView body) {
  Reader in(body);
  LoggedAccusation logged{{.accused = in.word<DeviceId>(),
                           .verdict = static_cast<Verdict>(in.byte()),
                           .cleared = in.varint(1) == 1,
                           .at = {read_nanos(in)},
                           .excess = read_nanos(in)}};
  if (in.varint(1) == 1) logged.when = Interval<MeshTime>{{read_nanos(in)}, {read_nanos(in)}};
  logged.accusation.statement.assign(in.rest().begin(), in.rest().end());
  return in.ok() ? std::optional(logged) : std::nullopt;
}

}  // namespace meshtime
