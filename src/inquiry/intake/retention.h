// The small files through which a gateway, its outlet and `collect` agree on what may be given up.
#pragma once

#include "inquiry/archive.h"

namespace meshtime::inquiry {

struct Retention {
  std::chrono::days age{};
  /// The names of the collectors whose mirrors may have it give up what is older. With none, the first may.
  std::vector<std::string> relievers;

  friend bool operator==(const Retention&, const Retention&) = default;
};
/// Shows the setting to whoever has only the archive. Nothing is decided by it.
void set_retention(const Archive& archive, const std::optional<Retention>& retention);

/// Another archive has read a segment back from its own disk.
enum class Word : std::uint8_t {
  released,   ///< So it may be retired, for an hour.
  confirmed,  ///< It is retired, and devices may erase its records, for 30 hours.
};
enum class Speaker : std::uint8_t {
  outlet,     ///< It is on the gateway's host, so its word also lapses when that is off or asleep.
  collector,  ///< It may be on another, so only dates can be compared.
};

/// False if the disk takes not even that.
bool give_word(const Archive& archive, Word word, Speaker speaker, const archive::Segment& segment);
/// The segments for which it holds, and will for that much longer. `archive` is its folder.
std::set<std::string> standing_word(const std::filesystem::path& archive, Word word,
                                    std::chrono::seconds longer = {});
/// Retires those of the old segments that are named, for as long as they are. It needs no `Archive`, as none
/// can be opened for adding while the disk is full.
void retire_released(
    const std::filesystem::path& archive, std::chrono::days age,
    const std::function<std::set<std::string>()>& released, const std::function<void()>& step = [] {});

}  // namespace meshtime::inquiry
