// One device's logs as chains of hashes. An entry fixes all that it links to, whoever has the key afterwards.
#pragma once

#include <map>

#include "archive/rows.h"

namespace meshtime::inquiry {

class Chains {
 public:
  /// Reads the soundly signed entries under a number: all, or those of one `issuer_now`.
  Chains(Rows& volume, DeviceId device, const RosterPtr& roster, std::optional<DeviceId> issuer = {});

  /// The hashes of the head's entry and of those before it, in order: back to `first`, or to one that is
  /// missing. That one's hash is known from its successor. Empty for a head below `first`.
  [[nodiscard]] std::vector<Digest> back_from(const LogId& log, const Head& head, Seq first = 0) const;

  /// Covers for these entries of stamps, and for all that they link to, in their own starts and earlier ones.
  [[nodiscard]] std::vector<LogCover> covers_through(std::vector<Head> trusted) const;
  /// Covers for every entry. Throws NotProven if a log has two histories, as one of those is a thief's.
  [[nodiscard]] std::vector<LogCover> covers_of_all() const;
  /// The runs of entries of stamps that lie outside these covers, with those that it only knows of.
  [[nodiscard]] std::vector<LogSpan> runs_outside(const std::vector<LogCover>& covers) const;
  /// The entry in that place. Throws BadInput unless there is exactly one.
  [[nodiscard]] Head head_at(const StampId& id) const;

 private:
  struct Link {
    Digest previous{};
    std::vector<Head> follows;
  };
  using Place = std::pair<LogId, Seq>;

  [[nodiscard]] const Link* find(const Place& place, const Digest& hash) const;

  DeviceId device_;
  const Scheme& scheme_;
  std::map<Place, std::map<Digest, Link>> links_;
};

}  // namespace meshtime::inquiry
