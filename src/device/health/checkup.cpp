#include "device/health/checkup.h"

#include <algorithm>

namespace meshtime {
namespace {

constexpr Nanos kSpanUnit = 100;
/// A number takes at most six bytes.
constexpr std::int64_t kLargest = std::int64_t{1} << 39U;
constexpr double kPpbInAPpm = 1000;
constexpr std::array kTerms{&BoundTerms::upstream, &BoundTerms::link,   &BoundTerms::age,
                            &BoundTerms::datum,    &BoundTerms::expiry, &BoundTerms::cover};

void write_number(Writer& out, std::optional<std::int64_t> number, std::int64_t unit) {
  out.zigzag(number ? 2 * std::clamp(*number / unit, -kLargest, kLargest) : 1);
}

std::optional<std::int64_t> read_number(Reader& in, std::int64_t unit) {
  const std::int64_t code = in.zigzag(2 * kLargest);
  return code % 2 == 0 ? std::optional(code / 2 * unit) : std::nullopt;
}

void write_details(Writer& out, const Checkup::Details& details) {
  write_number(out, details.running_for, kMillisecond);
  out.byte(details.terms ? 1 : 0);
  for (const auto term : kTerms) {
    if (details.terms) write_number(out, *details.terms.*term, kSpanUnit);
  }
  const std::size_t count = std::min(details.neighbours.size(), Checkup::kMaxNeighbours);
  out.varint(count);
  for (const NeighbourReport& each : std::span(details.neighbours).first(count)) {
    out.varint(each.device);
    out.byte(static_cast<std::uint8_t>(each.verdict));
    for (const double share : {each.heard_share, each.echoed_share})
      out.byte(static_cast<std::uint8_t>(200 * share));
    write_number(out, each.silent_for, kMillisecond);
    write_number(out, each.link_half_width, kSpanUnit);
    write_number(out, each.offset, kSpanUnit);
    const auto drift =
        static_cast<std::int64_t>(std::clamp(each.drift_ppm.value_or(0), -1e6, 1e6) * kPpbInAPpm);
    write_number(out, each.drift_ppm ? std::optional(drift) : std::nullopt, 1);
  }
}

Checkup::Details read_details(Reader& in) {
  Checkup::Details details{.running_for = read_number(in, kMillisecond).value_or(0)};
  if (in.byte() != 0) {
    BoundTerms& terms = details.terms.emplace();
    for (const auto term : kTerms) terms.*term = read_number(in, kSpanUnit).value_or(0);
  }
  details.neighbours.resize(in.varint(Checkup::kMaxNeighbours));
  for (NeighbourReport& each : details.neighbours) {
    each.device = static_cast<DeviceId>(in.varint(kMaxDevices));
    each.verdict = std::min(static_cast<Verdict>(in.byte()), Verdict::bad_frame);
    for (double* share : {&each.heard_share, &each.echoed_share}) *share = std::min(in.byte() / 200.0, 1.0);
    each.silent_for = read_number(in, kMillisecond).value_or(0);
    each.link_half_width = read_number(in, kSpanUnit);
    each.offset = read_number(in, kSpanUnit);
    if (const auto drift = read_number(in, 1)) each.drift_ppm = static_cast<double>(*drift) / kPpbInAPpm;
  }
  return details;
}

}  // namespace

Bytes encode_checkup(const Checkup& checkup) {
  Writer out;
  out.varint(checkup.device);
  write_health(out, checkup.health);
  out.byte(checkup.details ? 1 : 0);
  if (checkup.details) write_details(out, *checkup.details);
  return out.take();
}

Bytes checkup_signed_bytes(std::uint64_t nonce, ByteView checkup) {
  Writer out;
  out.raw(bytes_of("meshtime checkup"));
  out.word(nonce);
  out.raw(checkup);
  return out.take();
}

std::optional<Checkup> open_checkup(ByteView answer, std::uint64_t nonce, const Roster& roster) {
  if (answer.size() < sizeof(Signature)) return std::nullopt;
  const ByteView said = answer.first(answer.size() - sizeof(Signature));
  Reader in(said);
  Checkup checkup{static_cast<DeviceId>(in.varint(kMaxDevices)), read_health(in)};
  if (in.byte() % 2 != 0) checkup.details = read_details(in);
  const Signature signature = Reader(answer.subspan(said.size())).array<sizeof(Signature)>();
  if (!in.ok() || !roster.verify(checkup.device, checkup_signed_bytes(nonce, said), signature))
    return std::nullopt;
  return checkup;
}

}  // namespace meshtime
