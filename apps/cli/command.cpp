#include "command.h"

#include <fmt/format.h>

#include <charconv>
#include <cstdlib>

#include "base/error.h"

namespace meshtime::cli {
namespace {

template <class Number>
Number parse(const std::string& name, const std::string& text, Number least, Number most, const char* kind) {
  Number value{};
  const char* end = text.data() + text.size();
  const auto [stop, error] = std::from_chars(text.data(), end, value);
  if (error != std::errc{} || stop != end || !(least <= value && value <= most)) {
    throw BadInput(fmt::format("{} must be {} from {} to {}, not '{}'", name, kind, least, most, text));
  }
  return value;
}

}  // namespace

const std::vector<std::string>& Arguments::list(const std::string& name) const {
  const auto found = values_.find(name);
  ensure(found != values_.end(), "a command reads only the parameters that it declares");
  return found->second;
}

const std::string& Arguments::text(const std::string& name) const {
  if (!has(name)) throw BadInput(name + " is required");
  return list(name).front();
}

std::int64_t Arguments::integer(const std::string& name, std::int64_t least, std::int64_t most) const {
  return parse(name, text(name), least, most, "a whole number");
}

double Arguments::number(const std::string& name, double least, double most) const {
  return parse(name, text(name), least, most, "a number");
}

std::string Arguments::device() const {
  if (has("--device")) return text("--device");
  const char* named = std::getenv("MESHTIME_DEVICE");
  return named != nullptr ? named : "/var/lib/meshtime";
}

}  // namespace meshtime::cli
