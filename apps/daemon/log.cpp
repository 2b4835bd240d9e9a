#include "log.h"

#include <spdlog/pattern_formatter.h>
#include <spdlog/sinks/base_sink.h>
#include <spdlog/spdlog.h>
#include <sys/stat.h>
#include <unistd.h>

#include <condition_variable>
#include <cstdlib>
#include <mutex>
#include <thread>

namespace meshtime {
namespace {

/// The digit of a syslog priority.
class Priority final : public spdlog::custom_flag_formatter {
 public:
  void format(const spdlog::details::log_msg& message, const std::tm& /*time*/,
              spdlog::memory_buf_t& line) override {
    constexpr std::string_view kByLevel = "7764326";
    line.push_back(kByLevel[static_cast<std::size_t>(message.level)]);
  }
  [[nodiscard]] std::unique_ptr<custom_flag_formatter> clone() const override {
    return std::make_unique<Priority>();
  }
};

/// Standard error, written by a thread of its own, so that a reader that stalls holds up nothing else.
class PatientSink final : public spdlog::sinks::base_sink<std::mutex> {
 public:
  PatientSink() {
    std::thread([lines = lines_] { write_for_ever(*lines); }).detach();
  }

 private:
  static constexpr std::size_t kMaxWaitingBytes = 64 << 10;
  static constexpr std::chrono::milliseconds kPatience{10};
  /// The last words of a daemon that exits are worth more.
  static constexpr std::chrono::milliseconds kLastPatience{2000};

  struct Lines {
    std::mutex mutex;
    std::condition_variable changed;
    std::string waiting;
    std::size_t dropped = 0;
    bool written = true;
  };

  static void write_for_ever(Lines& lines) {
    for (std::unique_lock lock(lines.mutex);; lines.changed.notify_all()) {
      lines.changed.wait(lock, [&] { return !lines.waiting.empty(); });
      std::string text = std::exchange(lines.waiting, {});
      if (lines.dropped > 0)
        text +=
            fmt::format("{} lines were dropped, as the log was not read\n", std::exchange(lines.dropped, 0));
      lock.unlock();
      for (std::string_view rest = text; !rest.empty();) {
        const ssize_t count = write(STDERR_FILENO, rest.data(), rest.size());
        if (count <= 0 && errno != EINTR) break;
        rest.remove_prefix(static_cast<std::size_t>(std::max<ssize_t>(count, 0)));
      }
      lock.lock();
      lines.written = lines.waiting.empty();
    }
  }

  void sink_it_(const spdlog::details::log_msg& message) override {
    spdlog::memory_buf_t line;
    formatter_->format(message, line);
    std::unique_lock lock(lines_->mutex);
    if (lines_->waiting.size() > kMaxWaitingBytes) {
      ++lines_->dropped;
      return;
    }
    lines_->waiting.append(line.data(), line.size());
    lines_->changed.notify_all();
    if (std::exchange(lines_->written, false))
      lines_->changed.wait_for(lock, kPatience, [this] { return lines_->written; });
  }

  void flush_() override {
    std::unique_lock lock(lines_->mutex);
    lines_->changed.wait_for(lock, kLastPatience, [this] { return lines_->written; });
  }

  std::shared_ptr<Lines> lines_ = std::make_shared<Lines>();
};

/// The variable is inherited, so it counts only if it names this very stream.
bool logs_to_journal() {
  const char* named = std::getenv("JOURNAL_STREAM");
  struct stat stream {};
  return named != nullptr && fstat(STDERR_FILENO, &stream) == 0 &&
         fmt::format("{}:{}", stream.st_dev, stream.st_ino) == named;
}

}  // namespace

void start_log() {
  auto formatter = std::make_unique<spdlog::pattern_formatter>(spdlog::pattern_time_type::utc);
  formatter->add_flag<Priority>('*').set_pattern(logs_to_journal() ? "<%*>%v"
                                                                   : "%Y-%m-%dT%H:%M:%S.%eZ %l: %v");
  spdlog::set_default_logger(std::make_shared<spdlog::logger>("meshtimed", std::make_shared<PatientSink>()));
  spdlog::set_formatter(std::move(formatter));
}

}  // namespace meshtime
