// Which group a device follows: when it joins a better one, and when it gives its own up for lost.
#pragma once

#include "device/timekeeper/state.h"

namespace meshtime {

/// A group's time against the counter at x, if the device has surveyed its datum.
std::optional<Trend> group_course(const KeeperState& state, GroupId group, Nanos x);
Place place_of(const KeeperState& state, Counter now);

/// Joins the best group that it can survey, if that outranks its own or its own is lost. True if it did.
bool join_better_group(KeeperState& state, Counter now);
/// Call each round, after the surveys.
void review_group(KeeperState& state, Counter now);
/// Surveys the datums that an answer may need, and no others.
void choose_surveys(KeeperState& state, Counter now);

}  // namespace meshtime
