#include "output.h"

#include <fmt/format.h>

#include <cstdio>

#include "common/base/bytes.h"
#include "common/base/wide.h"
#include "common/utc/utc.h"
#include "device/record/label.h"

namespace meshtime::cli {
namespace {

template <class T>
std::string format_interval(const Interval<T>& interval, bool proven) {
  return format_bounds({interval.earliest.ns, interval.latest.ns}, proven);
}

Zone& chosen_zone() {
  static Zone zone;
  return zone;
}

/// False for the answer that stands in for a daemon which cannot be reached.
bool has_reading(const Answer& answer) {
  return (answer.boot != 0 || answer.counter.ns != 0) && answer.reason != Reason::earlier_capture;
}

}  // namespace

void print_line(const std::string& text) { (void)std::puts(text.c_str()); }

void print(const Json& json) { print_line(json.dump()); }

std::string format_row(std::string_view label, std::string_view value) {
  return fmt::format("{:<16}: {}", label, value);
}

void print_row(std::string_view label, std::string_view value) { print_line(format_row(label, value)); }

void warn(std::string_view message) {
  (void)std::fputs(fmt::format("meshtime: {}\n", message).c_str(), stderr);
}

std::string format_span(Nanos span) {
  const char* sign = span < 0 ? "-" : "";
  const Wide size = span < 0 ? -Wide{span} : Wide{span};
  if (size < kMicrosecond) return fmt::format("{} ns", span);
  if (size < kMillisecond) {
    const Nanos tenths = divide_up(size, kMicrosecond / 10);
    return fmt::format("{}{}.{} us", sign, tenths / 10, tenths % 10);
  }
  const bool seconds = size >= kSecond;
  const Nanos hundredths = divide_up(size, (seconds ? kSecond : kMillisecond) / 100);
  return fmt::format("{}{}.{:02} {}", sign, hundredths / 100, hundredths % 100, seconds ? "s" : "ms");
}

const Zone& zone() { return chosen_zone(); }

void use_zone(const std::string& name) { chosen_zone() = Zone(name); }

std::string format_time(Nanos tai_ns, bool proven) {
  return proven ? zone().format(tai_ns) : zone().format_unproven(tai_ns);
}

std::string format_bounds(Interval<Nanos> bounds, bool proven) {
  return fmt::format("{} +- {}", format_time(bounds.middle(), proven && utc_is_known(bounds.latest)),
                     format_span(bounds.half_width()));
}

Json to_json(const Answer& answer) {
  Json json = Json::object();
  json.set("status", name(answer.status));
  json.set("reason", answer.reason == Reason::none ? Json() : Json(describe(answer.reason)));
  json.set("time_ns", answer.time ? Json::nanos(answer.time->ns) : Json());
  set_edges(json, "", answer.interval);
  json.set("anchored", answer.anchored);
  json.set("era", has_reading(answer) || answer.reason == Reason::earlier_capture ? Json(answer.era.number)
                                                                                  : Json());
  json.set("era_name", answer.era.name != 0 ? Json(to_hex(answer.era.name)) : Json());
  json.set("group", answer.group_interval ? Json(to_hex(answer.group)) : Json());
  set_edges(json, "group_", answer.group_interval);
  set_edges(json, "true_", answer.true_interval);
  json.set("counter_ns", has_reading(answer) ? Json::nanos(answer.counter.ns) : Json());
  json.set("boot", has_reading(answer) ? Json(to_hex(answer.boot)) : Json());
  return json;
}

void print_rows(const Answer& answer) {
  print_row("Status", name(answer.status));
  if (answer.reason != Reason::none) print_row("Reason", describe(answer.reason));
  if (answer.time) print_row("Mesh time", format_time(answer.time->ns, answer.anchored));
  if (answer.interval) print_row("Interval", format_interval(*answer.interval, answer.anchored));
  if (answer.era.number != 0)
    print_row("Era", fmt::format("{}, named {}", answer.era.number, to_hex(answer.era.name)));
  if (answer.group_interval) {
    print_row("Group interval", fmt::format("{} in group {}", format_interval(*answer.group_interval, false),
                                            to_hex(answer.group)));
  }
  const bool utc = !answer.true_interval || utc_is_known(answer.true_interval->latest.ns);
  if (answer.time) {
    print_row("Anchored", answer.anchored
                              ? fmt::format("yes: {} is in the interval", utc ? "UTC" : "true time")
                              : "no: mesh time may differ from UTC");
  }
  if (answer.true_interval) print_row("True time", format_interval(*answer.true_interval, true));
  if (!utc) print_row("Caution", leap_list_advice());
  if (has_reading(answer))
    print_row("Counter", fmt::format("{} ns in boot {}", answer.counter.ns, to_hex(answer.boot)));
}

Json with_cargo(Json json, const std::optional<Bytes>& data, bool urgent) {
  return json.set("data", data ? Json(to_base64(*data)) : Json()).set("urgent", urgent);
}

void print_cargo(const std::optional<Bytes>& data, bool urgent) {
  if (data) print_row("Data", fmt::format("\"{}\" ({} bytes)", data_for_people(*data), data->size()));
  if (urgent) print_row("Urgent", "yes");
}

}  // namespace meshtime::cli
