// What every command prints in the same way: answers, durations and labelled rows.
#pragma once

#include <string>
#include <string_view>

#include "common/base/answer.h"
#include "common/base/bytes.h"
#include "common/civil/civil.h"
#include "json.h"

namespace meshtime::cli {

/// One line on standard output.
void print(const Json& json);
void print_line(const std::string& text);
/// `label : value` on standard output, aligned with other rows.
void print_row(std::string_view label, std::string_view value);
std::string format_row(std::string_view label, std::string_view value);
/// `meshtime: message` on standard error.
void warn(std::string_view message);

/// As in `187.3 us` or `4.20 s`, rounded away from zero so that a bound is never understated.
std::string format_span(Nanos span);

/// The zone in which times are typed and shown: `--zone`, or else UTC.
const Zone& zone();
void use_zone(const std::string& name);
/// With the zone's offset if it is proven to be true time, and otherwise with none.
std::string format_time(Nanos tai_ns, bool proven);
/// The same, with `+-` and its half-width.
std::string format_bounds(Interval<Nanos> bounds, bool proven);

template <class T>
void set_edges(Json& json, const std::string& prefix, const std::optional<Interval<T>>& interval) {
  json.set(prefix + "earliest_ns", interval ? Json::nanos(interval->earliest.ns) : Json());
  json.set(prefix + "latest_ns", interval ? Json::nanos(interval->latest.ns) : Json());
}

/// An object with every field of an answer.
Json to_json(const Answer& answer);
/// The same for people, as rows.
void print_rows(const Answer& answer);

/// Sets a stamp's `data`, in base64 or null, and `urgent`.
Json with_cargo(Json json, const std::optional<Bytes>& data, bool urgent);
void print_cargo(const std::optional<Bytes>& data, bool urgent);

}  // namespace meshtime::cli
