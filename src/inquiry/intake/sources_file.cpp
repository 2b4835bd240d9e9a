#include "inquiry/intake/sources_file.h"

#include <fmt/core.h>

#include <algorithm>
#include <fstream>
#include <set>

#include "common/base/text.h"
#include "host/os/files.h"
#include "inquiry/intake/readings.h"

namespace meshtime::inquiry {
namespace {

namespace fs = std::filesystem;

/// Begins a first line which is no source, and says how many items the rest have brought.
constexpr std::string_view kCountMark = "items\t";
constexpr std::size_t kMaxSourcesBytes = std::size_t{1} << 30U;

/// A backup has all that was listed when it last read this archive in full. Order matters, so those that are
/// missing go where the damage is, if they just fill it.
void mend_sources(std::vector<Provenance>& all, const std::vector<Provenance>& taken,
                  const std::string& name) {
  const auto is_damaged = [](const Provenance& line) { return line.kind.empty(); };
  const auto is_a_backups_own = [&](const Provenance& line) {
    return line.kind == "archive" && line.name == name && line.problem.empty();
  };
  const auto backed_up = std::find_if(taken.rbegin(), taken.rend(), is_a_backups_own).base();
  if (backed_up == taken.begin()) return;
  for (auto first = all.begin(); (first = std::find_if(first, all.end(), is_damaged)) != all.end();) {
    const auto end = std::find_if_not(first, all.end(), is_damaged);
    const auto from =
        first == all.begin() ? taken.begin() : std::find(taken.begin(), backed_up, *std::prev(first));
    std::vector missing(from, end == all.end() ? backed_up : std::find(from, backed_up, *end));
    const std::set<Provenance> earlier(all.begin(), first);
    std::erase_if(missing,
                  [&](const Provenance& line) { return earlier.contains(line) || is_damaged(line); });
    std::size_t hole = 0;
    std::size_t filled = 0;
    for (const Provenance& line : std::span(first, end)) hole += line.name.size() + 1;
    for (const Provenance& line : missing) {
      // The backup's own lines are no older than the reading that they precede.
      const auto reading = std::find_if(std::find(from, backed_up, line), backed_up, is_a_backups_own);
      filled += line.taken < reading->taken ? to_line(line).size() + 1 : 0;
    }
    const std::size_t slack =
        first == all.begin() ? fmt::formatted_size("{}{}\n", kCountMark, UINT64_MAX) : 1;
    first = filled > hole || filled + slack < hole
                ? end
                : all.insert(all.erase(first, end), missing.begin(), missing.end());
  }
}

}  // namespace

std::vector<Provenance> sources_in(const fs::path& path) {
  std::vector<Provenance> sources;
  if (!fs::exists(path / kSourcesFile) || fs::is_empty(path / kSourcesFile)) return sources;
  const MappedFile list = map_file(path / kSourcesFile, kMaxSourcesBytes);
  const std::vector<std::string> lines = split_text(as_text(list.bytes), '\n');
  for (const std::string& line : lines) {
    if (&line == lines.data() && line.starts_with(kCountMark)) continue;
    if (!line.empty()) sources.push_back(&line == &lines.back() ? damaged_source(line) : parse_source(line));
  }
  return sources;
}

std::uint64_t count_in_sources(const fs::path& path) {
  std::string line;
  std::getline(std::ifstream(path / kSourcesFile), line);
  return line.starts_with(kCountMark)
             ? parse_number<std::uint64_t>(line.substr(kCountMark.size())).value_or(0)
             : 0;
}

void add_sources_to(const fs::path& path, const std::vector<Provenance>& taken,
                    std::optional<std::uint64_t> count, const fs::path& former) {
  const auto alone = lock_file(path / kLockFile);
  std::vector<Provenance> all = sources_in(path);
  mend_sources(all, taken, former.empty() ? fs::canonical(path) : former);
  all.insert(all.end(), taken.begin(), taken.end());
  std::set<std::string> listed;
  std::string text;
  if (count && std::ranges::any_of(all, tells_of_reach))
    text = fmt::format("{}{}\n", kCountMark, std::max(*count, count_in_sources(path)));
  for (const Provenance& source : all) {
    const auto [line, fresh] = listed.insert(to_line(source));
    if (fresh) text += *line + '\n';
  }
  publish_file(path / kSourcesFile, bytes_of(text), Publish::replace);
}

}  // namespace meshtime::inquiry
