#include "archive/draft.h"

#include <fcntl.h>
#include <sys/file.h>

#include <thread>

#include "common/base/text.h"
#include "common/crypto/crypto.h"

namespace meshtime {
namespace {

namespace fs = std::filesystem;

constexpr std::size_t kDigits = 16;
/// A daemon keeps its own folder locked for good, and then nobody sweeps there.
constexpr int kLockPatienceMs = 200;

/// Half of its digits are a check on the rest, so that no user's file passes for a draft.
std::string draft_name(const std::string& name, std::string_view digits) {
  const std::string start = name + '.' + std::string(digits.substr(0, kDigits / 2));
  return start + to_hex(sha256(bytes_of(start))).substr(0, kDigits / 2);
}

/// With the files that SQLite and `publish_file` keep beside them.
std::vector<fs::path> drafts_for(const fs::path& folder, const std::string& name) {
  std::vector<fs::path> drafts;
  std::error_code unlisted;
  for (fs::directory_iterator next(folder, unlisted); !unlisted && next != fs::directory_iterator();
       next.increment(unlisted)) {
    const std::string other = next->path().filename();
    if (!other.starts_with(name + '.') || other.size() <= name.size() + kDigits) continue;
    const std::string rest = other.substr(name.size() + 1 + kDigits);
    if (other.starts_with(draft_name(name, other.substr(name.size() + 1))) &&
        (rest.empty() || rest == journal_of("") || rest == log_of("") ||
         (rest[0] == '.' && rest.size() == std::string_view(".XXXXXX").size())))
      drafts.push_back(next->path());
  }
  return drafts;
}

}  // namespace

Draft::Draft(const fs::path& place)
    : path_(place.parent_path() / draft_name(place.filename(), to_hex(random_word()))) {
  const fs::path folder = fs::absolute(place).parent_path();
  folder_ = Descriptor(open(folder.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  if (!folder_) return;
  // They are listed first, so that a sweeper that is paused cannot take one that was begun meanwhile.
  if (const std::vector<fs::path> others = drafts_for(folder, place.filename());
      !others.empty() && flock(folder_.get(), LOCK_EX | LOCK_NB) == 0) {
    std::error_code ignored;
    for (const fs::path& dead : others) fs::remove_all(dead, ignored);
  }
  for (int left = kLockPatienceMs;
       flock(folder_.get(), LOCK_SH | LOCK_NB) != 0 && errno == EWOULDBLOCK && left > 0; --left)
    std::this_thread::sleep_for(std::chrono::milliseconds(1));
}

Draft::~Draft() {
  std::error_code ignored;
  fs::remove_all(path_, ignored);
  for (const auto& file : {log_of(path_), journal_of(path_)}) fs::remove(file, ignored);
}

}  // namespace meshtime
