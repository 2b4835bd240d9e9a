#include "device/log/copies/debts.h"

namespace meshtime {
namespace {

using To = CopyRule::To;

RangeSet unarchived(const LogStanding& log) { return log.state.stored - log.archived; }

RangeSet alarms(const LogStanding& log) { return log.alarms - log.state.past_ration; }

RangeSet alarms_past_ration(const LogStanding& log) { return log.alarms & log.state.past_ration; }

/// An accusation takes along the trails before it.
RangeSet exposed_and_unarchived(const LogStanding& log) {
  return unarchived(log) & (log.stream == Stream::journal ? RangeSet(0, log.pressing.end()) : log.pressing);
}
RangeSet only_on_neighbours(const LogStanding& log) { return log.pressing - log.hemmed_in - log.archived; }
RangeSet on_one_gateways_word(const LogStanding& log) {
  return (log.pressing - log.hemmed_in) & log.archived;
}
template <Stream stream>
RangeSet own_backlog(const LogStanding& log) {
  return log.own && log.stream == stream ? unarchived(log) - log.pressing : RangeSet();
}
RangeSet adopted(const LogStanding& log) { return log.own ? RangeSet() : unarchived(log) - log.pressing; }
RangeSet in_one_archive(const LogStanding& log) {
  return log.archived - held_twice(log.state.copies, Copy::Kind::archive);
}

Gathering at_once(const Terrain& /*terrain*/) { return {}; }
Gathering in_a_moment(const Terrain& /*terrain*/) { return {kSecond}; }
Gathering briefly(const Terrain& terrain) {
  const Nanos first = (terrain.on_battery ? 6 * kSecond : 1500 * kMillisecond) * (terrain.crowded ? 2 : 1);
  return {first, std::min(3 * first, 18 * kSecond), true, true};
}
Gathering in_good_time(const Terrain& terrain) {
  return {1500 * kMillisecond, terrain.on_battery ? 20 * kSecond : 5 * kSecond, false, true};
}
Gathering at_leisure(const Terrain& terrain) {
  return terrain.on_battery ? Gathering{kGatewaysChance} : in_good_time(terrain);
}
Gathering after_a_gateways_chance(const Terrain& terrain) {
  return terrain.gateway_flows ? Gathering{kGatewaysChance} : in_good_time(terrain);
}
template <Nanos minutes>
Gathering after_minutes(const Terrain& /*terrain*/) {
  return {minutes * 60 * kSecond, minutes * 60 * kSecond};
}
/// A mark is only a relay's word, so it holds nothing up for ever.
template <Gathering (*otherwise)(const Terrain&), Nanos minutes>
Gathering on_spare_air(const Terrain& terrain) {
  return terrain.spare ? otherwise(terrain) : Gathering{.first = minutes * 60 * kSecond, .halts = true};
}

}  // namespace

const std::array<CopyRule, kCopyRuleCount> kCopyRules{{
    {To::each_gateway, Priority::alarms, alarms, at_once},
    {To::each_gateway, Priority::alarms, alarms, in_a_moment, 0, false},
    {To::each_gateway, Priority::exposed, alarms_past_ration, in_a_moment},
    {To::first_archive, Priority::exposed, exposed_and_unarchived, briefly},
    {To::far_holder, Priority::exposed, only_on_neighbours, after_a_gateways_chance},
    {To::far_holder, Priority::bulk, on_one_gateways_word, on_spare_air<at_leisure, 10>, 48},
    {To::first_archive, Priority::bulk, own_backlog<Stream::stamps>, briefly},
    {To::first_archive, Priority::bulk, adopted, at_once},
    {To::first_archive, Priority::bulk, own_backlog<Stream::journal>, on_spare_air<after_minutes<8>, 30>},
    {To::second_archive, Priority::bulk, in_one_archive, on_spare_air<after_minutes<5>, 30>},
}};

Debts debts(const LogStanding& log) {
  Debts owed;
  const RangeSet sendable = log.state.sendable();
  for (std::size_t i = 0; i < kCopyRuleCount; ++i) {
    const CopyRule& rule = kCopyRules[i];
    if (const RangeSet places = rule.owed(log); !places.empty())
      owed[i] = (places & (rule.awaits_receipts ? sendable : log.state.held() - log.state.oversize)) -
                (log.own && rule.to == To::each_gateway ? RangeSet() : log.deferred);
  }
  return owed;
}

}  // namespace meshtime
