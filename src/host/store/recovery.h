// Brings a store's files into order: after a power cut, after damage, or from an earlier version.
#pragma once

#include <filesystem>
#include <functional>
#include <memory>
#include <vector>

#include "host/store/database.h"

namespace meshtime {

/// Told, in words, of any damage that is found and what was done about it.
using DamageReport = std::function<void(const std::string&)>;

/// All that a store of any version may consist of, with the database last.
std::vector<std::filesystem::path> files_of_store(const std::filesystem::path& file);
/// Whether a commit is half done, and the journal that undoes it can be read.
bool can_roll_back(const std::filesystem::path& file);
/// Whether the database is the whole store: no commit is half done, and no other file holds any.
bool is_whole_by_itself(const std::filesystem::path& file);

// These throw std::runtime_error, and may be cut short anywhere.

/// Rolls back a commit that is half done, and takes in those of an earlier version. Null if there is no
/// store.
std::unique_ptr<Database> open_store(const std::filesystem::path& file, const DamageReport& report);

/// Puts a new store, with what `fill` puts in it, in place of any old one. Nothing may have the old one open
/// for use afterwards. With `keep_old`, returns the folder that the old files were moved to.
std::filesystem::path replace_store(const std::filesystem::path& file, bool keep_old,
                                    const std::function<void(Database&)>& fill);

}  // namespace meshtime
