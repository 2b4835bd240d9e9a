// The file that lists an archive's sources. See docs/formats-archive.md.
#pragma once

#include <filesystem>

#include "inquiry/intake/sources.h"

namespace meshtime::inquiry {

inline constexpr const char* kSourcesFile = "sources";
inline constexpr const char* kLockFile = "lock";

/// `path` is the archive's folder.
std::vector<Provenance> sources_in(const std::filesystem::path& path);
/// Of the items that they have brought. Zero if it does not say.
std::uint64_t count_in_sources(const std::filesystem::path& path);
/// With no `count`, the lines tell of a loss, after which the earlier ones promise nothing. Lines from a
/// backup mend the list, and know an archive that has since been moved by its `former` path.
void add_sources_to(const std::filesystem::path& path, const std::vector<Provenance>& taken,
                    std::optional<std::uint64_t> count = std::nullopt,
                    const std::filesystem::path& former = {});

}  // namespace meshtime::inquiry
