#include "host/ipc/page.h"

#include <fcntl.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <unistd.h>

#include <array>
#include <atomic>
#include <cstring>
#include <mutex>

#include "common/base/random.h"
#include "host/os/descriptor.h"
#include "host/os/folder.h"

namespace meshtime::ipc {
namespace {

/// "MTPG", the size of a snapshot, and the version.
constexpr std::uint64_t kFormat = 0x4D545047ULL << 32U | sizeof(Snapshot) << 16U | 2U;
constexpr std::size_t kWords = sizeof(Snapshot) / sizeof(std::uint64_t);
constexpr Nanos kReopenPeriod = 10 * kMillisecond;
constexpr std::string_view kMemoryPrefix = "/dev/shm/meshtime-";

/// A sequence lock over two slots. Readers use the slot that `sequence` names while the writer fills the
/// other, so a writer that is paused or killed in mid-write holds nobody up.
struct Page {
  std::atomic<std::uint64_t> format;  ///< Zero once retired.
  std::atomic<std::uint64_t> host;
  std::atomic<std::uint64_t> sequence;
  std::array<std::array<std::atomic<std::uint64_t>, kWords>, 2> slots;
};

static_assert(std::atomic<std::uint64_t>::is_always_lock_free);
static_assert(sizeof(Snapshot) % sizeof(std::uint64_t) == 0);

/// Where a folder's page lies if its disk takes no link.
std::filesystem::path spare_page(const std::filesystem::path& link) {
  std::filesystem::path spare = spare_socket(link.parent_path());
  return spare.empty() ? spare : spare += "-page";
}

/// A page of any version can be retired, but only one of this size can be mapped.
bool has_size_for(const struct stat& file, int access) {
  return access == O_RDWR || file.st_size == sizeof(Page);
}

/// Anyone can make files in memory, so it must belong to the folder's owner, or to root.
Descriptor open_spare_page(const std::filesystem::path& link, int access) {
  Descriptor file(open(spare_page(link).c_str(), access | O_CLOEXEC | O_NONBLOCK | O_NOFOLLOW));
  struct stat of_folder {};
  struct stat of_file {};
  const bool sound = file && stat(link.parent_path().c_str(), &of_folder) == 0 &&
                     fstat(file.get(), &of_file) == 0 && has_size_for(of_file, access) &&
                     (of_file.st_uid == of_folder.st_uid || of_file.st_uid == 0);
  return sound ? std::move(file) : Descriptor();
}

/// Opens a folder's page. Anyone can make files in memory, so it must belong to whoever made the link.
Descriptor open_page(const std::filesystem::path& link, int access) {
  Descriptor file(open(link.c_str(), access | O_CLOEXEC | O_NONBLOCK));
  struct stat of_link {};
  struct stat of_file {};
  const bool sound = file && lstat(link.c_str(), &of_link) == 0 && fstat(file.get(), &of_file) == 0 &&
                     of_file.st_uid == of_link.st_uid && has_size_for(of_file, access);
  return sound ? std::move(file) : Descriptor();
}

Page* map_page(int protection, int flags, int fd) {
  void* address = mmap(nullptr, sizeof(Page), protection, flags, fd, 0);
  if (address == MAP_FAILED) throw_errno("cannot map the shared page");
  return static_cast<Page*>(address);
}

/// Tells the readers of a folder's page to leave it, and removes it.
void retire(const std::filesystem::path& link) {
  std::error_code ignored;
  const std::string target = std::filesystem::read_symlink(link, ignored).string();
  // A copy of a folder has the same link, but the page is not the copy's to retire.
  struct stat folder {};
  const bool own = stat(link.parent_path().c_str(), &folder) == 0 &&
                   target.starts_with(std::string(kMemoryPrefix) + std::to_string(folder.st_ino) + "-");
  const auto wipe = [](const Descriptor& file, const std::filesystem::path& name) {
    const std::uint64_t none = 0;
    if (file && pwrite(file.get(), &none, sizeof none, 0) > 0) unlink(name.c_str());
  };
  if (own) wipe(open_page(link, O_RDWR), target);
  wipe(open_spare_page(link, O_RDWR), spare_page(link));
  unlink(link.c_str());
}

}  // namespace

class PageReader::Impl {
 public:
  explicit Impl(std::filesystem::path folder)
      : link_(std::filesystem::absolute(folder /= kPageFile)),
        page_(map_page(PROT_READ, MAP_PRIVATE | MAP_ANONYMOUS, -1)) {}
  ~Impl() { munmap(page_, sizeof(Page)); }
  Impl(const Impl&) = delete;
  Impl& operator=(const Impl&) = delete;

  /// The newest outlook, and a counter reading taken while it was the newest.
  bool read(Snapshot& snapshot, Counter& now) {
    const bool usable = read_mapped(snapshot, now);
    if (usable && now - snapshot.outlook.base <= snapshot.outlook.horizon) return true;
    if (!(reopen() ? read_mapped(snapshot, now) : usable)) return false;
    // Its daemon may have been followed by one whose page is out of reach.
    return !unlinked_ || now - snapshot.outlook.base <= snapshot.outlook.refuse_after;
  }

