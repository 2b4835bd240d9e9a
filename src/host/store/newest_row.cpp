#include "host/store/newest_row.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <unistd.h>

#include "common/base/codec.h"
#include "host/os/folder.h"
#include "host/store/raw_file.h"

namespace meshtime {
namespace {

namespace fs = std::filesystem;

constexpr std::size_t kFileBytes = 512;
constexpr std::size_t kMostUnsynced = 256;

std::uint32_t sum_of(const Bytes& key) { return static_cast<std::uint32_t>(row_checksum({key, {}})); }

}  // namespace

std::string missing_newest_row(const fs::path& store, Database* database) {
  const fs::path file = store.parent_path() / kNewestRowFile;
  if (!fs::exists(file)) return {};
  if (database == nullptr) return fmt::format("{} is missing, so all that it held is lost", store.string());
  const Bytes bytes = RawFile(file).read(0, kFileBytes);
  Reader in(bytes);
  const ByteView named = in.sized();
  KeyRange only{{named.begin(), named.end()}, {named.begin(), named.end()}};
  if (in.word<std::uint32_t>() != sum_of(only.from) || !in.ok()) return {};
  only.to.push_back(0);
  std::vector<Bytes> damaged;
  if (!database->read(only, damaged).empty() || !damaged.empty()) return {};
  return fmt::format("{} lacks its latest commits: an older copy took its place, or the disk dropped a write",
                     store.string());
}

void NewestRow::name(const Bytes& key) {
  Writer out;
  out.sized(key);
  out.word(sum_of(key));
  const Descriptor file(open(file_.c_str(), O_WRONLY | O_CREAT | O_CLOEXEC, 0600));
  if (named_) named_->insert(to_hex(key));
  if (!file || pwrite64(file.get(), out.view().data(), out.view().size(), 0) != std::ssize(out.view()))
    return;
  if ((!named_ || named_->size() > kMostUnsynced) && fdatasync(file.get()) == 0)
    named_ = std::set{to_hex(key)};
}

void NewestRow::release(const Bytes& key) {
  if (named_ && !named_->contains(to_hex(key))) return;
  const Descriptor file(open(file_.c_str(), O_WRONLY | O_TRUNC | O_CLOEXEC));
  if (file ? fdatasync(file.get()) != 0 : errno != ENOENT) throw_errno("cannot write " + file_.string());
  named_.emplace();
}

void NewestRow::forget() {
  if (fs::remove(file_)) sync_folder(file_.parent_path());
  named_.emplace();
}

}  // namespace meshtime
