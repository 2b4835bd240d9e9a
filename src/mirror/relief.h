// Lets a gateway give up its old segments. Each is sent again, so that the mirror finds every item on its own
// disk or adds it, and only then does the gateway retire it. See journal/archive/retention.md.
#pragma once

#include "inquiry/archive.h"
#include "mirror/messages.h"

namespace meshtime::mirror {

/// The gateway's end, for one connection.
class Relief {
 public:
  Haul answer(const inquiry::Archive& archive, const Ask& ask);

 private:
  std::shared_ptr<const archive::Segment> segment_;
  Bytes next_key_;
  std::set<std::string> released_;
  bool has_listed_ = false;
};

}  // namespace meshtime::mirror
