// Lets a pass over a start's logs go on from where an earlier one had got. A bookmark is the pass's whole
// state there, and is dropped when anything arrives before it, so the result is that of reading from the
// beginning.
#pragma once

#include "inquiry/catalogue/catalogue.h"

namespace meshtime::inquiry {

enum class Pass : std::uint8_t {
  stamps_astray,
  spells,
  reliance,
  vigils,
  course_of_stamps,
  course_of_journal,
  stretches,
  stamps,
  journal
};

struct Bookmark {
  Seq stamps = 0;  ///< How many places of each log had been read.
  Seq journal = 0;
  Bytes state;
};

/// Newest first. None with no catalogue.
std::vector<Bookmark> bookmarks_of(const Catalogue* catalogue, Pass pass, const Member& start);
/// It keeps ever fewer of the earlier ones.
void keep_bookmark(const Catalogue& catalogue, Pass pass, const Member& start, const Bookmark& bookmark);
/// Those that had read that place.
void drop_bookmarks(const Catalogue& catalogue, const LogId& log, Seq seq);
void drop_bookmarks(const Catalogue& catalogue, DeviceId device);

/// Where to leave a bookmark: short of the end, where receipts are still coming. Zero if the log is too
/// short.
Seq place_for_bookmark(const Catalogue* catalogue, Rows& volume, const LogId& log);

/// A pass over one log.
struct Resumable {
  /// Takes up a state. False, with nothing changed, if that no longer holds.
  std::function<bool(ByteView)> restore;
  std::function<void(const LogSpan&)> read;
  /// Empty if the state cannot be taken up again.
  std::function<Bytes()> save;
};
/// With no catalogue, it reads the whole log.
void resume(const Catalogue* catalogue, Pass pass, Rows& volume, const LogId& log, const Resumable& work);

}  // namespace meshtime::inquiry
