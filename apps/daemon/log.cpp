#include "log.h"

#include <spdlog/pattern_formatter.h>
#include <spdlog/sinks/stdout_sinks.h>
#include <spdlog/spdlog.h>
#include <sys/stat.h>
#include <unistd.h>

#include <cstdlib>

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
  spdlog::set_default_logger(spdlog::stderr_logger_mt("meshtimed"));
  spdlog::set_formatter(std::move(formatter));
}

}  // namespace meshtime
