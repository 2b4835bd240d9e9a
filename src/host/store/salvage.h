// Takes rows out of a damaged database file. It needs no header, schema or tree, as each row has a checksum.
#pragma once

#include <filesystem>
#include <functional>
#include <string>

#include "host/store/database.h"

namespace meshtime {

/// Puts every sound row of `from`, which is not changed, into `to`. Returns what was and was not found, in
/// words. Throws std::runtime_error.
std::string salvage(const std::filesystem::path& from, Database& to);
/// The same, for `take`, which returns whether the row is new to it.
std::string salvage(const std::filesystem::path& from, const std::function<bool(const Row&)>& take);

}  // namespace meshtime
