#include "device/wire/news.h"

#include "device/wire/fields.h"
#include "device/wire/line_change.h"

namespace meshtime {
namespace {

enum Flag : unsigned {
  kHistory = 1,
  kLaterEra = 2,
  kRegional = 4,
  kOrphan = 8,
  kOddEra = 16,
  kFormer = 32,
  kLead = 64,
  kCarriesOn = 128,
  kEarlierEra = 256,
  kOpinion = 512,
  kMineWide = 1024,
  kCarried = 2048,
  kLaterFields = 4096,
};
constexpr std::size_t kMaxTellings = 3;
constexpr unsigned kLinesOfUnit = 1U << kMaxMembers;

void write_serials(Writer& out, const Serials& serials) {
  for (std::size_t m = 0; m < kMaxMembers; m += 2)
    out.byte(static_cast<std::uint8_t>(serials[m] << 4U | serials[m + 1]));
}

Serials read_serials(Reader& in) {
  Serials serials{};
  for (std::size_t m = 0; m < kMaxMembers; m += 2) {
    const std::uint8_t both = in.byte();
    serials[m] = both >> 4U;
    serials[m + 1] = both & 15U;
  }
  return serials;
}

void write_position(Writer& out, const Position& position) {
  out.varint(flag_if(position.history, kHistory) | flag_if(position.regional_ppb.has_value(), kRegional) |
             flag_if(position.orphan, kOrphan) | flag_if(position.era.number % 2 != 0, kOddEra) |
             flag_if(position.era.number > 1, kLaterEra) | flag_if(position.former.has_value(), kFormer) |
             flag_if(position.lead_s != kUsualLeadSeconds, kLead) | flag_if(position.carries_on, kCarriesOn) |
             flag_if(position.earlier_era.has_value(), kEarlierEra) |
             flag_if(position.opinion.has_value(), kOpinion) |
             flag_if(position.mine_wide.has_value(), kMineWide) |
             flag_if(position.mine_wide && position.mine_wide->carried, kCarried));
  out.byte(position.rank);
  write_serials(out, position.followed);
  if (position.former) write_serials(out, *position.former);
  out.natural(position.distance);
  out.byte(position.reach);
  if (position.era.number > 1) out.varint(position.era.number / 2);
  if (position.era.number > 0) out.word(position.era.check);
  if (position.lead_s != kUsualLeadSeconds) out.natural(position.lead_s);
  if (position.regional_ppb) out.zigzag(*position.regional_ppb);
  if (const auto& earlier = position.earlier_era)
    out.natural(2 * earlier->reached_s + (earlier->runs_on ? 1 : 0));
  if (const auto& opinion = position.opinion) {
    out.byte(static_cast<std::uint8_t>(opinion->pedigree));
    out.zigzag(opinion->ahead / kMillisecond);
    out.zigzag(opinion->ppb);
  }
  if (const auto& mark = position.mine_wide) {
    // Rounded outward: a time line gains less than two units in one.
    const std::int64_t earliest = divide_down(mark->bounds.earliest.ns, kMarkUnit) - 2;
    out.zigzag(divide_down(mark->at.ns, kMarkUnit));
    out.zigzag(earliest);
    out.natural(divide_up(mark->bounds.latest.ns, kMarkUnit) - earliest);
  }
}

Position read_position(Reader& in) {
  const std::uint64_t flags = in.varint(2 * kLaterFields - 1);
  Position position{.orphan = (flags & kOrphan) != 0,
                    .history = (flags & kHistory) != 0,
                    .era = {(flags & kOddEra) != 0 ? 1U : 0U},
                    .carries_on = (flags & kCarriesOn) != 0,
                    .rank = in.byte(),
                    .followed = read_serials(in)};
  if ((flags & kFormer) != 0) position.former = read_serials(in);
  position.distance = in.natural(kUnknownDistance);
  position.reach = in.byte();
  if ((flags & kLaterEra) != 0)
    position.era.number += 2 * static_cast<std::uint32_t>(in.varint(UINT32_MAX / 2));
  if (position.era.number > 0) position.era.check = in.word<std::uint32_t>();
  if ((flags & kLead) != 0) position.lead_s = in.natural(kMaxLeadSeconds);
  if ((flags & kRegional) != 0) position.regional_ppb = in.zigzag(kMaxRatePpb);
  if ((flags & kEarlierEra) != 0) {
    const std::int64_t both = in.natural(2 * kMaxSeconds);
    position.earlier_era = {both / 2, both % 2 != 0};
  }
  if ((flags & kOpinion) != 0) {
    position.opinion = {static_cast<Pedigree>(in.varint(static_cast<unsigned>(Pedigree::kept))),
                        in.zigzag(kMaxTime / kMillisecond) * kMillisecond, in.zigzag(kMaxRatePpb)};
  }
  if ((flags & kMineWide) != 0) {
    ToldMark& mark = position.mine_wide.emplace(ToldMark{{in.zigzag(kMaxCounter / kMarkUnit) * kMarkUnit}});
    mark.carried = (flags & kCarried) != 0;
    mark.bounds.earliest.ns = in.zigzag(kMaxTime / kMarkUnit) * kMarkUnit;
    mark.bounds.latest = mark.bounds.earliest + in.natural(kMaxCounter / kMarkUnit) * kMarkUnit;
  }
  if ((flags & kLaterFields) != 0) in.sized();
  return position;
}

}  // namespace

std::array<std::optional<Line>, kMaxMembers> lines_of(const Telling& telling, const Datum* held,
                                                      MeshTime born) {
  std::array<std::optional<Line>, kMaxMembers> lines;
  std::optional<Line> last;
  for (std::size_t m = 0; m < kMaxMembers; ++m) {
    if (telling.lines[m].empty()) continue;
    if (!telling.charter) last = held != nullptr ? held->lines[m] : std::nullopt;
    last = lines[m] = decode_line(telling.lines[m], last, born);
  }
  return lines;
}

Bytes encode(const News& news) {
  Writer out;
  write_position(out, news.position);
  for (const Telling& telling : news.tellings) {
    unsigned head = static_cast<unsigned>(telling.topic) * kLinesOfUnit;
    for (std::size_t m = 0; m < kMaxMembers; ++m) head |= flag_if(!telling.lines[m].empty(), 1U << m);
    out.varint(head);
    if (telling.charter) write(out, *telling.charter);
    for (const Bytes& line : telling.lines) {
      if (!line.empty()) out.sized(line);
    }
  }
  return out.take();
}

std::optional<News> decode_news(ByteView payload) {
  Reader in(payload);
  News news{.position = read_position(in)};
  while (!in.rest().empty() && news.tellings.size() < kMaxTellings) {
    const std::uint64_t head = in.varint((static_cast<unsigned>(LinesOf::chartered) + 1) * kLinesOfUnit - 1);
    Telling& telling = news.tellings.emplace_back(Telling{static_cast<LinesOf>(head / kLinesOfUnit)});
    if (telling.topic == LinesOf::chartered) telling.charter = read_charter(in);
    for (std::size_t m = 0; m < kMaxMembers; ++m) {
      if ((head >> m & 1U) == 0) continue;
      const ByteView line = in.sized();
      telling.lines[m].assign(line.begin(), line.end());
    }
  }
  return in.done() ? std::optional(std::move(news)) : std::nullopt;
}

}  // namespace meshtime
