// The one place that decides whether copies may be given up to a keeper, by what their giver remembers of
// those before it. See journal/archive/confirmed-keepers.md.
#pragma once

#include <vector>

#include "archive/keeper.h"

namespace meshtime::archive {

/// A giver's note of its keepers.
inline constexpr const char* kKeepersFile = "keepers";

/// Each `scope` has its own keepers. A note that cannot be read shows nothing, so calls then throw
/// std::system_error. Not thread-safe.
class Keepers {
 public:
  static constexpr const char* kOnlyScope = "-";

  /// Each note is a whole copy. What none would take is kept in this object.
  explicit Keepers(std::vector<std::filesystem::path> notes) : notes_(std::move(notes)) {}

  /// The earliest first.
  [[nodiscard]] std::vector<std::string> scopes() const;
  /// Remembers it, if the records in the folder `giver` may be given up to it. Otherwise says why not.
  [[nodiscard]] std::string admit(const Keeper& keeper, const std::filesystem::path& giver,
                                  const std::string& scope = kOnlyScope);
  /// The part of that which a keeper's own host can do for a giver elsewhere.
  [[nodiscard]] std::string vouch_for(const Keeper& keeper);
  /// Why a gateway should not take it for its own archive, which needs no confirming. Empty if it may.
  [[nodiscard]] std::string doubt_of_own(const Keeper& keeper, const std::string& scope) const;
  /// The places of those whose successor it is, under any scope: they were at its path, and on its disk
  /// unless it has been confirmed again. A trial in a container has the path too, and may be confirmed once.
  [[nodiscard]] std::vector<std::uint64_t> forerunners_of(const Keeper& keeper) const;
  void remember(const Keeper& keeper, const std::string& scope);
  /// Brings each note up to date, if its disk allows. It throws nothing.
  void save();
  [[nodiscard]] bool is_saved() const { return unsaved_.empty(); }

  struct Known {
    std::string scope;
    Keeper keeper;
    std::uint64_t turn = 0;  ///< Later ones have more, but those of version 0.7 have none.
  };

 private:
  /// The earliest first.
  [[nodiscard]] std::vector<Known> all() const;
  [[nodiscard]] std::vector<Keeper> known_in(const std::string& scope) const;

  std::vector<std::filesystem::path> notes_;
  std::vector<Known> unsaved_;
};

/// `Keepers::vouch_for`, by what this user has confirmed or given to at that path. So a giver that has never
/// met an archive's new disk gives nothing to its old place. Empty if the user can keep no note.
[[nodiscard]] std::string objection_of_its_host(const Keeper& keeper);

/// What `admit` says of one that nothing shows to be meant.
extern const char* const kIsUnconfirmed;

}  // namespace meshtime::archive
