// The soundly signed trails of a whole archive, read a stretch of rounds at a time.
#pragma once

#include <map>

#include "inquiry/judge/covers.h"

namespace meshtime::inquiry {

/// A trail whose links all have their `when`, and are to other devices of the mine.
struct SignedTrail : Trail {
  Member member;
  bool vehicle = false;
};

/// The trails of an entry, with the links that make sense. Its signature is not checked.
std::vector<SignedTrail> linked_trails(const Entry& entry, const Roster& roster);
/// The same for those that an earlier start saved, but lost power before it signed.
std::vector<SignedTrail> inherited_trails(const Entry& entry, const Roster& roster);

/// Whether the volume's index leads to each trail of an entry, or to another at the same reading.
bool is_indexed(Rows& volume, const Entry& entry);

/// Not thread-safe. The archive and the covers must outlive it.
class TrailBook {
 public:
  TrailBook(const Archive& archive, const CoverBook& covers)
      : archive_(archive), covers_(covers), verifier_(archive.roster()) {}

  /// Every device's trail of that round. Valid until the next call.
  const std::vector<SignedTrail>& round(std::int64_t number);
  /// The last round before a counter reading, by that start's own nearest trail.
  std::optional<std::int64_t> round_at(const Member& member, Counter reading);

 private:
  std::vector<SignedTrail> read(Rows& volume, const LogId& log, Seq seq,
                                decltype(linked_trails)* which = linked_trails);
  /// The trails of the nearest entry to that reading that has any with a round.
  std::vector<SignedTrail> nearest_rounds(Rows& volume, const LogId& log, Nanos counter);
  void keep(SignedTrail trail, std::int64_t first);
  void load(std::int64_t first);
  void load(Rows& volume, const LogId& log, std::int64_t first);

  const Archive& archive_;
  const CoverBook& covers_;
  Verifier verifier_;
  std::map<std::int64_t, std::vector<SignedTrail>> rounds_;
};

}  // namespace meshtime::inquiry
