// Brings a store's files into order: after a power cut, after damage, or from an earlier version.
#pragma once

#include <filesystem>
#include <functional>
#include <memory>
#include <vector>

#include "host/os/descriptor.h"
#include "host/store/database.h"

namespace meshtime {

/// Told, in words, of any damage that is found and what was done about it.
using DamageReport = std::function<void(const std::string&)>;

/// A file of this name is complete, and only waits to be put in place.
std::filesystem::path rebuilt_of(std::filesystem::path file);
/// All that a store of any version may consist of, with the database last.
std::vector<std::filesystem::path> files_of_store(const std::filesystem::path& file);
/// Whether a commit is half done, and the journal that undoes it can be read.
bool can_roll_back(const std::filesystem::path& file);
/// Whether the database is the whole store: no commit is half done, and no other file holds any.
bool is_whole_by_itself(const std::filesystem::path& file);

// These throw std::runtime_error, and may be cut short anywhere.

/// Rolls back a commit that is half done, and takes in those of an earlier version. Null if there is no
/// store. `held` is as for `replace_store`.
std::unique_ptr<Database> open_store(const std::filesystem::path& file, const DamageReport& report,
                                     Descriptor* held = nullptr);

/// Puts a new store, with what `fill` puts in it, in place of any old one. Nothing may have the old one open
/// for use afterwards. With `keep_old`, returns the folder that the old files were moved to. `held`, if
/// given, becomes the new file.
std::filesystem::path replace_store(const std::filesystem::path& file, bool keep_old,
                                    const std::function<void(Database&)>& fill, Descriptor* held = nullptr);
/// Writes the open file `held` out again under the name that it has lost, and becomes that copy. Another file
/// that has taken the name is set aside.
void put_store_back(const std::filesystem::path& file, Descriptor& held);

/// Deletes one journal that was set aside with a damaged store and has no commit to undo. It holds the room
/// that erasing needs. False if there is none.
bool free_old_reserve(const std::filesystem::path& file);

}  // namespace meshtime
