// Ranks the falls and lost gateways that would hurt most, and finds where the mesh is thin or busy.
#pragma once

#include <algorithm>
#include <string_view>

#include "host/planning/mesh.h"

namespace meshtime::planning {

/// Who would lose what they now have.
struct Harm {
  std::vector<PostId> quorum;
  std::vector<PostId> tightness;  ///< Besides those, who lose it with the quorum.
  std::vector<PostId> archive;

  /// Those who would lose their time or those who would lose their archive, whichever are more; then both.
  using Size = std::pair<std::size_t, std::size_t>;
  [[nodiscard]] Size size() const {
    const std::size_t time = quorum.size() + tightness.size();
    return {std::max(time, archive.size()), time + archive.size()};
  }
};

struct WeakSpot {
  std::string_view kind;  ///< `fall`, `gateway`, `thin` or `busy`.
  PostId from = 0;
  PostId to = 0;  ///< The other end, if it is a stretch.
  Harm harm;
  std::string where;
  std::string what;
  std::string remedy;
};

struct WeakSpots {
  std::vector<WeakSpot> rows;  ///< Falls and gateways by their harm, then thin places, then busy ones.
  std::size_t left_out = 0;    ///< Lesser ones of each kind.
  std::vector<std::string> notes;
};

WeakSpots find_weak_spots(const Mesh& mesh);

/// Its name, and its place if it has one.
std::string post_text(const Post& post);

}  // namespace meshtime::planning
