#include "host/planning/falls.h"

#include <algorithm>
#include <tuple>

namespace meshtime::planning {
namespace {

bool has(const std::vector<PostId>& posts, PostId post) {
  return std::ranges::find(posts, post) != posts.end();
}

/// Passes along every tunnel, from the roots inward.
class Sweep {
 public:
  Sweep(const Links& links, std::span<const PostId> roots)
      : links_(links), rank_(links.size()), side_(links.size(), Side::neither) {
    const Hops hops(links, roots);
    // Of the posts that are equally many hops in, the nearer hear more of the last hop and less of the next.
    std::vector<std::tuple<int, int, int, PostId>> keys;
    for (const PostId post : hops.order) {
      const auto heard_at = [&](int step) {
        return static_cast<int>(std::ranges::count_if(
            links[post], [&](PostId other) { return hops.count[other] == hops.count[post] + step; }));
      };
      keys.emplace_back(hops.count[post], -heard_at(-1), heard_at(1), post);
    }
    std::ranges::sort(keys);
    for (const auto& key : keys) {
      rank_[std::get<3>(key)] = order.size();
      order.push_back(std::get<3>(key));
    }
  }

  /// The neighbour that the sweep passed last before it came to the post.
  [[nodiscard]] std::optional<PostId> before(PostId post) const {
    std::optional<PostId> best;
    std::pair<std::ptrdiff_t, std::size_t> nearest;
    for (const PostId other : links_[post]) {
      if (rank_[other] > rank_[post]) continue;
      const auto shared =
          std::ranges::count_if(links_[other], [&](PostId third) { return has(links_[post], third); });
      if (const std::pair nearness(shared, rank_[other]); !best || nearness > nearest)
        std::tie(best, nearest) = std::pair(other, nearness);
    }
    return best;
  }

  /// Absent if the links there take more than one tunnel, as at a junction, or if little lies beyond.
  std::optional<Section> section_at(PostId last, PostId post) {
    Section section{last, post, {last}, {post}};
    for (const PostId other : links_[post]) {
      if (rank_[other] > rank_[post]) section.inner.push_back(other);
    }
    std::ranges::sort(section.inner, {}, [&](PostId each) { return rank_[each]; });
    mark(section.inner, Side::inner);
    side_[last] = Side::outer;
    for (std::size_t next = 0; next < section.outer.size(); ++next) {
      for (const PostId other : links_[section.outer[next]]) {
        if (side_[other] != Side::neither || rank_[other] > rank_[post] || !hears(other, Side::inner))
          continue;
        side_[other] = Side::outer;
        section.outer.push_back(other);
      }
    }
    bool leads_on = false;
    bool bypassed = false;
    for (const PostId inner : section.inner) {
      for (const PostId other : links_[inner]) {
        if (side_[other] != Side::neither) continue;
        leads_on = true;
        bypassed = bypassed || hears(other, Side::outer);
      }
    }
    mark(section.inner, Side::neither);
    mark(section.outer, Side::neither);
    return leads_on && !bypassed ? std::optional(std::move(section)) : std::nullopt;
  }

  std::vector<PostId> order;

 private:
  enum class Side : std::uint8_t { neither, outer, inner };

  void mark(const std::vector<PostId>& posts, Side side) {
    for (const PostId post : posts) side_[post] = side;
  }
  [[nodiscard]] bool hears(PostId post, Side side) const {
    return std::ranges::any_of(links_[post], [&](PostId other) { return side_[other] == side; });
  }

  const Links& links_;
  std::vector<std::size_t> rank_;
  std::vector<Side> side_;
};

}  // namespace

std::vector<Section> sections_of(const Links& links, std::span<const PostId> roots, bool sparse) {
  Sweep sweep(links, roots);
  std::vector<Section> sections;
  std::vector<std::optional<std::size_t>> last_section(links.size());
  for (const PostId post : sweep.order) {
    const std::optional<PostId> last = sweep.before(post);
    if (!last) continue;
    const std::optional<std::size_t> previous = last_section[post] = last_section[*last];
    if (sparse && previous && has(sections[*previous].inner, post)) continue;
    if (std::optional<Section> section = sweep.section_at(*last, post)) {
      section->previous = previous;
      last_section[post] = sections.size();
      sections.push_back(std::move(*section));
    }
  }
  return sections;
}

Fall::Fall(Links& links, const Section& section) : links_(links) {
  sever(section.outer, section.inner);
  sever(section.inner, section.outer);
}

Fall::~Fall() {
  for (auto& [post, neighbours] : whole_) links_[post] = std::move(neighbours);
}

void Fall::sever(const std::vector<PostId>& side, const std::vector<PostId>& other_side) {
  for (const PostId post : side) {
    whole_.emplace_back(post, links_[post]);
    std::erase_if(links_[post], [&](PostId other) { return has(other_side, other); });
  }
}

}  // namespace meshtime::planning
