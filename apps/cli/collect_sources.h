// Finds all that `collect` can read under the folders that it is given, and all that it cannot.
#pragma once

#include <filesystem>
#include <set>
#include <string>

namespace meshtime::cli {

/// Those that are there, of the files that a store is read from.
std::set<std::filesystem::path> store_files(const std::filesystem::path& folder);
bool has_socket(const std::filesystem::path& folder);
bool is_device(const std::filesystem::path& folder);
bool is_archive(const std::filesystem::path& folder);

class SourceSearch {
 public:
  /// `target`, an absolute path, is no source, and is not looked into.
  explicit SourceSearch(std::filesystem::path target) : target_(std::move(target)) {}

  /// Throws BadInput if there is no source in it.
  void add(const std::filesystem::path& named);

  std::set<std::filesystem::path> sources;
  std::set<std::string> passed_over;  ///< What may hold logs and gave none, each with the reason.

 private:
  bool search(const std::filesystem::path& given, bool holds_disks, std::filesystem::path disk);
  bool search_litter(const std::filesystem::path& path, bool must_list, const std::filesystem::path& disk);

  std::filesystem::path target_;
  std::set<std::filesystem::path> searching_;
};

}  // namespace meshtime::cli
