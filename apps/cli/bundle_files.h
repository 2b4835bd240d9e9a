// The files of a bundle, which all follow from its excerpt.
#pragma once

#include "archive_report.h"

namespace meshtime::cli {

inline constexpr const char* kExcerptFile = "excerpt";
inline constexpr const char* kVerifierFolder = "verifier";

struct Bundled {
  std::map<std::string, std::string> files;  ///< All but the excerpt and the verifier, by name.
  std::size_t events = 0;
  AuditVerdict verdict;
  std::vector<inquiry::Finding> missing;
  std::size_t overclaims = 0;  ///< See `count_overclaims`.
};

Bundled describe_excerpt(const inquiry::Archive& excerpt, std::size_t threads,
                         inquiry::Edition edition = inquiry::Edition::current);

bool is_bundle(const std::filesystem::path& folder);
/// Works out every file again. Throws NotProven if one differs or was added, and BadInput if the bundle needs
/// the second verifier. It leaves the bundle's zone in use. Returns warnings of what it could not check, and
/// of what an earlier release claimed that is not proven.
std::vector<std::string> check_bundle(const std::filesystem::path& folder, std::size_t threads);

}  // namespace meshtime::cli
