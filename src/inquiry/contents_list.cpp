#include "inquiry/contents_list.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <sys/stat.h>
#include <unistd.h>

#include "common/base/error.h"
#include "common/base/text.h"
#include "host/os/files.h"
#include "inquiry/sources.h"

namespace meshtime::inquiry {
namespace {

namespace fs = std::filesystem;

constexpr const char* kBesideFile = "store.list";
constexpr std::size_t kMaxListBytes = std::size_t{1} << 28U;

std::string sum_of(const std::string& text) {
  return to_hex(sha256(bytes_of(text))).substr(0, 2 * sizeof(Tag));
}

std::string size_and_date(const fs::path& file) {
  struct stat found {};
  (void)stat(file.c_str(), &found);
  return fmt::format("{} {}.{:09}", found.st_size, found.st_mtim.tv_sec, found.st_mtim.tv_nsec);
}

}  // namespace

ContentsList ContentsList::read(const fs::path& file) try {
  const MappedFile bytes = map_file(file, kMaxListBytes);
  const std::vector<std::string> lines = split_text(as_text(bytes.bytes), '\n');
  if (lines.size() != 4 || lines[2] != sum_of(lines[0] + '\n' + lines[1])) return {};
  auto contents = Contents::parse(lines[0]);
  return contents ? ContentsList{std::move(*contents), lines[3].empty(), lines[1]} : ContentsList{};
} catch (const BadInput&) {
  return {};
}

void ContentsList::write(const fs::path& file) const try {
  std::string text = contents.text() + '\n' + volume;
  text += fmt::format("\n{}\n", sum_of(text));
  const Descriptor list(open(file.c_str(), O_WRONLY | O_CLOEXEC | O_NOFOLLOW));
  if (list && ::write(list.get(), text.data(), text.size()) == std::ssize(text) &&
      ftruncate(list.get(), std::ssize(text)) == 0)
    return;
  make_folder(file.parent_path(), Owner::of_parent);
  publish_file(file, bytes_of(text), Publish::replace);
} catch (const std::runtime_error&) {  // NOLINT(bugprone-empty-catch): the next write makes it again.
}

void ContentsList::mark_incomplete(const fs::path& file) {
  const Descriptor list(open(file.c_str(), O_WRONLY | O_APPEND | O_CLOEXEC | O_NOFOLLOW));
  if (list && ::write(list.get(), "+", 1) == 1 && fdatasync(list.get()) == 0) return;
  if (unlink(file.c_str()) != 0 && errno != ENOENT && errno != ENOTDIR && errno != EISDIR)
    throw BadInput(fmt::format("cannot change {}: {}", file.string(), errno_text()));
}

fs::path Listing::beside() const { return volume.parent_path() / kBesideFile; }

ContentsList Listing::read() const {
  ContentsList list = ContentsList::read(apart);
  list.contents.add(ContentsList::read(beside()).contents);
  return list;
}

ContentsList Listing::read_to_extend() const {
  ContentsList list = read();
  list.complete = list.complete && list.volume == size_and_date(volume);
  return list;
}

void Listing::write(Contents contents) const {
  const ContentsList list{std::move(contents), true, size_and_date(volume)};
  list.write(beside());
  list.write(apart);
}

}  // namespace meshtime::inquiry
