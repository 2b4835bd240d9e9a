#include "host/linux/feed_socket.h"

#include <unistd.h>

#include <sstream>

#include "common/base/error.h"
#include "common/base/text.h"
#include "common/utc/utc.h"
#include "host/ntp/packet.h"
#include "host/os/folder.h"

namespace meshtime {
namespace {

constexpr std::size_t kMaxLineBytes = 256;
constexpr Nanos kOldestPulse = 2 * kSecond;
constexpr Nanos kSilence = 10 * kSecond;
constexpr Nanos kYear2020 = 1'577'836'800 * kSecond;
constexpr Nanos kYear2200 = 7'258'118'400 * kSecond;

Nanos number(const std::string& word, const char* what, Nanos least, Nanos most) {
  const auto value = parse_number<Nanos>(word);
  if (!value || *value < least || *value > most) {
    throw BadInput(fmt::format("{} must be whole nanoseconds, from {} to {}", what, least, most));
  }
  return *value;
}

}  // namespace

FeedLine parse_feed_line(std::string_view line) {
  std::istringstream in{std::string(line.substr(0, kMaxLineBytes))};
  std::vector<std::string> words;
  for (std::string word; in >> word;) words.push_back(word);
  if (line.size() > kMaxLineBytes || words.size() != 6 || words[0] != "pulse1") {
    throw BadInput("a datagram must be: pulse1 CLOCK READING_NS SCALE TIME_NS ERROR_NS");
  }
  if (words[1] != "raw" && words[1] != "realtime") throw BadInput("CLOCK must be raw or realtime");
  if (words[3] != "tai" && words[3] != "utc") throw BadInput("SCALE must be tai or utc");
  const bool utc = words[3] == "utc";
  const Nanos time = number(words[4], "TIME_NS", kYear2020, kYear2200);
  if (utc && ntp::near_month_end(time)) throw BadInput("a leap second is possible just now");
  return {.wall_clock = words[1] == "realtime",
          .reading = number(words[2], "READING_NS", 0, kYear2200),
          .time = {utc ? tai_from_posix(time) : time},
          .error = number(words[5], "ERROR_NS", 1, kSecond),
          .from_utc = utc};
}

FeedSocket::FeedSocket(std::filesystem::path path, Oscillator& oscillator, ForeignClock& wall)
    : path_(std::move(path)),
      folder_(identity_of(path_.parent_path())),
      oscillator_(oscillator),
      wall_(wall),
      socket_(std::in_place, bind_local(path_, SOCK_DGRAM, 0600), wall) {}

FeedSocket::~FeedSocket() { unlink(path_.c_str()); }

void FeedSocket::start(Port& port) {
  port_ = &port;
  overdue_ = host_now() + kSilence;
  const auto take = [this, &port](const Datagram& datagram) {
    overdue_ = host_now() + kSilence;
    try {
      const FeedLine line = parse_feed_line(as_text(datagram.bytes));
      gate_.offer(port, pulse_of(line), line.from_utc);
    } catch (const BadInput& error) {
      gate_.drop(error.what());
    }
  };
  port.watch(socket_.value().fd(), [this, take] { socket_.value().receive(take); });
}

void FeedSocket::on_wake() {
  overdue_ = host_now() + kSilence;
  gate_.note_silence("no pulse comes");
  if (access(path_.c_str(), F_OK) == 0 || identity_of(path_.parent_path()) != folder_) return;
  try {
    Descriptor again = bind_local(path_, SOCK_DGRAM, 0600);
    port_->unwatch(socket_.value().fd());
    socket_.emplace(std::move(again), wall_);
    start(*port_);
  } catch (const std::system_error& error) {
    gate_.note_silence(error.what());
  }
}

FeedPulse FeedSocket::pulse_of(const FeedLine& line) {
  Interval<RawTime> raw{{line.reading}, {line.reading}};
  if (line.wall_clock) {
    raw = wall_.history().locate(line.reading);
    if (!socket_.value().steady(wall_))
      throw BadInput("the host's clock has just been stepped, or slewed too fast");
  }
  const Counter counter = oscillator_.at(raw.middle());
  const Counter now = oscillator_.now();
  if (counter > now) throw BadInput("READING_NS is in the future: is CLOCK right?");
  if (counter < std::max(now - kOldestPulse, Counter{0}))
    throw BadInput("READING_NS is too old: is CLOCK right?");
  return {counter, line.time, line.error + raw.half_width() + drift(raw.half_width(), 250 * kPpm)};
}

}  // namespace meshtime
