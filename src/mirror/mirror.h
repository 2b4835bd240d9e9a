// Fills one archive from every running gateway. See journal/archive/one-stream.md.
#pragma once

#include <filesystem>
#include <functional>
#include <map>

#include "device/roster/roster.h"
#include "host/os/address.h"

namespace meshtime::mirror {

struct Plan {
  std::filesystem::path archive;  ///< It must exist.
  std::vector<Address> seeds;
  std::filesystem::path key_file;
  std::size_t threads = 1;  ///< That check signatures at once.
  bool follows = false;
  bool relieves = false;
};

struct Standing {
  RosterPtr roster;
  std::vector<DeviceId> read;               ///< To their ends.
  std::map<DeviceId, std::string> lacking;  ///< Every other gateway in service, and why.
  std::vector<std::string> remarks;
  std::uint64_t records = 0;  ///< That were new.
  std::uint64_t set_aside = 0;
};

/// The roster of the first of these that gives one, unchecked. Throws std::runtime_error if none does.
RosterPtr ask_for_roster(const std::vector<Address>& seeds, const KeyPair& key);

/// Returns once each gateway has been read or has failed; or, if it `follows`, once `go_on` returns false.
/// That is called a few times a second. Throws BadInput, and std::runtime_error if the archive cannot be
/// opened.
Standing run(const Plan& plan, const std::function<bool(const Standing&)>& go_on);

}  // namespace meshtime::mirror
