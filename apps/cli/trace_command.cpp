// The command that follows a stamp back to its sources.
#include <fmt/core.h>

#include "common/base/error.h"
#include "corroboration_text.h"
#include "exhibits.h"
#include "inquiry/trace/trace.h"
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
                  .set("seconded_by", hop.second)
                  .set("rebuilt", hop.rebuilt));
  }
  return Json::object()
      .set("scale", name_of(strand.scale))
      .set("required", strand.required)
      .set("agrees", strand.traced || strand.contradicts() ? Json(strand.agrees()) : Json())
      .set("stated_earliest_ns", Json::nanos(strand.stated.earliest))
      .set("stated_latest_ns", Json::nanos(strand.stated.latest))
      .set("earliest_ns", strand.traced ? Json::nanos(strand.traced->earliest) : Json())
      .set("latest_ns", strand.traced ? Json::nanos(strand.traced->latest) : Json())
      .set("trails", strand.trails)
      .set("by_witnesses", strand.by_witnesses())
      .set("hops", hops);
}

void print_strand(const Strand& strand, const Exhibits& exhibits) {
  print_line(fmt::format("\nThe {} bound, back to {}", name_of(strand.scale),
                         strand.scale == Traced::true_time ? "an anchor" : "its datum"));
  const auto show = [&](std::string_view label, Interval<Nanos> bounds) {
    print_row(label, format_bounds(bounds, strand.scale == Traced::true_time));
  };
  show("  Stated", strand.stated);
  if (!strand.traced && !strand.contradicts()) {
    return print_row("  Traced",
                     strand.required
                         ? "no: the archive lacks the trails of a path; collect more devices' disks"
                         : "no: the source was out of reach, and the bound is an ageing memory");
  }
  if (strand.traced) show("  Traced", *strand.traced);
  const bool apart = strand.traced && !strand.traced->overlaps(strand.stated);
  print_row("  Verdict", fmt::format("{}, by a round of {} signed trails",
                                     strand.agrees() ? "they agree"
                                     : apart         ? "THEY DISAGREE"
                                                     : "THE RECORD'S ACCOUNT OF THE DATUM IS FALSE",
                                     strand.trails));
  for (std::size_t each = 0; each < strand.hops.size(); ++each) {
    const Hop& hop = strand.hops[each];
    const std::string how =
        hop.feed    ? "its own feed"
        : each == 0 ? "a member of the datum"
                    : fmt::format("link +- {}{}", format_span(hop.link),
                                  hop.second ? ", seconded by " + exhibits.describe(*hop.second) : "");
    print_line(fmt::format("  {:>3}  {:<24} +- {:<9} {}{}", each, exhibits.describe(hop.device.device),
                           format_span(hop.half_width), how,
                           hop.rebuilt ? "; from its neighbours' trails" : ""));
  }
}

std::string_view headline(TraceVerdict verdict, bool has_strands, bool states_a_bound) {
  if (verdict == TraceVerdict::traced)
    return "TRACED: {} agrees with the bounds recomputed from link samples alone";
  if (verdict == TraceVerdict::contradicted)
    return "CONTRADICTED: the mine's signed trails put {} at another time";
  if (has_strands)
    return "NOT ENOUGH EVIDENCE: too few trails are here to trace {}; none of them contradicts it";
  return states_a_bound ? "NOT ENOUGH EVIDENCE: {} rests only on an earlier interval of its issuer's, which "
                          "names no source"
                        : "NOT TRACED: {} states no bound, as its issuer was unsynchronized";
}

int run_trace(const Arguments& arguments) {
  const Exhibits exhibits(arguments);
  const VerifiedRecord record = exhibits.open(arguments.text("RECORD"));
  const Judgement judgement = exhibits.judge(record);
  const std::vector<Strand> strands = Tracer(*exhibits.archive_judge()).trace(record);
  const TraceVerdict verdict = verdict_of(strands);
  const std::string id = to_string(record.id());
  if (arguments.json()) {
    Json all = Json::array();
    for (const Strand& strand : strands) all.push(to_json(strand));
    print(exhibits.with_judgement(Json::object()
                                      .set("id", id)
                                      .set("traced", verdict == TraceVerdict::traced)
                                      .set("verdict", name(verdict))
                                      .set("strands", all),
                                  judgement));
  } else {
    print_line(fmt::format(
        fmt::runtime(headline(verdict, !strands.empty(), rough_interval(record.stamp().answer).has_value())),
        id));
    print_row("Issuer", exhibits.describe_issuer(record));
    print_label_and_place(record, exhibits);
    exhibits.print_judgement(judgement);
    for (const Strand& strand : strands) print_strand(strand, exhibits);
  }
  return verdict == TraceVerdict::traced && !judgement.in_doubt ? kYes : kNo;
}

}  // namespace

void add_trace_command(Commands& commands) {
  commands.push_back(
      {"trace", "Follow a stamp hop by hop back to its datum and its anchor",
       with_trust({{"RECORD", Parameter::required, "A record, or its id"},
                   {"--archive", Parameter::required, "The archive that holds the mine's trails"}}),
       run_trace});
}

}  // namespace meshtime::cli
