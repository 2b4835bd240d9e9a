// Says why a device answers as it does, for operators and for the record.
#pragma once

#include "device/groups/lease/surveyor.h"
#include "device/groups/situation.h"
#include "device/timekeeper/report.h"

namespace meshtime {

/// Why the device's group has no lease, or the device no group.
Reason why_no_lease(const Situation& situation, bool has_interval, bool beyond_feeds);
/// `vouchers` are those of the followed group's bearing.
Verdict verdict_on(const Neighbour& neighbour, std::span<const Voucher> vouchers, Nanos silence, Counter now);
/// The neighbours that have no say in a survey now.
std::vector<LeftOut> left_out(const Neighbourhood& neighbourhood, Nanos silence, Counter now);
/// `watch` is the followed group's, or null.
std::vector<NeighbourReport> report_neighbours(const Neighbourhood& neighbourhood, const Watch* watch,
                                               Nanos silence, Counter now);
/// Fills in the datum, the voters, the lease and the slew.
void report_group(KeeperReport& report, const Situation& situation);

}  // namespace meshtime
