// Makes one segment of any sorted sources. Closing, merging and mending all come to that.
#pragma once

#include "archive/open_file.h"
#include "archive/segment.h"

namespace meshtime::archive {

/// Gives some of the next arrivals after a count, and none at the end.
using Order = std::function<std::vector<Arrival>(std::uint64_t)>;

struct Source {
  /// Gives its items in order, some at a time, and then none.
  std::function<Items()> next_items;
  Order arrivals_after = [](std::uint64_t) { return std::vector<Arrival>(); };
};

Source source_of(Items items);
Source source_of(std::shared_ptr<const Segment> segment);
Source source_of(const std::shared_ptr<const OpenFile>& file);
/// Of those after `count` and up to `end`, about `most`.
std::vector<Arrival> arrivals_in(const OpenFile& file, std::uint64_t count, std::uint64_t end,
                                 std::size_t most);

struct Contents {
  std::vector<Source> sources;  ///< Oldest first. Only their items are read.
  Order order;                  ///< It is read once, after those.
  /// Sees each item once, and may take some out.
  std::function<void(Items&)> sift;
};

/// The segment appears whole or not at all, and its list after it. `step` is called often, and may throw.
void write_segment(const std::filesystem::path& folder, SegmentName span, Cover cover,
                   const Contents& contents, const std::function<void()>& step);

}  // namespace meshtime::archive
