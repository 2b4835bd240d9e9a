#include "corroboration_text.h"

#include <fmt/format.h>

#include "common/base/text.h"
#include "device/roster/signed_roster.h"
#include "inquiry/names.h"
#include "output.h"

namespace meshtime::cli {
namespace {

Json to_json(const std::set<DeviceId>& devices) {
  Json list = Json::array();
  for (const DeviceId device : devices) list.push(device);
  return list;
}

template <class T>
void print_bounds(std::string_view scale, const std::optional<Interval<T>>& stated,
                  const std::optional<Interval<T>>& vouched, bool proven) {
  if (vouched) {
    print_row(scale, format_bounds({vouched->earliest.ns, vouched->latest.ns}, proven));
  } else if (stated) {
    print_row(scale, "the issuer's word, as no neighbour signed for it");
  }
}

void print_neighbours(const VerifiedRecord& record, const Roster& roster) {
  const Corroboration& said = record.corroboration;
  if (said.holders.empty()) {
    return print_row("Receipts", "none came with the record, so its time is the issuer's word");
  }
  print_row("Receipts", describe_devices(roster, said.holders));
  if (!said.vouched)
    print_row("Witnesses",
              !said.ended.empty()
                  ? "their keys had ended, so the lines below are the word of whoever holds those"
              : said.vouching.size() > 1
                  ? "no survey in its roster puts two of them together, so the lines below are their word"
                  : "fewer than two vouch for all of it, so any line below may be one neighbour's word");
  const Answer& stated = record.stamp().answer;
  print_bounds("Interval", stated.interval, said.bounds.interval, false);
  print_bounds("Group interval", stated.group_interval, said.bounds.group_interval, false);
  print_bounds("True time", stated.true_interval, said.bounds.true_interval, true);
  if (said.existed_by) print_row("Existed by", format_time(said.existed_by->ns, false));
  if (said.most_backdated) {
    print_row("Backdating",
              fmt::format("at most {}: the neighbours had the record that soon after its stated time",
                          format_span(*said.most_backdated)));
  }
}

}  // namespace

void print_label_and_place(const VerifiedRecord& record, const Exhibits& exhibits) {
  if (!record.stamp().label.empty()) print_row("Label", record.stamp().label);
  print_cargo(record.stamp().data, record.stamp().urgent);
  if (const std::string place = exhibits.place(record); !place.empty()) print_row("Place", printable(place));
}

void print_both_bounds(const VerifiedRecord& record, const Roster& roster) {
  print_line("\nIf the issuer was sound");
  print_rows(record.stamp().answer);
  print_line("\nEven if it was not, by its neighbours' signatures");
  print_neighbours(record, roster);
}

Json with_neighbours(const Json& json, const VerifiedRecord& record, const Exhibits& exhibits) {
  const Corroboration& said = record.corroboration;
  Json neighbours = Json::object()
                        .set("holders", to_json(said.holders))
                        .set("vouching", to_json(said.vouching))
                        .set("contradicting", to_json(said.contradicting));
  set_edges(neighbours, "", said.bounds.interval);
  set_edges(neighbours, "group_", said.bounds.group_interval);
  set_edges(neighbours, "true_", said.bounds.true_interval);
  neighbours.set("existed_by_ns", said.existed_by ? Json::nanos(said.existed_by->ns) : Json())
      .set("most_backdated_ns", Json::nanos(said.most_backdated));
  return with_cargo(json, record.stamp().data, record.stamp().urgent)
      .set("label", record.stamp().label)
      .set("device_name", inquiry::issuer_name(record.entry, *exhibits.roster()))
      .set("place", exhibits.place(record))
      .set("issuers_word", !said.vouched)
      .set("neighbours", neighbours);
}

}  // namespace meshtime::cli
