// Lets a gateway give up its old segments. Each is sent again, so that the mirror finds every item on its own
// disk or adds it, and only then does the gateway retire it. See journal/archive/retention.md.
#pragma once

#include "host/os/host_clock.h"
#include "inquiry/intake/retention.h"
#include "mirror/messages.h"
#include "mirror/register.h"

namespace meshtime::mirror {

/// The gateway's end, for one connection.
class Relief {
 public:
  /// `key` is the mirror's, which is a collector's in the roster.
  Haul answer(const inquiry::Archive& archive, const Roster& roster,
              const std::optional<inquiry::Retention>& retention, Register& known, const PublicKey& key,
              const Ask& ask);

 private:
  Haul next_part();
  /// Of a retired segment whose confirmation is due.
  std::optional<Haul> next_places(const inquiry::Archive& archive);

  std::shared_ptr<const archive::Segment> segment_;  ///< That of the last answer.
  std::optional<Bytes> next_key_;                    ///< Absent once all of it is sent.
  std::set<std::string> sent_;                       ///< In this pass, as are those
  std::set<std::string> listed_;                     ///< whose places were.
  std::optional<std::uint64_t> keeper_;              ///< The identity of the archive that this pass is for.
  std::string problem_;
  HostTime lapses_at_;
};

}  // namespace meshtime::mirror