 private:
  bool read_mapped(Snapshot& snapshot, Counter& now) const {
    for (;;) {
      const std::uint64_t sequence = page_->sequence.load(std::memory_order_acquire);
      if (page_->format.load(std::memory_order_relaxed) != kFormat) return false;
      const std::uint64_t host = page_->host.load(std::memory_order_relaxed);
      auto* into = reinterpret_cast<std::byte*>(&snapshot);
#pragma GCC unroll 32
      for (const auto& shared : page_->slots[sequence % 2]) {
        const std::uint64_t word = shared.load(std::memory_order_relaxed);
        std::memcpy(into, &word, sizeof word);
        into += sizeof word;
      }
      const Nanos raw = read_clock(CLOCK_MONOTONIC_RAW);
      now = {raw - snapshot.counter.origin};
      std::atomic_thread_fence(std::memory_order_acquire);
      if (page_->sequence.load(std::memory_order_relaxed) == sequence)
        return host != 0 && host == host_id(raw) && snapshot.counter.unbroken();
    }
  }

  /// Maps the folder's present page over the old one. That is atomic, so other threads may be reading.
  bool reopen() {
    const std::lock_guard lock(reopening_);
    if (const HostTime now = host_now(); now >= next_reopen_) {
      next_reopen_ = now + kReopenPeriod;
      Descriptor file = open_page(link_, O_RDONLY);
      if (!file) file = open_spare_page(link_, O_RDONLY);
      unlinked_ = !file;
      if (file)
        return mmap(page_, sizeof(Page), PROT_READ, MAP_SHARED | MAP_FIXED, file.get(), 0) != MAP_FAILED;
    }
    return true;  // Another thread may have just done it.
  }

  std::filesystem::path link_;
  Page* page_;
  std::mutex reopening_;
  HostTime next_reopen_;
  std::atomic<bool> unlinked_ = false;  ///< The folder's link led to no page when it was last tried.
};

PageReader::PageReader(std::filesystem::path folder) : impl_(std::make_unique<Impl>(std::move(folder))) {}
PageReader::~PageReader() = default;

bool PageReader::read(Snapshot& snapshot, Counter& now) const { return impl_->read(snapshot, now); }

std::optional<Answer> PageReader::now() const {
  Snapshot snapshot;
  Counter counter;
  if (!impl_->read(snapshot, counter)) return std::nullopt;
  return snapshot.outlook.at(counter);
}

std::optional<Captured> PageReader::capture(bool* lapsed) const {
  Snapshot snapshot;
  Counter counter;
  if (!impl_->read(snapshot, counter)) return std::nullopt;
  if (lapsed != nullptr) *lapsed = counter - snapshot.outlook.base > snapshot.outlook.refuse_after;
  return Captured{counter, snapshot.outlook.boot};
}

class PageWriter::Impl {
 public:
  Impl(const std::filesystem::path& folder, const Snapshot& first) : link_(folder / kPageFile) {
    retire(link_);
    struct stat status {};
    if (stat(folder.c_str(), &status) != 0) throw_errno("cannot open " + folder.string());
    std::string target = std::string(kMemoryPrefix) + std::to_string(status.st_ino) + "-XXXXXX";
    const Descriptor file(mkostemp(target.data(), O_CLOEXEC));
    if (!file) throw_errno("cannot make " + target);
    try {
      errno = posix_fallocate(file.get(), 0, sizeof(Page));
      if (errno != 0 || fchmod(file.get(), 0644) != 0) throw_errno("cannot make " + target);
      page_ = map_page(PROT_READ | PROT_WRITE, MAP_SHARED, file.get());
      // No two pages share sequence numbers, so a read that spans a change of page is tried again.
      page_->sequence = mix(first.outlook.boot);
      page_->host = host_id();
      publish(first);
      page_->format = kFormat;
      if (symlink(target.c_str(), link_.c_str()) != 0 &&
          rename(target.c_str(), spare_page(link_).c_str()) != 0)
        throw_errno("cannot make " + link_.string());
    } catch (...) {
      if (page_ != nullptr) munmap(page_, sizeof(Page));
      unlink(target.c_str());
      throw;
    }
  }

  ~Impl() {
    page_->format = 0;
    munmap(page_, sizeof(Page));
    retire(link_);
  }
  Impl(const Impl&) = delete;
  Impl& operator=(const Impl&) = delete;

  void end_at(Counter last) {
    Snapshot cut = published_;
    cut.outlook.refuse_after = std::min(cut.outlook.refuse_after, last - cut.outlook.base);
    write(cut);
    std::atomic_thread_fence(std::memory_order_seq_cst);
  }

  void publish(const Snapshot& snapshot) { write(published_ = snapshot); }

 private:
  void write(const Snapshot& snapshot) {
    std::array<std::uint64_t, kWords> words{};
    std::memcpy(words.data(), &snapshot, sizeof snapshot);
    const std::uint64_t next = page_->sequence.load(std::memory_order_relaxed) + 1;
    std::atomic_thread_fence(std::memory_order_release);
    for (std::size_t i = 0; i < kWords; ++i)
      page_->slots[next % 2][i].store(words[i], std::memory_order_relaxed);
    page_->sequence.store(next, std::memory_order_release);
  }

  std::filesystem::path link_;
  Page* page_ = nullptr;
  Snapshot published_;
};

PageWriter::PageWriter(const std::filesystem::path& folder, const HostCounter& counter, const Outlook& first)
    : impl_(std::make_unique<Impl>(folder, Snapshot{counter, first})) {}
PageWriter::~PageWriter() = default;

void PageWriter::end_at(Counter last) { impl_->end_at(last); }

void PageWriter::publish(const HostCounter& counter, const Outlook& outlook) {
  impl_->publish({counter, outlook});
}

}  // namespace meshtime::ipc
