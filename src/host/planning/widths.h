// Predicts half-widths. journal/lab/planning.md says how it was fitted, and how well it does.
#pragma once

#include "host/planning/mesh.h"

namespace meshtime::planning {

/// For each part of the mesh, the post from which its widths grow: an anchor, or else its middle.
std::vector<PostId> datums_of(const Mesh& mesh);

/// The half-width in microseconds that each post seldom exceeds, on 802.15.4 in calm. It is infinite for one
/// that a single neighbour vouches for.
std::vector<double> predict_widths(const Links& links, std::span<const PostId> datums);

}  // namespace meshtime::planning
