// JSON for output. It keeps nlohmann-json, which is slow to compile, out of the commands' files.
#pragma once

#include <concepts>
#include <cstdint>
#include <memory>
#include <nlohmann/json_fwd.hpp>
#include <optional>
#include <string>
#include <string_view>

namespace meshtime::cli {

/// Converts from any scalar, and from an optional one, whose absence is null. Keys keep their order.
// NOLINTBEGIN(google-explicit-constructor)
class Json {
 public:
  Json();
  Json(bool value);
  Json(std::int64_t value);
  Json(double value);
  Json(std::string_view text);
  Json(const char* text) : Json(std::string_view(text)) {}
  Json(const std::string& text) : Json(std::string_view(text)) {}
  template <std::integral Integer>
  Json(Integer value) : Json(static_cast<std::int64_t>(value)) {}
  template <class T>
  Json(const std::optional<T>& value) : Json(value ? Json(*value) : Json()) {}
  Json(const Json& other);
  Json& operator=(const Json& other);
  ~Json();

  static Json object();
  static Json array();
  /// Nanoseconds as a decimal string, since they pass 2^53.
  static Json nanos(std::optional<std::int64_t> ns);

  Json& set(std::string_view key, const Json& value);
  /// Sets each field of another object.
  Json& take_fields(Json other);
  Json& push(const Json& value);
  /// One line. Bytes that are not UTF-8 become U+FFFD.
  [[nodiscard]] std::string dump() const;

 private:
  std::unique_ptr<nlohmann::ordered_json> value_;
};
// NOLINTEND(google-explicit-constructor)

}  // namespace meshtime::cli
