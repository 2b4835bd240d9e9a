#include "device/evidence/dense_trail.h"

#include "device/evidence/series.h"
#include "device/roster/roster.h"
#include "device/wire/claim.h"

namespace meshtime {
namespace {

constexpr std::uint8_t kDenseVersion = 1;
constexpr std::size_t kMostTrails = 64;
constexpr std::size_t kMostNamed = 128;
constexpr Nanos kLinkUnit = 250;

/// A neighbour that a note has named.
struct Named {
  DeviceId device = 0;
  BootTag start = 0;
  TrailSeries leads{true};

  [[nodiscard]] bool is(const DenseLink& link) const { return device == link.device && start == link.start; }
};

void write_links(Writer& out, const DenseTrail& trail, std::vector<Named>& named) {
  const std::size_t known = named.size();
  for (const DenseLink& link : trail.links) {
    const bool is_new = std::ranges::none_of(named, [&](const Named& each) { return each.is(link); });
    if (is_new && named.size() < kMostNamed) named.push_back({link.device, link.start});
  }
  out.varint(named.size() - known);
  for (const Named& each : std::span(named).subspan(known)) {
    out.varint(each.device);
    out.word(each.start);
  }
  for (Named& each : named) {
    const auto link = std::ranges::find_if(trail.links, [&](const DenseLink& one) { return each.is(one); });
    if (link == trail.links.end()) {
      out.byte(0);
      continue;
    }
    const std::int64_t lead = divide_down(link->theirs.earliest - trail.counter, kLinkUnit);
    out.natural(1 + divide_up(link->theirs.latest - trail.counter, kLinkUnit) - lead);
    each.leads.write(out, lead);
  }
}

void read_links(Reader& in, DenseTrail& trail, std::vector<Named>& named) {
  for (std::size_t more = in.varint(kMostNamed - named.size()); more > 0; --more)
    named.push_back({static_cast<DeviceId>(in.varint(kMaxDevices)), in.word<BootTag>()});
  for (Named& each : named) {
    const std::int64_t width = in.natural(kMaxCounter / kLinkUnit) - 1;
    if (width < 0) continue;
    const Nanos earliest = trail.counter + each.leads.read(in, 2 * kMaxCounter / kLinkUnit) * kLinkUnit;
    trail.links.push_back({each.device, each.start, {earliest, earliest + width * kLinkUnit}});
  }
}

}  // namespace

Bytes encode(const DenseNote& note) {
  const std::span trails = std::span(note.trails).first(std::min(note.trails.size(), kMostTrails));
  Writer out;
  out.byte(kDenseVersion);
  out.word(note.boot);
  out.varint(trails.size());
  TrailSeries rounds(true);
  TrailSeries counters(true);
  std::vector<Named> named;
  for (const DenseTrail& trail : trails) {
    rounds.write(out, trail.round);
    counters.write(out, (trail.counter - (trail.round - trails[0].round) * kDenseGap) / kMicrosecond);
    write_links(out, trail, named);
  }
  return out.take();
}

std::optional<DenseNote> decode_dense_note(ByteView body) {
  Reader in(body);
  if (in.byte() != kDenseVersion) return std::nullopt;
  DenseNote note{in.word<BootId>()};
  note.trails.resize(in.varint(kMostTrails));
  TrailSeries rounds(true);
  TrailSeries counters(true);
  std::vector<Named> named;
  for (DenseTrail& trail : note.trails) {
    trail.round = rounds.read(in, kMaxTime / kDenseGap);
    if (trail.round < 0) return std::nullopt;
    trail.counter = counters.read(in, kMaxTime / 2 / kMicrosecond) * kMicrosecond +
                    (trail.round - note.trails[0].round) * kDenseGap;
    if (std::abs(trail.counter) > kMaxCounter) return std::nullopt;
    read_links(in, trail, named);
  }
  return in.done() ? std::optional(std::move(note)) : std::nullopt;
}

Bytes join_dense_notes(std::span<const Bytes> bodies) {
  DenseNote joined;
  for (const Bytes& body : bodies) {
    DenseNote note = decode_dense_note(body).value_or(DenseNote{joined.boot});
    joined.boot = note.boot;
    for (DenseTrail& trail : note.trails) {
      const auto place = std::ranges::upper_bound(joined.trails, trail.round, {}, &DenseTrail::round);
      joined.trails.insert(place, std::move(trail));
    }
  }
  return encode(joined);
}

}  // namespace meshtime
