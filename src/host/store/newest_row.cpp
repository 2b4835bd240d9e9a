#include "host/store/newest_row.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <unistd.h>

#include "common/base/codec.h"
#include "host/store/raw_file.h"

namespace meshtime {
namespace {

namespace fs = std::filesystem;

constexpr std::size_t kFileBytes = 512;
constexpr std::size_t kMostUnsynced = 256;

/// No row has this key.
Bytes lost_rows() { return {'!'}; }

std::uint32_t sum_of(const Bytes& key) { return static_cast<std::uint32_t>(row_checksum({key, {}})); }

}  // namespace

std::string missing_newest_row(const fs::path& store, Database* database) {
  const fs::path file = store.parent_path() / kNewestRowFile;
  if (!fs::exists(file)) return {};
  if (database == nullptr) return fmt::format("{} is missing, so all that it held is lost", store.string());
  Bytes bytes;
  try {
    bytes = RawFile(file).read(0, kFileBytes);
  } catch (const std::system_error&) {
    return {};  // Its one sector is bad, which is no fault of the store's.
  }
  Reader in(bytes);
  const ByteView named = in.sized();
  KeyRange only{{named.begin(), named.end()}, {named.begin(), named.end()}};
  if (in.word<std::uint32_t>() != sum_of(only.from) || !in.ok()) return {};
  if (only.from == lost_rows())
    return fmt::format("{} lost rows at an earlier start, which could not note that", store.string());
  only.to.push_back(0);
  std::vector<Bytes> damaged;
  if (!database->read(only, damaged).empty() || !damaged.empty()) return {};
  return fmt::format("{} lacks its latest commits: an older copy took its place, or the disk dropped a write",
                     store.string());
}

Descriptor NewestRow::write(const Bytes& key) {
  Writer out;
  out.sized(key);
  out.word(sum_of(key));
  Descriptor file(open(file_.c_str(), O_WRONLY | O_CREAT | O_CLOEXEC, 0600));
  const bool written =
      file && pwrite64(file.get(), out.view().data(), out.view().size(), 0) == std::ssize(out.view());
  return written ? std::move(file) : Descriptor();
}

void NewestRow::name(const Bytes& key) {
  if (shows_loss_) return;
  const bool is_first = !named_ || named_->empty();
  if (named_) named_->insert(to_hex(key));
  const Descriptor file = write(key);
  if (!file) return;
  if ((is_first || named_->size() > kMostUnsynced) && fdatasync(file.get()) == 0)
    named_ = std::set{to_hex(key)};
}

bool NewestRow::clear() {
  const Descriptor file(open(file_.c_str(), O_WRONLY | O_TRUNC | O_CLOEXEC));
  if (file ? fdatasync(file.get()) != 0 : errno != ENOENT) return false;
  named_.emplace();
  return true;
}

bool NewestRow::release(const Bytes& key) {
  if (shows_loss_ || (named_ && !named_->contains(to_hex(key)))) return false;
  if (!clear()) throw_errno("cannot write " + file_.string());
  return true;
}

// If the disk does not take this, it is no worse off.
void NewestRow::show_loss() {
  shows_loss_ = true;
  if (const Descriptor file = write(lost_rows())) fdatasync(file.get());
}

void NewestRow::forget_loss() {
  if (!shows_loss_ || !clear()) return;
  shows_loss_ = false;
  unlink(file_.c_str());
}

}  // namespace meshtime
