#include "inquiry/intake/sources.h"

#include <fmt/core.h>

#include <chrono>

#include "common/base/codec.h"
#include "common/utc/utc.h"

namespace meshtime::inquiry {

std::string kind_of_source(std::string_view kind, std::optional<DeviceId> owner) {
  return owner ? fmt::format("{} {}", kind, *owner) : std::string(kind);
}

bool is_fed_by_a_gateway(const std::vector<Provenance>& sources) {
  // The lines of an archive that was collected come before that archive's own.
  bool fed = false;
  for (const Provenance& source : sources)
    fed = is_a_gateway(source) || (fed && !source.kind.starts_with("archive"));
  return fed;
}

Nanos host_date() {
  return tai_from_posix(
      std::chrono::nanoseconds(std::chrono::system_clock::now().time_since_epoch()).count());
}

Provenance taken_now(std::string kind, std::string name, std::optional<Digest> digest) {
  return {format_utc(host_date()), std::move(kind), digest, std::move(name)};
}

std::string join_fields(const std::vector<std::string>& fields) {
  std::string line;
  for (const std::string& field : fields) {
    if (&field != fields.data()) line += '\t';
    for (const char next : field) line += static_cast<unsigned char>(next) < ' ' ? ' ' : next;
  }
  return line;
}

std::vector<std::string> split_text(std::string_view text, char separator) {
  std::vector<std::string> pieces;
  pieces.reserve(static_cast<std::size_t>(std::ranges::count(text, separator)) + 1);
  for (std::size_t from = 0; from <= text.size(); from += pieces.back().size() + 1)
    pieces.emplace_back(text.substr(from, text.find(separator, from) - from));
  return pieces;
}

std::string to_line(const Provenance& source) {
  return join_fields(
      {source.taken, source.kind, source.digest ? to_hex(*source.digest) : "", source.name, source.problem});
}

Provenance damaged_source(std::string_view line) {
  return {.name = join_fields({std::string(line)}), .problem = "this line of the list of sources is damaged"};
}

Provenance parse_source(std::string_view line) {
  const std::vector<std::string> fields = split_text(line, '\t');
  const auto digest = fields.size() == 5 ? from_hex(fields[2]) : std::nullopt;
  if (!digest || (!digest->empty() && digest->size() != sizeof(Digest))) return damaged_source(line);
  Provenance source{fields[0], fields[1], std::nullopt, fields[3], fields[4]};
  if (!digest->empty()) source.digest = Reader(*digest).array<sizeof(Digest)>();
  return source;
}

}  // namespace meshtime::inquiry
