// Whole files that survive a power cut. Errors are BadInput, and name the file.
#pragma once

#include <filesystem>
#include <memory>

#include "common/base/bytes.h"
#include "host/os/descriptor.h"

namespace meshtime {

/// The bytes of a regular file, as they were when it was read. They last as long as `owner`.
struct MappedFile {
  ByteView bytes;
  std::shared_ptr<const void> owner;
};
MappedFile map_file(const std::filesystem::path& file, std::size_t max_bytes);

/// Who gets a folder that root makes.
enum class Owner : std::uint8_t { maker, of_parent };

/// Makes a folder and its parents, unless it exists, and syncs their names. A new one is closed to other
/// users.
void make_folder(const std::filesystem::path& folder, Owner owner = Owner::maker);

/// Does nothing where the file system has no modes, as on exFAT and many network shares.
void change_mode(const std::filesystem::path& path, std::filesystem::perms mode,
                 std::filesystem::perm_options how = std::filesystem::perm_options::replace);

enum class Publish : std::uint8_t {
  replace,     ///< Readable by all. Readers see the old file or the new one.
  new_secret,  ///< Mode 0600. Refuses to replace a file.
  in_memory,   ///< As `replace`, but with no sync, so that a daemon's loop never waits for one.
};

/// Writes a file whole or not at all, durably. When root writes, the file goes to the owner of its folder.
void publish_file(const std::filesystem::path& file, ByteView bytes, Publish how);

/// The same in steps, so that files which are published together wait for the disk together.
class DraftFile {
 public:
  /// Starts writing, under another name.
  DraftFile(std::filesystem::path file, ByteView bytes, Publish how = Publish::replace);
  /// Its name is durable only after `sync_folder_of`.
  void publish();

 private:
  struct Name {
    ~Name();
    std::string text;
  };

  std::filesystem::path file_;
  Publish how_;
  Name draft_;
  Descriptor fd_;
};
void sync_folder_of(const std::filesystem::path& file);

/// For a small file that changes often, and whose loss does no harm: it is synced only when it is new.
void overwrite_file(const std::filesystem::path& file, ByteView bytes);
void rename_durably(const std::filesystem::path& from, const std::filesystem::path& to);

/// Has a file system that copies on writing, as btrfs does, rewrite this file where it lies. That needs no
/// room. False if it goes on copying, as only an empty file can be changed.
bool write_in_place(const Descriptor& file);

/// Waits until no other holder has the lock on `file`, which it creates, and holds it while the result lives.
std::shared_ptr<const void> lock_file(const std::filesystem::path& file);

}  // namespace meshtime
