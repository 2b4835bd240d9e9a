#include "common/base/error.h"
#include "device/evidence/part.h"
#include "device/evidence/v1/grounds.h"

namespace meshtime {

PartPtr open_part(ByteView bytes, const Roster& roster) {
  if (!bytes.empty() && bytes[0] >= kFirstPartKind) return read_part(bytes, roster).or_throw<NotProven>();
  return std::visit([](auto content) { return std::make_shared<const Part>(Part{std::move(content)}); },
                    v1::open_part(bytes, roster));
}

bool is_version_1(std::span<const PartPtr> parts) {
  return std::any_of(parts.begin(), parts.end(), [](const PartPtr& part) {
    return std::holds_alternative<v1::ProvenCertificate>(part->content) ||
           std::holds_alternative<v1::StatedFix>(part->content);
  });
}

Grounds grounds_of(std::span<const PartPtr> parts, const Reading& reading, const Roster& roster) {
  return sort_parts(parts, reading, roster).or_throw<NotProven>();
}

Answer derive_answer(std::span<const PartPtr> parts, const Reading& reading, const Roster& roster) {
  if (!is_version_1(parts)) return answer_from(parts, reading, roster).or_throw<NotProven>();
  check_reading(reading).raise<NotProven>();
  return finish_answer(v1::conclude(v1::grounds_of(parts, reading), reading), reading, roster)
      .or_throw<NotProven>();
}

std::optional<std::uint32_t> mine_wide_seating(const Part& part) {
  if (const auto* proven = std::get_if<v1::ProvenCertificate>(&part.content))
    return proven->mine_wide() ? std::optional(proven->certificate.seating) : std::nullopt;
  const auto* held = std::get_if<DatumPart>(&part.content);
  if (held == nullptr) return std::nullopt;
  std::optional<std::uint32_t> oldest;
  for (const auto& line : held->datum->lines) {
    if (line && (line->exact_until || line->grant))
      oldest = std::min(oldest.value_or(UINT32_MAX), line->seating);
  }
  return oldest;
}

}  // namespace meshtime
