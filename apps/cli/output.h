// What every command prints in the same way: answers, durations and labelled rows.
#pragma once

#include <string>
#include <string_view>

#include "common/base/answer.h"
#include "json.h"

namespace meshtime::cli {

/// One line on standard output.
void print(const Json& json);
void print_line(const std::string& text);
/// `label : value` on standard output, aligned with other rows.
void print_row(std::string_view label, std::string_view value);
/// `meshtime: message` on standard error.
void warn(std::string_view message);

/// As in `187.3 us` or `4.20 s`, rounded away from zero so that a bound is never understated.
std::string format_span(Nanos span);

/// An object with every field of an answer.
Json to_json(const Answer& answer);
/// The same for people, as rows, in UTC.
void print_rows(const Answer& answer);

}  // namespace meshtime::cli
