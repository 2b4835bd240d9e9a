#include "inquiry/sources.h"

#include <algorithm>
#include <chrono>
#include <map>

#include "common/base/codec.h"
#include "common/utc/utc.h"

namespace meshtime::inquiry {

Provenance taken_now(std::string kind, std::string name, std::optional<Digest> digest) {
  const std::chrono::nanoseconds posix = std::chrono::system_clock::now().time_since_epoch();
  return {format_utc(tai_from_posix(posix.count())), std::move(kind), digest, std::move(name)};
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
  std::vector<std::string> pieces(1);
  for (const char next : text) {
    if (next == separator) {
      pieces.emplace_back();
    } else {
      pieces.back() += next;
    }
  }
  return pieces;
}

std::string to_line(const Provenance& source) {
  return join_fields(
      {source.taken, source.kind, source.digest ? to_hex(*source.digest) : "", source.name, source.problem});
}

Provenance parse_source(std::string_view line) {
  const std::vector<std::string> fields = split_text(line, '\t');
  const auto digest = fields.size() == 5 ? from_hex(fields[2]) : std::nullopt;
  if (!digest || (!digest->empty() && digest->size() != sizeof(Digest)))
    return {.name = join_fields({std::string(line)}),
            .problem = "this line of the list of sources is damaged"};
  Provenance source{fields[0], fields[1], std::nullopt, fields[3], fields[4]};
  if (!digest->empty()) source.digest = Reader(*digest).array<sizeof(Digest)>();
  return source;
}

std::vector<Provenance> unread_sources(const std::vector<Provenance>& all) {
  // Another disk may be mounted at the same place later, so only a running device is known by its name alone.
  std::map<std::pair<std::string, std::optional<Digest>>, Provenance> latest;
  for (const Provenance& source : all)
    latest[{source.name, source.kind == "disk" ? source.digest : std::nullopt}] = source;
  std::vector<Provenance> unread;
  for (const auto& [name, source] : latest) {
    if (!source.problem.empty()) unread.push_back(source);
  }
  return unread;
}

}  // namespace meshtime::inquiry
