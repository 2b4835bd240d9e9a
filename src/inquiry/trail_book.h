// The soundly signed trails of a whole archive, read a stretch of rounds at a time.
#pragma once

#include <map>

#include "inquiry/archive.h"

namespace meshtime::inquiry {

/// A trail whose links all have their `when`, and are to other devices of the mine.
struct SignedTrail : Trail {
  Member member;
  bool vehicle = false;
};

/// The trails of an entry, with the links that make sense. Its signature is not checked.
std::vector<SignedTrail> linked_trails(const Entry& entry, const Roster& roster);

/// Whether the volume's index leads to each trail of an entry, or to another at the same reading.
bool is_indexed(Rows& volume, const Entry& entry);

/// Not thread-safe. The archive must outlive it.
class TrailBook {
 public:
  /// With `heeds_revoked`, a revoked key's trails count up to the date that its revocation reaches back to.
  explicit TrailBook(const Archive& archive, bool heeds_revoked = true)
      : archive_(archive), verifier_(archive.roster()), heeds_revoked_(heeds_revoked) {}

  /// Every device's trail of that round. Valid until the next call.
  const std::vector<SignedTrail>& round(std::int64_t number);
  /// The last round before a counter reading, by that start's own nearest trail.
  std::optional<std::int64_t> round_at(const Member& member, Counter reading);

 private:
  std::vector<SignedTrail> read(Rows& volume, const LogId& log, Seq seq);
  void load(std::int64_t first);
  void load(Rows& volume, const LogId& log, std::int64_t first);

  const Archive& archive_;
  Verifier verifier_;
  bool heeds_revoked_;
  std::map<std::int64_t, std::vector<SignedTrail>> rounds_;
};

}  // namespace meshtime::inquiry
