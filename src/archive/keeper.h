// Who an archive or a shelf is, and where, as the host that has its disk finds it. `Keepers` decides whether
// copies may be given up to it. See journal/archive/confirmed-keepers.md.
#pragma once

#include <filesystem>
#include <string>

#include "common/base/codec.h"

namespace meshtime::archive {

inline constexpr const char* kIdentityFile = ".identity";

enum class Trust : std::uint8_t {
  of_0_7,       ///< That version did not doubt it, and nobody has confirmed it.
  unconfirmed,  ///< Version 0.7 gives nothing up to such a one.
  confirmed,    ///< An operator has said that this very folder is meant, on this disk.
};

/// An archive or a shelf, as it is found now.
struct Keeper {
  std::uint64_t line = 0;       ///< Shared with one that is begun again or restored in its stead.
  std::uint64_t identity = 0;   ///< No other has it, not even a copy. Zero if it is yet to be made.
  std::uint64_t birthmark = 0;  ///< Of the folder with its records,
  std::uint64_t volume = 0;     ///< and where that is.
  Trust trust = Trust::unconfirmed;
  bool is_in_memory = false;

  // A mirror of version 0.7 tells none of these.
  std::uint64_t path = 0;   ///< With its host.
  std::uint64_t mount = 0;  ///< Which folder of its disk is mounted where.
  bool may_be_on_root = true;
  bool is_confirmed_again = true;  ///< Then it stands for all the earlier archives of its key.
  std::uint64_t confirmed_ns = 0;  ///< By its host's date, as is
  std::uint64_t found_ns = 0;      ///< this.

  /// Why its host refuses it, whoever has confirmed it. A mirror then asks nothing, so this is never sent.
  std::string fault;
  /// Why its host cannot tell whether a disk is missing. It may be filled, but is given nothing.
  std::string doubt;
  /// It is a copy that has been confirmed only once, so its original may still be meant. This is not sent.
  bool may_be_a_trial_copy = false;

  /// By which gateways tell its key's mirrors apart.
  [[nodiscard]] std::uint64_t place() const { return may_be_a_trial_copy ? identity : line; }
};
void write_keeper(Writer& out, const Keeper& keeper);
Keeper read_keeper(Reader& in);
/// The fields that version 0.7 lacked.
void write_whereabouts(Writer& out, const Keeper& keeper);
void read_whereabouts(Reader& in, Keeper& keeper);

/// By this host's clock.
std::uint64_t date_ns();

// `folder` is an archive or a shelf, and `records` the folder that has its segments.

/// It writes nothing and throws nothing. Whatever it cannot tell is a `fault`.
Keeper identify(const std::filesystem::path& folder, const std::filesystem::path& records);

// These throw std::runtime_error.

/// For one that has just been made. It keeps the confirmation of the folder that it was made in.
void give_identity(const std::filesystem::path& folder, const std::filesystem::path& records);
/// For one of version 0.6, or whose identity is damaged. It does nothing to any other.
void give_late_identity(const std::filesystem::path& folder, const std::filesystem::path& records);
void confirm(const std::filesystem::path& folder, const std::filesystem::path& records);
/// Whether version 0.6 noted that it used a disk above the folder, which is now not mounted. The names of its
/// notes begin with `stem`.
bool lacks_disk_of_0_6(const std::filesystem::path& folder, const std::filesystem::path& stem);

}  // namespace meshtime::archive
