// The command that follows a stamp back to its sources.
#include <fmt/core.h>

#include "common/base/error.h"
#include "common/utc/utc.h"
#include "exhibits.h"
#include "inquiry/trace.h"
#include "output.h"

namespace meshtime::cli {
namespace {

using namespace inquiry;

std::string_view name_of(Traced scale) {
  return scale == Traced::mine ? "mine-wide" : scale == Traced::group ? "group" : "true time";
}

Json to_json(const Strand& strand) {
  Json hops = Json::array();
  for (const Hop& hop : strand.hops) {
    hops.push(Json::object()
                  .set("device", hop.device.device)
                  .set("half_width_ns", Json::nanos(hop.half_width))
                  .set("link_ns", Json::nanos(hop.link))
                  .set("seconded_by", hop.second));
  }
  return Json::object()
      .set("scale", name_of(strand.scale))
      .set("required", strand.required)
      .set("agrees", strand.traced ? Json(strand.agrees()) : Json())
      .set("stated_earliest_ns", Json::nanos(strand.stated.earliest))
      .set("stated_latest_ns", Json::nanos(strand.stated.latest))
      .set("earliest_ns", strand.traced ? Json::nanos(strand.traced->earliest) : Json())
      .set("latest_ns", strand.traced ? Json::nanos(strand.traced->latest) : Json())
      .set("trails", strand.trails)
      .set("by_witnesses", strand.by_witnesses)
      .set("hops", hops);
}

void print_strand(const Strand& strand, const Exhibits& exhibits) {
  print_line(fmt::format("\nThe {} bound, back to {}", name_of(strand.scale),
                         strand.scale == Traced::true_time ? "an anchor" : "its datum"));
  const auto show = [](std::string_view label, Interval<Nanos> bounds) {
    print_row(label, fmt::format("{} +- {}", format_utc(bounds.middle()), format_span(bounds.half_width())));
  };
  show("  Stated", strand.stated);
  if (!strand.traced) {
    return print_row("  Traced", strand.required
                                     ? "NO: the archive lacks the trails of a path"
                                     : "no: the source was out of reach, and the bound is an ageing memory");
  }
  show("  Traced", *strand.traced);
  print_row("  Verdict", fmt::format("{}, by a round of {} signed trails",
                                     strand.agrees() ? "they agree" : "THEY DISAGREE", strand.trails));
  if (strand.by_witnesses)
    print_row("  Last hop", "from the record itself, as the issuer's trails do not reach");
  for (std::size_t each = 0; each < strand.hops.size(); ++each) {
    const Hop& hop = strand.hops[each];
    const std::string how = hop.feed ? "its own feed"
                            : each == 0
                                ? "a member of the datum"
                                : fmt::format("link +- {}{}", format_span(hop.link),
                                              hop.second ? fmt::format(", seconded by {}", *hop.second) : "");
    print_line(fmt::format("  {:>3}  {:<14} +- {:<9} {}", each, exhibits.describe(hop.device.device),
                           format_span(hop.half_width), how));
  }
}

int run_trace(const Arguments& arguments) {
  const Exhibits exhibits(arguments);
  const VerifiedRecord record = exhibits.open(arguments.text("RECORD"));
  const std::vector<Strand> strands = Tracer(*exhibits.archive()).trace(record);
  const bool full = traced_in_full(strands);
  if (arguments.json()) {
    Json all = Json::array();
    for (const Strand& strand : strands) all.push(to_json(strand));
    print(Json::object().set("id", to_string(record.id())).set("traced", full).set("strands", all));
  } else {
    print_line(fmt::format("{}: {} {}", full ? "TRACED" : "NOT TRACED", to_string(record.id()),
                           strands.empty() ? "states no bound, as its issuer was unsynchronized"
                           : full          ? "agrees with the bounds recomputed from link samples alone"
                                           : "verifies, but the trails do not bear it out"));
    for (const Strand& strand : strands) print_strand(strand, exhibits);
  }
  return full ? kYes : kNo;
}

}  // namespace

void add_record_commands(Commands& commands) {
  commands.push_back(
      {"trace", "Follow a stamp hop by hop back to its datum and its anchor",
       with_trust({{"RECORD", Parameter::required, "A record, or its id"},
                   {"--archive", Parameter::required, "The archive that holds the mine's trails"}}),
       run_trace});
}

}  // namespace meshtime::cli
