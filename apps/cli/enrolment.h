// What `meshtime roster enrol` and `admit` share.
#pragma once

#include "host/provision/device_list.h"
#include "roster_commands.h"

namespace meshtime::cli {

struct Enrolment {
  std::string what;  ///< For people.
  std::vector<DeviceId> fresh;
  bool changed = false;
  std::vector<std::string> warnings;
  std::size_t unheard = 0;  ///< Rows that were passed over, as no known key has their fingerprint.
};

/// `KEY` is explained by `key_help`.
std::vector<Parameter> enrolment_parameters(const std::string& key_help);
/// Enrols and amends what those parameters say. Fingerprints stand for the roster's keys, or those `asking`.
Enrolment enrol(const Arguments& arguments, Mine& mine, KnownKeys asking = {});
/// Errors name the file.
DeviceList read_device_list(const std::string& file, const KnownKeys& known = {});

}  // namespace meshtime::cli
