#include "inquiry/intake/kept_lists.h"

#include <algorithm>
#include <fstream>
#include <sstream>

#include "common/base/text.h"
#include "host/os/files.h"
#include "inquiry/intake/sources_file.h"

namespace meshtime::inquiry {
namespace {

namespace fs = std::filesystem;

constexpr const char* kListsFolder = "lists";
constexpr const char* kCursorEnding = ".cursor";

fs::path list_of(const fs::path& original, const fs::path& backup) {
  return backup / kListsFolder /
         to_hex(sha256(bytes_of(fs::weakly_canonical(fs::absolute(original)).string())));
}

std::vector<Provenance> lines_in(const fs::path& file) {
  std::vector<Provenance> lines;
  std::ifstream text(file);
  for (std::string line; std::getline(text, line);) lines.push_back(parse_source(line));
  return lines;
}

bool is_damaged(const Provenance& line) { return line.kind.empty(); }

/// Where the backup has read this archive, before it was moved or copied. No other has its cursors.
std::vector<fs::path> former_paths(const Archive& original, const fs::path& backup) {
  std::vector<fs::path> paths;
  for (const fs::path& file : files_in(backup / kListsFolder)) {
    if (file.extension() != kCursorEnding) continue;
    std::ifstream text(file);
    archive::Cursor cursor;
    if (fs::path path;
        text >> cursor.count >> cursor.salt >> path && cursor.count > 0 && original.snapshot()->knows(cursor))
      paths.push_back(path);
  }
  return paths;
}

}  // namespace

void keep_list(const Archive& backup, const Archive& original, const std::vector<Provenance>& reading) {
  const fs::path file = list_of(original.path(), backup.path());
  const auto alone = backup.lock();
  std::vector<Provenance> lines = lines_in(file);
  lines.insert(lines.end(), reading.begin(), reading.end());
  std::set<Provenance> listed;
  std::string text;
  for (const Provenance& line : lines) {
    if (!is_damaged(line) && listed.insert(line).second) text += to_line(line) + '\n';
  }
  make_folder(file.parent_path(), Owner::of_parent);
  publish_file(file, bytes_of(text), Publish::replace);
  if (original.excerpt()) return;
  const archive::Cursor cursor = original.snapshot()->cursor();
  std::ostringstream mark;
  mark << cursor.count << ' ' << cursor.salt << ' ' << fs::canonical(original.path()) << '\n';
  publish_file(fs::path(file) += kCursorEnding, bytes_of(mark.str()), Publish::replace);
}

void mend_list(const Archive& original, const fs::path& backup, const std::vector<Provenance>& reading) {
  if (std::ranges::none_of(original.sources(), is_damaged)) return;
  const std::set<Provenance> taken(reading.begin(), reading.end());
  std::vector<fs::path> paths = former_paths(original, backup);
  if (const fs::path own = fs::canonical(original.path()); std::ranges::count(paths, own) == 0)
    paths.push_back(own);
  for (const fs::path& path : paths) {
    std::vector<Provenance> lines = lines_in(list_of(path, backup));
    std::erase_if(lines, [&](const Provenance& line) { return !taken.contains(line); });
    if (!lines.empty()) add_sources_to(original.path(), lines, original.snapshot()->count(), path);
  }
}

}  // namespace meshtime::inquiry
