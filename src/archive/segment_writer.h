// Makes one segment of any sorted sources. Closing, merging and mending all come to that.
#pragma once

#include "archive/open_file.h"
#include "archive/segment.h"

namespace meshtime::archive {

struct Source {
  /// Gives its items in order, some at a time, and then none.
  std::function<Items()> next_items;
  /// Some of its next arrivals after that count.
  std::function<std::vector<Arrival>(std::uint64_t)> arrivals_after = [](std::uint64_t) {
    return std::vector<Arrival>();
  };
};

Source source_of(Items items);
Source source_of(std::shared_ptr<const Segment> segment);
Source source_of(const std::shared_ptr<const OpenFile>& file);
/// Of those after `count` and up to `end`, about `most`.
std::vector<Arrival> arrivals_in(const OpenFile& file, std::uint64_t count, std::uint64_t end,
                                 std::size_t most);

/// `sources` are oldest first. The segment appears whole or not at all, and its list after it. `step` is
/// called often, and may throw. Returns its name.
std::string write_segment(const std::filesystem::path& folder, SegmentName span, Cover cover,
                          const std::vector<Source>& sources, const std::function<void()>& step);

}  // namespace meshtime::archive
