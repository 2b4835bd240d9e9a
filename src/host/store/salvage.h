// Takes rows out of a damaged database file. It needs no header, schema or tree, as each row has a checksum.
#pragma once

#include <filesystem>
#include <string>

namespace meshtime {

/// Makes the database `to` from every sound row in `from` and its write-ahead log, which are not changed.
/// Returns what was and was not found, in words. Throws std::runtime_error.
std::string salvage(const std::filesystem::path& from, const std::filesystem::path& to);

}  // namespace meshtime
