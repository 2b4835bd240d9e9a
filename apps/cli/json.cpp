#include "json.h"

#include <nlohmann/json.hpp>

namespace meshtime::cli {

using Value = nlohmann::ordered_json;

Json::Json() : value_(std::make_unique<Value>()) {}
Json::Json(bool value) : value_(std::make_unique<Value>(value)) {}
Json::Json(std::int64_t value) : value_(std::make_unique<Value>(value)) {}
Json::Json(double value) : value_(std::make_unique<Value>(value)) {}
Json::Json(std::string_view text) : value_(std::make_unique<Value>(text)) {}
Json::Json(const Json& other) : value_(std::make_unique<Value>(*other.value_)) {}
Json::~Json() = default;

Json& Json::operator=(const Json& other) {
  if (this != &other) *value_ = *other.value_;
  return *this;
}

Json Json::object() {
  Json json;
  *json.value_ = Value::object();
  return json;
}

Json Json::array() {
  Json json;
  *json.value_ = Value::array();
  return json;
}

Json Json::nanos(std::optional<std::int64_t> ns) { return ns ? Json(std::to_string(*ns)) : Json(); }

Json& Json::set(std::string_view key, const Json& value) {
  (*value_)[std::string(key)] = *value.value_;
  return *this;
}

Json& Json::take_fields(Json other) {
  for (const auto& field : other.value_->items()) (*value_)[field.key()] = std::move(field.value());
  return *this;
}

Json& Json::push(const Json& value) {
  value_->push_back(*value.value_);
  return *this;
}

std::string Json::dump() const { return value_->dump(-1, ' ', false, Value::error_handler_t::replace); }

}  // namespace meshtime::cli
