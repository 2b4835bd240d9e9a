#include "mirror/bookmarks.h"

#include <fmt/core.h>

#include <fstream>
#include <sstream>

#include "common/base/text.h"
#include "host/os/files.h"

namespace meshtime::mirror {
namespace {

/// Version 0.5 wrote no such word, and its cursors may have passed over something.
constexpr std::string_view kWithGaps = " gaps";
constexpr std::size_t kMostGaps = 64;

std::filesystem::path file_in(const inquiry::Archive& archive) {
  return archive.path() / inquiry::kTakenFolder / "gateways";
}

}  // namespace

void add_gap(std::vector<Gap>& gaps, const Gap& gap) {
  if (gaps.empty() ||
      (gaps.size() < kMostGaps && (gap.after.count > gaps.back().end || gap.end < gaps.back().after.count)))
    return gaps.push_back(gap);
  Gap& last = gaps.back();
  last = {last.after.count <= gap.after.count ? last.after : gap.after, std::max(last.end, gap.end)};
}

std::uint64_t scars_of(const archive::Snapshot& files) {
  std::uint64_t scars = files.holes().count();
  for (const auto& segment : files.segments) scars += segment->cover().mendings;
  return scars;
}

bool was_begun_by_0_5(const inquiry::Archive& archive) {
  const std::filesystem::path note = file_in(archive) += ".0.5";
  if (std::string line; std::getline(std::ifstream(file_in(archive)), line) && !line.ends_with(kWithGaps))
    publish_file(note, {}, Publish::replace);
  return exists(note);
}

Bookmarks read_bookmarks(const inquiry::Archive& archive) {
  std::ifstream file(file_in(archive));
  std::string cursor;
  std::uint64_t scars = 0;
  std::string line;
  std::getline(file >> cursor >> scars, line);
  const auto own = archive::parse_cursor(cursor);
  const bool has_only_grown =
      own && line == kWithGaps && archive.snapshot()->knows(*own) && scars == scars_of(*archive.snapshot());
  Bookmarks bookmarks;
  while (std::getline(file, line)) {
    std::istringstream words(line);
    DeviceId gateway = 0;
    Bookmark bookmark;
    if (!(words >> gateway >> cursor >> bookmark.address)) continue;
    if (has_only_grown) bookmark.cursor = archive::parse_cursor(cursor).value_or(archive::Cursor{});
    for (std::uint64_t end = 0; has_only_grown && words >> cursor >> end;)
      add_gap(bookmark.gaps, {archive::parse_cursor(cursor).value_or(archive::Cursor{}), end});
    bookmarks[gateway] = std::move(bookmark);
  }
  return bookmarks;
}

void save_bookmarks(const inquiry::Archive& archive, archive::Cursor own, std::uint64_t scars,
                    const Bookmarks& bookmarks) {
  std::string text = fmt::format("{} {}{}\n", to_string(own), scars, kWithGaps);
  for (const auto& [gateway, each] : bookmarks) {
    text += fmt::format("{} {} {}", gateway, to_string(each.cursor), each.address);
    for (const Gap& gap : each.gaps) text += fmt::format(" {} {}", to_string(gap.after), gap.end);
    text += '\n';
  }
  make_folder(file_in(archive).parent_path(), Owner::of_parent);
  publish_file(file_in(archive), bytes_of(text), Publish::replace);
}

}  // namespace meshtime::mirror
