#include "stream/told.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <unistd.h>

#include <fstream>
#include <set>

#include "common/base/codec.h"
#include "common/base/text.h"
#include "common/crypto/crypto.h"
#include "host/os/descriptor.h"
#include "host/os/files.h"

namespace meshtime::stream {
namespace {

constexpr std::string_view kOfLastStamp = "/last";

std::string text_of(const Mark& mark) {
  return to_string(mark.id).append(mark.matter == Matter::last_stamp ? kOfLastStamp : "");
}

std::uint64_t share_of(const Mark& mark) {
  const Digest digest = sha256(bytes_of(text_of(mark)));
  return Reader(digest).word<std::uint64_t>();
}

/// It names the sums after and before the step, so one that is spoilt or cut short can be told.
std::string line_of(std::uint64_t sum, const Mark& mark) {
  return fmt::format("{} {} {}", sum, text_of(mark), sum ^ share_of(mark));
}

std::optional<std::pair<std::uint64_t, Mark>> parse_step(std::string_view line) {
  const std::size_t space = line.find(' ');
  if (space == line.rfind(' ')) return std::nullopt;
  std::string_view name = line.substr(space + 1, line.rfind(' ') - space - 1);
  const Matter matter = name.ends_with(kOfLastStamp) ? Matter::last_stamp : Matter::doubt;
  if (matter == Matter::last_stamp) name.remove_suffix(kOfLastStamp.size());
  const auto sum = parse_number<std::uint64_t>(line.substr(0, space));
  const auto id = parse_stamp_id(name);
  if (!sum || !id || line != line_of(*sum, {matter, *id})) return std::nullopt;
  return std::pair(*sum, Mark{matter, *id});
}

bool append_durably(const std::filesystem::path& file, std::string_view text) try {
  std::filesystem::create_directories(file.parent_path());
  if (!std::filesystem::exists(file)) lock_file(file);  // That gives it to the folder's owner.
  const Descriptor out(open(file.c_str(), O_WRONLY | O_APPEND | O_CLOEXEC | O_NOFOLLOW | O_NONBLOCK));
  return out && write(out.get(), text.data(), text.size()) == std::ssize(text) && fdatasync(out.get()) == 0;
} catch (const std::runtime_error&) {
  return false;
}

}  // namespace

Told::Told(std::uint64_t sum, std::vector<std::filesystem::path> files)
    : files_(std::move(files)), sum_(sum), unknown_(sum) {
  if (sum != 0) load();
  std::set<std::uint64_t> passed;
  while (unknown_ != 0 && steps_.contains(unknown_) && passed.insert(unknown_).second) {
    const Mark& mark = steps_.at(unknown_);
    if (marks_.erase(mark) == 0) marks_.emplace(mark, 0);
    unknown_ ^= share_of(mark);
  }
}

void Told::load() {
  if (std::exchange(is_loaded_, true)) return;
  for (const std::filesystem::path& path : files_) {
    if (std::error_code absent; !std::filesystem::is_regular_file(path, absent)) continue;
    std::ifstream file(path);
    for (std::string line; std::getline(file, line);) {
      if (const auto step = parse_step(line)) steps_.insert(*step);
    }
  }
}

void Told::step(const Mark& mark) {
  load();
  sum_ ^= share_of(mark);
  if (sum_ != 0 && steps_.emplace(sum_, mark).second) unsaved_ += line_of(sum_, mark) + '\n';
}

bool Told::set(const Mark& mark, bool stands, std::uint64_t count) {
  const bool is_changed = stands ? marks_.emplace(mark, count).second : marks_.erase(mark) > 0;
  if (is_changed) step(mark);
  return is_changed;
}

bool Told::identify(const std::vector<Mark>& standing) {
  if (is_known()) return true;
  auto end = standing.begin();
  for (; end != standing.end() && unknown_ != 0; ++end) unknown_ ^= has(*end) ? 0 : share_of(*end);
  const bool fits = std::exchange(unknown_, 0) == 0;
  sum_ = 0;
  for (const auto& [mark, count] : marks_) step(mark);
  for (auto each = standing.begin(); fits && each != end; ++each) set(*each, true);
  return fits;
}

void Told::save() {
  if (unsaved_.empty()) return;
  // The first newline ends any line that was cut short.
  const std::string text = '\n' + std::exchange(unsaved_, {});
  for (const std::filesystem::path& file : files_) {
    if (append_durably(file, text)) return;
  }
}

}  // namespace meshtime::stream
