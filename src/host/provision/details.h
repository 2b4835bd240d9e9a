// What an operator says of a device, and may change later. Errors are BadInput.
#pragma once

#include <map>

#include "device/roster/roster.h"

namespace meshtime {

struct Details {
  RosterEntry entry;
  Site site;
};

Details details_of(const Roster& roster, DeviceId device);

/// Throws for a key of the authority's, which is easily pasted in place of a device's.
void require_device_key(const Roster& roster, const PublicKey& key);

enum class Detail : std::uint8_t { name, role, place, zones, position, parked };
inline constexpr std::array kDetails{Detail::name,  Detail::role,     Detail::place,
                                     Detail::zones, Detail::position, Detail::parked};
std::string_view name_of(Detail detail);

/// For people. Values are equal if their texts are.
std::string text_of(Detail detail, const Details& details);
void copy_detail(Detail detail, const Details& from, Details& to);
/// As in `role 'anchor', zones 'ramp'`: those of `after` that differ.
std::string describe_changes(const Details& before, const Details& after);

/// `role` is fixed (also if empty), anchor, gateway, anchor+gateway, vehicle or collector, in either case.
void parse_role(std::string_view role, RosterEntry& entry);
std::string_view role_of(const RosterEntry& entry);
std::string parse_name(std::string_view name);
std::string parse_place(std::string_view place);

class RosterAuthority;
/// The roster after the updates that give devices those details.
RosterPtr with_details(const RosterAuthority& signer, const Roster& roster,
                       const std::map<DeviceId, Details>& wanted);

}  // namespace meshtime
