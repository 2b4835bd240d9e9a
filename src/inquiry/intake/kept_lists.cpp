#include "inquiry/intake/kept_lists.h"

#include <algorithm>
#include <fstream>

#include "common/base/text.h"
#include "host/os/files.h"

namespace meshtime::inquiry {
namespace {

namespace fs = std::filesystem;

fs::path list_of(const fs::path& original, const fs::path& backup) {
  return backup / "lists" / to_hex(sha256(bytes_of(fs::weakly_canonical(fs::absolute(original)).string())));
}

std::vector<Provenance> lines_in(const fs::path& file) {
  std::vector<Provenance> lines;
  std::ifstream text(file);
  for (std::string line; std::getline(text, line);) lines.push_back(parse_source(line));
  return lines;
}

bool is_damaged(const Provenance& line) { return line.kind.empty(); }

}  // namespace

void keep_list(const Archive& backup, const fs::path& original, const std::vector<Provenance>& reading) {
  const fs::path file = list_of(original, backup.path());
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
}

void mend_list(const Archive& original, const fs::path& backup, const std::vector<Provenance>& reading) {
  if (std::ranges::none_of(original.sources(), is_damaged)) return;
  const std::set<Provenance> taken(reading.begin(), reading.end());
  std::vector<Provenance> lines = lines_in(list_of(original.path(), backup));
  std::erase_if(lines, [&](const Provenance& line) { return !taken.contains(line); });
  if (!lines.empty()) original.add_sources(lines);
}

}  // namespace meshtime::inquiry
