// A gateway remembers who mirrors it, in the order that they began to, and how much each has stored. So a
// later mirror cannot have it give up what an earlier one has yet to take.
#pragma once

#include <mutex>

#include "archive/keeper.h"
#include "archive/snapshot.h"
#include "device/roster/roster.h"

namespace meshtime::mirror {

struct Senior {
  std::string name;
  std::uint64_t count = 0;
  bool has_same_key = false;
};

struct MirrorId {
  PublicKey key{};
  std::uint64_t place = 0;  ///< See `Ask`.
};

/// Safe from any thread. It goes by its memory, so a full disk changes nothing until a restart.
class Mirrors {
 public:
  /// Each note is a whole copy.
  explicit Mirrors(std::vector<std::filesystem::path> notes) : notes_(std::move(notes)) {}

  /// It has stored all that came before the cursor. True if that must be saved before it is answered, as the
  /// notes know nothing of it, or too much. It waits for no disk.
  bool hear(const Roster& roster, const MirrorId& mirror, archive::Cursor stored);
  [[nodiscard]] bool knows(const PublicKey& key);
  /// Brings each note up to date, if its disk allows. For one thread. It throws nothing.
  void save();
  /// Of the mirrors in service that began before this one, that which is furthest behind in these files.
  /// See `Keepers::forerunners_of`. Throws std::system_error if a note cannot be read.
  std::optional<Senior> slowest_senior(const archive::Snapshot& files, const Roster& roster,
                                       const MirrorId& mirror, std::int64_t its_date_s,
                                       const archive::Keeper& keeper,
                                       const std::vector<std::uint64_t>& forerunners);

  struct Known {
    MirrorId id;
    archive::Cursor stored;
    std::int64_t heard_s = 0;
    std::uint64_t turn = 0;  ///< Later ones have more, but those of earlier versions have none.
    std::int64_t began_s = 0;
    std::optional<DeviceId> collector;
    bool is_heard = false;  ///< Since this start.
  };

 private:
  /// Takes in what only the notes have. An archive may be mounted or restored at any time.
  void load();
  /// Its mutex is held.
  void follow(const Roster& roster);
  void merge(const Known& other);

  std::vector<std::filesystem::path> notes_;
  std::mutex mutex_;
  std::vector<Known> all_;  ///< The earliest first.
  Digest head_{};           ///< Of the roster that gave them their `collector`.
};

}  // namespace meshtime::mirror
