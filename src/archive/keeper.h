// Who an archive or a shelf is, and whether copies may be given up to it. The giver remembers those that it
// has given to. See journal/archive/giving-up-a-copy.md.
#pragma once

#include <filesystem>
#include <string>
#include <vector>

#include "common/base/codec.h"

namespace meshtime::archive {

inline constexpr const char* kIdentityFile = ".identity";
/// A giver's note of its keepers.
inline constexpr const char* kKeepersFile = "keepers";

enum class Trust : std::uint8_t {
  plain,
  doubted,    ///< It is in what may be a mount point without its disk.
  confirmed,  ///< An operator has said that this very folder is meant.
};

/// An archive or a shelf, as it is found now.
struct Keeper {
  std::uint64_t line = 0;       ///< Shared with one that is begun again or restored in its stead.
  std::uint64_t identity = 0;   ///< No other has it, not even a copy. Zero if it is yet to be made.
  std::uint64_t birthmark = 0;  ///< Of the folder with its records,
  std::uint64_t volume = 0;     ///< and where that is.
  Trust trust = Trust::plain;
  bool is_in_memory = false;
};
void write_keeper(Writer& out, const Keeper& keeper);
Keeper read_keeper(Reader& in);

// `folder` is an archive or a shelf, and `records` the folder that has its segments. These throw
// std::runtime_error.

/// Of one that would be made there. It is doubted in a possible mount point that has nothing but doubted
/// ones.
Trust trust_at(const std::filesystem::path& folder);
/// For one that has just been made. Trust it as `trust_at` said just before.
void give_identity(const std::filesystem::path& folder, const std::filesystem::path& records, Trust trust);
/// One that has records and no identity gains it here.
Keeper identify(const std::filesystem::path& folder, const std::filesystem::path& records);
void confirm(const std::filesystem::path& folder, const std::filesystem::path& records);
/// Whether version 0.6 noted that it used a disk above the folder, which is now not mounted. The names of its
/// notes begin with `stem`.
bool lacks_disk_of_0_6(const std::filesystem::path& folder, const std::filesystem::path& stem);
/// The same keeper, doubted if that is so and it is not confirmed.
Keeper heeding_0_6(Keeper keeper, const std::filesystem::path& folder, const std::filesystem::path& stem);

/// What one giver remembers, in a file that others may share under another `scope`.
class Keepers {
 public:
  explicit Keepers(std::filesystem::path note, std::string scope = "-");

  /// All that share the file, the earliest first.
  [[nodiscard]] std::vector<std::string> scopes() const;
  /// Why it may not be the one that is meant. Empty if nothing shows that.
  [[nodiscard]] std::string doubt_of(const Keeper& keeper) const;
  /// Throws std::runtime_error if the note cannot be written.
  void remember(const Keeper& keeper) const;
  /// Remembers it, if the records in the folder `giver` may be given up to it. Otherwise says why not.
  [[nodiscard]] std::string admit(const Keeper& keeper, const std::filesystem::path& giver) const;
  /// The same for all but the remembering, so it need not exist yet.
  [[nodiscard]] std::string objection_to(const Keeper& keeper, const std::filesystem::path& giver) const;

 private:
  std::filesystem::path note_;
  std::string scope_;
};

}  // namespace meshtime::archive
