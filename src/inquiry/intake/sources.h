// The list of where an archive's contents came from. See docs/formats-archive.md.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "common/base/ids.h"
#include "common/base/time.h"
#include "common/crypto/crypto.h"

namespace meshtime::inquiry {

/// One file, running device or other archive, on one occasion.
struct Provenance {
  std::string taken;  ///< UTC, by the collecting host's clock.
  std::string kind;   ///< docs/formats-archive.md lists the kinds.
  std::optional<Digest> digest;
  std::string name;
  std::string problem;  ///< Empty if it was read in full.

  friend auto operator<=>(const Provenance&, const Provenance&) = default;
};

/// As in `disk 17`, if it is known whose it is.
std::string kind_of_source(std::string_view kind, std::optional<DeviceId> owner);
inline bool is_a_gateway(const Provenance& source) { return source.kind == "gateway"; }
/// Whether a gateway adds to the archive that lists these, which it does without listing a source each time.
bool is_fed_by_a_gateway(const std::vector<Provenance>& sources);
/// This host's date, in TAI. It proves nothing.
Nanos host_date();
Provenance taken_now(std::string kind, std::string name, std::optional<Digest> digest = std::nullopt);

/// Fields with tabs between them, and no newline. Control characters in a field become spaces.
std::string join_fields(const std::vector<std::string>& fields);
std::vector<std::string> split_text(std::string_view text, char separator);

std::string to_line(const Provenance& source);
/// Stands for a line that is malformed or cut short. It alone has no kind.
Provenance damaged_source(std::string_view line);
Provenance parse_source(std::string_view line);

}  // namespace meshtime::inquiry
