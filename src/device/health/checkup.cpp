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

/// Anybody can name any key as the asker's, so this must pass for no other MAC between two devices.
std::uint64_t mac_of(ByteView said, std::uint64_t nonce, SharedKey key, const Scheme& scheme) {
  Writer seed;
  seed.raw(bytes_of("meshtime checkup"));
  seed.raw(key);
  seed.word(nonce);
  std::copy_n(scheme.digest(seed.view()).begin(), key.size(), key.begin());
  return scheme.mac(key, said);
}

}  // namespace

Bytes encode_checkup(const Checkup& checkup) {
  Writer out;
  // Answers of one length differ in few bytes, and relays send only those.
  out.word<std::uint32_t>(checkup.device);
  Health health = checkup.health;
  health.beside = {};
  if (!checkup.details) health.via.reset();
  write_health(out, health);
  out.byte(checkup.details ? 1 : 0);
  if (checkup.details) write_details(out, *checkup.details);
  return out.take();
}

Bytes seal_checkup(const Checkup& checkup, std::uint64_t nonce, const SharedKey& agreed,
                   const Scheme& scheme) {
  Writer out;
  out.raw(encode_checkup(checkup));
  out.word(mac_of(out.view(), nonce, agreed, scheme));
  return out.take();
}

std::optional<Checkup> open_checkup(ByteView answer, std::uint64_t nonce, const KeyPair& asker,
                                    const Roster& roster) {
  if (answer.size() < sizeof(std::uint64_t)) return std::nullopt;
  const ByteView said = answer.first(answer.size() - sizeof(std::uint64_t));
  Reader in(said);
  Checkup checkup{in.word<std::uint32_t>(), read_health(in)};
  if (in.byte() % 2 != 0) checkup.details = read_details(in);
  if (!in.ok() || checkup.device >= roster.size()) return std::nullopt;
  const auto claimed = Reader(answer.subspan(said.size())).word<std::uint64_t>();
  for (const KeyTerm& term : roster.keys(checkup.device)) {
    const auto agreed = term.ended ? std::nullopt : roster.scheme().agree(asker, term.key);
    if (agreed && mac_of(said, nonce, *agreed, roster.scheme()) == claimed) return checkup;
  }
  return std::nullopt;
}

}  // namespace meshtime
