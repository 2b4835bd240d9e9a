#include "command.h"

#include <fmt/format.h>

#include <cmath>

#include "client/cpp/client.h"
#include "common/base/error.h"
#include "common/base/text.h"

namespace meshtime::cli {
namespace {

template <class Number>
Number parse(const std::string& name, const std::string& text, Number least, Number most, const char* kind) {
  const auto value = parse_number<Number>(text);
  if (!value || !(least <= *value && *value <= most)) {
    throw BadInput(fmt::format("{} must be {} from {} to {}, not '{}'", name, kind, least, most, text));
  }
  return *value;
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

std::int64_t Arguments::seconds(const std::string& name) const {
  return std::llround(number(name, 0, 1e9) * kSecond);
}

std::string Arguments::device() const {
  return has("--device") ? text("--device") : client::default_folder().string();
}

}  // namespace meshtime::cli
