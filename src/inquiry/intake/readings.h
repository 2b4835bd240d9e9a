// What an archive's list of sources says was read, and was not.
#pragma once

#include "inquiry/archive.h"

namespace meshtime::inquiry {

/// Every device that is a gateway, or ever was.
std::vector<DeviceId> gateways_of(const Roster& roster);
/// Whether any was a gateway's archive or a running device, to which entries come in any order.
bool is_of_a_running_mine(const std::vector<Provenance>& sources);

/// The lines of its file `gateway`: a number, a key and `mark_of_original`. Empty if no gateway keeps it.
std::string claim_on(const std::filesystem::path& archive);
/// No copy of the folder has the same.
std::string mark_of_original(const std::filesystem::path& archive);
/// A unit that began under the first roster must then note no more, as that would stand for the new one.
bool was_replaced_since(const Roster& then, const Roster& now, DeviceId gateway);
/// A gateway notes in its archive that it is still adding to it, so that an old copy can be told from a quiet
/// one.
void note_reached(const Archive& archive, DeviceId gateway, MeshTime now);
/// A mirror's note of the same, for each gateway that it has read. It drops all others. Throws if it cannot.
void note_reached(const Archive& archive, const std::map<DeviceId, MeshTime>& times);
/// Whether it holds less than a gateway has noted that it did.
[[nodiscard]] bool is_short(const Archive& archive);
/// It ends within a commit, and its own notes say that it went on. A slow copy is at most an earlier archive.
bool is_cut_short(const Archive& archive);
inline constexpr const char* kCutShort = "its newest file has been cut short";
/// As much of those notes as the archive's logs bear out.
std::map<DeviceId, MeshTime> reach_of(const Archive& archive);
/// Its digest is random, for `Manifest::secret`.
Provenance line_of_gateway(DeviceId gateway);
/// Lists that the own archive of a former gateway, or of each unit that was replaced, will never be read.
/// Throws BadInput for any other device.
void abandon_gateway(const Archive& archive, DeviceId gateway);
/// Lines that say that a gateway was read, though no further than a note shows.
std::vector<Provenance> lines_of_gateway(DeviceId gateway);
/// For a gateway that may have begun with a copy of another's archive: how far that copy goes.
std::vector<Provenance> lines_of_donors(const Archive& archive, DeviceId self);
/// What `reach_of` gives, and any more that the notes say, as lines for a list of
/// sources.
std::vector<Provenance> lines_of_reach(const Archive& archive);
/// Lines to add to an archive's own when it has lost something, which may have cost those devices' journals.
/// Its sources then have to be read again.
std::vector<Provenance> lines_of_loss(const std::filesystem::path& archive,
                                      const std::vector<Provenance>& sources, const std::string& what,
                                      const RangeSet& journals);

/// What is known to be wrong with its files, and cannot be laid at any one device.
std::vector<Finding> findings_on_files(const Archive& archive);
/// Ends the detail of a gateway or unit that is owed to no known end.
inline constexpr const char* kRunsOn =
    ". It may have run on after its service: collect its own folder once it is off, or run `meshtime "
    "segments lost`";
/// Each gateway that was not read, or not as far as the rest, and each reading that failed and was not made
/// again.
std::vector<Finding> findings_on_sources(const Archive& archive,
                                         const std::optional<Interval<MeshTime>>& stamping);

/// Those that no later reading of the same source has made good.
std::vector<Provenance> failed_readings(const std::vector<Provenance>& sources);
/// The same, less those that lacked only retired stamps which it has from elsewhere.
std::vector<Provenance> failed_readings(const Archive& archive);
/// What an archive lacks of the records that one source has retired.
struct Lack {
  MeshTime until;           ///< None of their stamps is later.
  std::string places;       ///< A digest of those.
  std::uint64_t count = 0;  ///< Of the archive's items, when it learnt of them.
};
Provenance line_of(const Lack& lack, const std::string& source);
/// Absent unless that is why the reading failed, and its source has dated them.
std::optional<Lack> lack_behind(const Provenance& failed, const std::vector<Provenance>& sources);
/// It says how far a gateway was read.
bool tells_of_reach(const Provenance& source);
/// It says that a gateway's own archive was found with nothing newer.
bool tells_of_idling(const Provenance& source);
/// It makes both kinds void, for one gateway.
bool tells_of_loss(const Provenance& source);
/// It stands for all that the archive had before a loss.
bool tells_of_mending(const Provenance& source);
/// The one with which such a line's kind ends.
MeshTime time_in(const Provenance& source);

}  // namespace meshtime::inquiry
