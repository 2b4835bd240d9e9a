#include "host/ipc/page.h"

#include <fcntl.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <unistd.h>

#include <array>
#include <atomic>
#include <cstring>
#include <mutex>

#include "common/base/error.h"
#include "common/base/random.h"
#include "host/os/descriptor.h"
#include "host/os/files.h"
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

std::filesystem::path assured_file(std::filesystem::path page) { return page += "-assured"; }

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
    if (!file || pwrite(file.get(), &none, sizeof none, 0) <= 0) return;
    unlink(assured_file(name).c_str());
    unlink(name.c_str());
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

  /// For a reading past the horizon, so it may take system calls.
  void continue_as_assured(Outlook& outlook, Counter now) const {
    std::error_code ignored;
    const std::filesystem::path page =
        is_spare_ ? spare_page(link_) : std::filesystem::read_symlink(link_, ignored);
    const Descriptor file(open(assured_file(page).c_str(), O_RDONLY | O_CLOEXEC | O_NONBLOCK | O_NOFOLLOW));
    struct stat of_file {};
    if (!file || fstat(file.get(), &of_file) != 0 || of_file.st_uid != owner_) return;
    // Nothing was assured of a daemon that dies, and its clients should soon know.
    struct flock holder {
      .l_type = F_WRLCK
    };
    if (fcntl(file.get(), F_OFD_GETLK, &holder) != 0 || holder.l_type == F_UNLCK) return;
    Outlook later;
    const auto load = [&](Nanos place) {
      return pread(file.get(), &later, sizeof later, place * Nanos{sizeof later}) == sizeof later &&
             later.boot == outlook.boot && later.base <= now && later.horizon > 0;
    };
    if (load(0) && load((now - later.base) / later.horizon)) outlook = outlook.continued_by(later);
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
      const bool is_spare = !file;
      if (is_spare) file = open_spare_page(link_, O_RDONLY);
      unlinked_ = !file;
      if (struct stat status{}; file && fstat(file.get(), &status) == 0) {
        owner_ = status.st_uid;
        is_spare_ = is_spare;
        return mmap(page_, sizeof(Page), PROT_READ, MAP_SHARED | MAP_FIXED, file.get(), 0) != MAP_FAILED;
      }
    }
    return true;  // Another thread may have just done it.
  }

  std::filesystem::path link_;
  Page* page_;
  std::mutex reopening_;
  HostTime next_reopen_;
  std::atomic<uid_t> owner_ = 0;
  std::atomic<bool> is_spare_ = false;  ///< The page that is mapped, whatever link an earlier start left.
  std::atomic<bool> unlinked_ = false;  ///< The folder's link led to no page when it was last tried.
};

PageReader::PageReader(std::filesystem::path folder) : impl_(std::make_unique<Impl>(std::move(folder))) {}
PageReader::~PageReader() = default;

bool PageReader::read(Snapshot& snapshot, Counter& now) const {
  if (!impl_->read(snapshot, now)) return false;
  const Nanos elapsed = now - snapshot.outlook.base;
  if (elapsed > snapshot.outlook.horizon && elapsed <= snapshot.outlook.assured_ms * kMillisecond)
    impl_->continue_as_assured(snapshot.outlook, now);
  return true;
}

std::optional<Answer> PageReader::now() const {
  Snapshot snapshot;
  Counter counter;
  if (!read(snapshot, counter)) return std::nullopt;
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
      name_ = symlink(target.c_str(), link_.c_str()) == 0 ? std::filesystem::path(target) : spare_page(link_);
      if (name_ != target && rename(target.c_str(), name_.c_str()) != 0)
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
    cut.outlook.assured_ms = static_cast<std::uint32_t>(
        std::clamp<Nanos>((last - cut.outlook.base) / kMillisecond, 0, cut.outlook.assured_ms));
    write(cut);
    std::atomic_thread_fence(std::memory_order_seq_cst);
  }

  void assure(std::span<const Outlook> outlooks) {
    try {
      publish_file(assured_file(name_),
                   {reinterpret_cast<const std::uint8_t*>(outlooks.data()), outlooks.size_bytes()},
                   Publish::in_memory);
      assured_ = Descriptor(open(assured_file(name_).c_str(), O_RDONLY | O_CLOEXEC));
      struct flock alive {
        .l_type = F_RDLCK
      };
      if (fcntl(assured_.get(), F_OFD_SETLK, &alive) != 0) throw_errno("cannot lock what is assured");
    } catch (const std::runtime_error&) {
      // An assurance that stands must hold. One that has ended may be from before a fault of the counter.
      if (published_.outlook.assured_ms == 0) assured_ = {};
      throw;
    }
  }

  void publish(const Snapshot& snapshot) {
    published_ = snapshot;
    if (!assured_) published_.outlook.assured_ms = 0;
    write(published_);
  }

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
  std::filesystem::path name_;
  Page* page_ = nullptr;
  Descriptor assured_;  ///< Locked for as long as this process lives.
  Snapshot published_;
};

PageWriter::PageWriter(const std::filesystem::path& folder, const HostCounter& counter, const Outlook& first)
    : impl_(std::make_unique<Impl>(folder, Snapshot{counter, first})) {}
PageWriter::~PageWriter() = default;

void PageWriter::assure(std::span<const Outlook> outlooks) { impl_->assure(outlooks); }

void PageWriter::end_at(Counter last) { impl_->end_at(last); }

void PageWriter::publish(const HostCounter& counter, const Outlook& outlook) {
  impl_->publish({counter, outlook});
}

}  // namespace meshtime::ipc
