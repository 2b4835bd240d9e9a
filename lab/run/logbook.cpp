#include "lab/run/logbook.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <unistd.h>

#include <chrono>
#include <limits>

#include "common/base/error.h"
#include "host/ipc/protocol.h"
#include "host/os/files.h"
#include "host/os/host_clock.h"

namespace meshtime::lab::processes {
namespace {

/// A block is this mark, the fingerprint of its entries, and the entries with their total length.
constexpr std::array<std::uint8_t, 8> kMark = {'m', 't', 'l', 'o', 'g', 'b', 'k', 1};
constexpr std::chrono::milliseconds kSyncEvery{500};
constexpr std::size_t kMaxWaitingBytes = std::size_t{1} << 30U;

std::optional<ByteView> read_block(Reader& reader) {
  const bool marked = reader.array<kMark.size()>() == kMark;
  const auto sum = reader.word<std::uint64_t>();
  const ByteView entries = reader.sized();
  if (!marked || !reader.ok() || fingerprint(entries) != sum) return std::nullopt;
  return entries;
}

bool has_later_block(ByteView rest) {
  const auto next = std::search(rest.begin() + 1, rest.end(), kMark.begin(), kMark.end());
  Reader reader({next, rest.end()});
  return read_block(reader).has_value();
}

}  // namespace

entry::Seen entry::Seen::of(Nanos at, DeviceNumber device, const Answer& answer) {
  return {at, device, ipc::encode(ipc::Reply{0, answer})};
}

Answer entry::Seen::answer() const { return std::get<Answer>(ipc::decode_reply(reply).body); }

std::uint64_t fingerprint(ByteView bytes) {
  const Digest digest = sha256(bytes);
  return Reader(digest).word<std::uint64_t>();
}

std::uint64_t fingerprint(ByteView record, Answer answer) {
  answer.reason = Reason::none;
  return fingerprint(record) ^ fingerprint(entry::Seen::of(0, 0, answer).reply);
}

std::size_t read_logbook(const std::filesystem::path& file, const std::function<void(const Entry&)>& visit) {
  if (std::filesystem::is_empty(file)) return 0;
  const MappedFile mapped = map_file(file, std::numeric_limits<std::int64_t>::max());
  std::size_t sound = 0;
  for (Reader blocks(mapped.bytes); !blocks.rest().empty();
       sound = mapped.bytes.size() - blocks.rest().size()) {
    const std::optional<ByteView> block = read_block(blocks);
    if (!block && !has_later_block(mapped.bytes.subspan(sound))) break;
    if (!block) throw BadInput(fmt::format("{} is damaged at byte {}", file.string(), sound));
    for (Reader entries(*block); !entries.rest().empty();) {
      const std::optional<Entry> entry = unpack<Entry>(entries.sized());
      if (!entry) throw BadInput(file.string() + " was written by another version of the lab");
      visit(*entry);
    }
  }
  return sound;
}

Logbook::Logbook(std::filesystem::path file, std::size_t sound_bytes)
    : file_(std::move(file)),
      output_(open(file_.c_str(), O_WRONLY | O_CREAT | O_CLOEXEC, 0644)),
      size_(sound_bytes) {
  if (!output_ || ftruncate(output_.get(), static_cast<off_t>(size_)) != 0) {
    throw BadInput("cannot write " + file_.string() + ": " + errno_text());
  }
  writer_ = std::thread([this] { write_blocks(); });
}

Logbook::~Logbook() { stop(); }

void Logbook::add(const Entry& entry) {
  const Bytes packed = pack(entry);
  const std::lock_guard lock(mutex_);
  if (waiting_.view().size() > kMaxWaitingBytes) throw BadInput("cannot write " + file_.string() + error_);
  waiting_.sized(packed);
}

void Logbook::close() {
  stop();
  if (!error_.empty()) throw BadInput("cannot write " + file_.string() + error_);
}

void Logbook::stop() {
  if (!writer_.joinable()) return;
  {
    const std::lock_guard lock(mutex_);
    stopping_ = true;
  }
  stopping_changed_.notify_one();
  writer_.join();
}

Nanos Logbook::take_longest_sync() {
  const std::scoped_lock lock(mutex_);
  return std::exchange(longest_sync_, 0);
}

void Logbook::write_blocks() {
  std::unique_lock lock(mutex_);
  for (bool last = false; !last;) {
    last = stopping_changed_.wait_for(lock, kSyncEvery, [this] { return stopping_; });
    const Bytes entries = std::exchange(waiting_, {}).take();
    if (entries.empty()) continue;
    lock.unlock();
    Writer block;
    block.raw(kMark);
    block.word(fingerprint(entries));
    block.sized(entries);
    const ByteView bytes = block.view();
    const HostTime began = host_now();
    errno = ENOSPC;  // A short write sets none.
    const bool saved = pwrite(output_.get(), bytes.data(), bytes.size(), static_cast<off_t>(size_)) ==
                           static_cast<ssize_t>(bytes.size()) &&
                       fdatasync(output_.get()) == 0;
    const std::string error = saved ? "" : ": " + errno_text();
    lock.lock();
    error_ = error;
    longest_sync_ = std::max(longest_sync_, host_now() - began);
    if (saved) {
      size_ += bytes.size();
      continue;
    }
    // The disk may be full for a while only, so the entries wait for the next try.
    const Bytes later = std::exchange(waiting_, {}).take();
    waiting_.raw(entries);
    waiting_.raw(later);
  }
}

}  // namespace meshtime::lab::processes
