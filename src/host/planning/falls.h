// Where one fall could break every link along a tunnel, judged by the links alone.
#pragma once

#include "host/planning/mesh.h"

namespace meshtime::planning {

/// A way across one tunnel. Every link between `outer` and `inner` passes it.
struct Section {
  PostId before = 0;  ///< The last post on the side of the root,
  PostId beyond = 0;  ///< and the first on the other.
  std::vector<PostId> outer;
  std::vector<PostId> inner;            ///< The furthest in comes last.
  std::optional<std::size_t> previous;  ///< The last section on the way here from the root.
};

/// In order from `roots`, of which each part has one. With `sparse`, they are about a hop apart.
std::vector<Section> sections_of(const Links& links, std::span<const PostId> roots, bool sparse);

/// While it lives, the links across a section are gone.
class Fall {
 public:
  Fall(Links& links, const Section& section);
  ~Fall();
  Fall(const Fall&) = delete;
  Fall& operator=(const Fall&) = delete;

 private:
  void sever(const std::vector<PostId>& side, const std::vector<PostId>& other_side);

  Links& links_;
  std::vector<std::pair<PostId, std::vector<PostId>>> whole_;
};

}  // namespace meshtime::planning
